# B132: a trace still says `failed` after a retry

**Found by** the independent test of the dashboard.

**Symptom.** The open trace did not change when `job retry` completed its program.

**Cause.** The page took any finished trace for final.

**Fix.** It fetches the trace again when the status of the job shows a retry's progress or a deletion.

**Test.** `test_trace_and_tracebacks_follow_a_retry_and_a_deletion` in `python/tests/test_dashboard.py`.

**Cost.** None.

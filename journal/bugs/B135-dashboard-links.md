# B135: shared traces, unusual ids and tracebacks after a retry

**Found by** the independent test of the dashboard.

**Symptom.** A shared trace opened off screen, the jobs `.` and `..` and blank program ids could not be opened, and
tracebacks lost their source lines after a retry.

**Cause.** The panels above the trace load after it. A browser removes dot segments from a path, also percent-encoded ones. A
blank link has no width. The page did not know which retry an error came from.

**Fix.** The trace stays in view until the user scrolls or clicks. The two job ids travel in a header. Blank ids are shown in
quotes. An error gets the source of the last retry that has it.

**Test.** `test_shared_trace_stays_in_view_while_the_panels_above_it_load`, `test_unusual_ids_can_be_opened` and
`test_trace_and_tracebacks_follow_a_retry_and_a_deletion` in `python/tests/test_dashboard.py`.

**Cost.** The page also groups the results of a job's retries.

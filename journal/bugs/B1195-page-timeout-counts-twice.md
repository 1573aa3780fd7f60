# B1195: an import or a run of a URL waits twice its timeout for a paused node

**Symptom.** A node was paused for good after it had staged a split. Each task that needed the split waited 20 s instead of 10 before it reported it as missing, so a simulator seed had not finished
its `run --inputs URL` 30 s after the faults.

**Cause.** A task repeats its first failed request for a page, because the connection may have been idle. It also repeated one that had timed out.

**Fix.** No request is repeated after the deadline.

**Test.** `failed_call_is_repeated_once_unless_it_has_timed_out`.

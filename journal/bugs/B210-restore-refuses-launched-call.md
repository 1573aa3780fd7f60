# B210: a restore refuses a call whose program runs

**Found by** the independent test of the fixes of restore.

**Symptom.** A call that was running when `restore --overwrite` began got 400, but its write was applied.

**Cause.** Since [B45](B045-call-during-restore.md), the home refused every call request, also a poll for the result.

**Fix.** The home refuses only launches that it lacks. The refusal has its own error, for which the HTTP API answers 503, so that
a service repeats the same id.

**Test.** `launched_call_gets_its_result_during_a_restore_of_records` in `crates/meshvm/tests/export/restore_concurrency.rs`.

**Cost.** None.

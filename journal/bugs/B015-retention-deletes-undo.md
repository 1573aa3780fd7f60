# B15: retention deleted a job during its undo

Found by the independent test of races. `job delete --older-than` removed a half reverted job, with the only copy of the old
values.

**Cause.** Neither the selection nor `Expire` looked at `HistoryState::Undoing`.

**Fix.** The commit that expires a job refuses that state, and the selection omits it, also with `--outcome`. `job delete
JOB` remains the way to give up an undo, and warns.

**Test.** `job_is_kept_until_its_undo_has_ended`.

**Cost.** A job with an abandoned undo stays until a user deletes it.

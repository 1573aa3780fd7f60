# B284: an undo leaves the writes of a retry that follows a forgotten undo

**Found by** the independent test of jobs.

**Symptom.** A recovery set the catalog back to before an undo. After `job retry`, the next undo reported 30 reverted records and
left 28.

**Cause.** A reverted record stayed reverted in the plan, also after a write of the jobs themselves.

**Fix.** Such a write begins the plan of the record again.

**Test.** `write_of_a_retry_after_an_undo_is_reverted` in `leader/history/plan.rs`.

**Cost.** None. The recovered catalog still accepts the retry.

# B806: A delayed undo leaves the plan of a deleted job

- **Found by:** the simulator, seed 4043 at the commit "Correct two features of the model of pins".
- **Symptom:** A shard keeps the keys of an undo's plan for good. No record or answer is wrong.
- **Cause:** A deletion purges the job before its retries. A copy of an undo's request arrived in between, found the retry's history, and built the plan again under the job's number.
- **Fix:** The deletion of a job with retries purges that job once more at its end. No history is left then from which to build a plan.
- **Rejected:** Storing the plan under the last retry's number leaks it if a recovery makes the catalog lose that retry. Refusing the request needs a purge flag in the leader's tail.
- **Test:** `delayed_undo_leaves_no_plan_of_a_deleted_job`. It pauses the deletion between the two purges, and sends the undo's requests again.
- **Later:** A shard that has purged a job now also refuses its undo, which alone prevents the leak. The planted bug removes both rules.

# B1310: after a recovery, a combined job reports a wrong total as complete

- **Found by:** an independent tester.
- **Symptom:** The catalog had lost a second run, and one home some of its programs. `job results` wrote the total of 191 of 200 programs, with exit status 0.
- **Cause:** The surplus of the intact homes over the catalog's `program_count` hid the loss.
- **Fix:** [B1402](B1402-recovered-catalog-lacks-the-first-call.md) reports any surplus as an interrupted launch. The surplus can also equal the loss. So if the counts agree and the catalog may have lost entries, the reader of results checks that the homes have every recorded id.
- **What remains:** `job status` and `job list` compare only the counts, because the check reads all ids. A run that the catalog and all its homes have lost leaves no trace, like a forgotten job. The total is then that of the whole earlier runs.
- **Cost:** Reading the results of such a job first reads its ids.
- **Tests:** `job_whose_second_run_the_catalog_has_lost_has_no_combined_value`, `lost_run_does_not_pass_for_the_lost_programs_of_another`.

# B618: rows with converted ids ran twice if the repeat had another budget or code

- **Symptom:** Commit 027f131 was interrupted on a CSV file with quoted ids that end in a space. After the upgrade, the same command with `--gas`, or
  with an edited program, started a new job and ran every row again. With unchanged ids, such a run is refused.
- **Cause:** A run without a job id checked for converted ids (B422) only in the interrupted jobs with an equivalent definition.
- **Fix:** It checks those with the same file name or code, as the comparison of equal ids does.
- **Test:** `interrupted_job_of_format_version_3_refuses_other_ids_after_a_change_of_budget_or_code`.
- **Limit:** A job of format version 1 has no file name, so it still counts only with an equivalent definition.

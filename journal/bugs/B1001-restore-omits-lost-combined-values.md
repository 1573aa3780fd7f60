# B1001: A restore after a recovery omits the combined values

- **Found by:** comparing the manual, which says that such a restore brings back the lost results, with the code.
- **Symptom:** `restore --overwrite` succeeded, and the job then ended with `LostValues` although the backup had its values.
- **Cause:** That restore loaded only launches and results, and a folded result has no value.
- **Fix:** It also loads the backup's values. Each replaces the value with the same first program, which is an earlier state of the same fold.
- **Rejected:** Loading the values of every abandoned job. A cluster that was restored during the job folds the remaining programs into other values than the
  original cluster does, and a later backup of the original overlaps those. So values are loaded only if the job lacks some, and the backup's values cover as many programs
  as the job has folded results. Any overlap then raises the count, and the final fold reports that.
- **Test:** `restore_loads_the_values_that_a_recovery_has_lost`, `lost_value_is_an_error_until_a_backup_has_all_folded_programs`.

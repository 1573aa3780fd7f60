# B992: Restored writes without history hide a lost retry

- **Found by:** reading. The test of the first trigger found the second.
- **Symptom:** Shard 0 had lost a retry, and `restore --overwrite` had brought back its writes after another recovery. The failures that it had replaced were shown as `failed`, not `unknown`.
- **Cause:** Such a restore loads no history, and marks the job's history as incomplete instead. That mark was not evidence in two cases:
  1. For a job of an earlier format, only the history of a forgotten job counted.
  2. For any job, the restore of a later backup dropped the marks of numbers that its catalog lacks, which is just what a lost retry has. `job retry` could then apply its writes again.
- **Fix:** A mark counts like history. A restore drops only the marks of jobs that the cluster has and the backup lacks ([B405](B405-foreign-marks-refuse-undo.md)).
- **Cost:** `restore --abandon` marks all earlier numbers. The failures of a job of an earlier format are then `unknown`, even if no retry was lost.
- **Tests:** `lost_retry_is_recognized_by_the_writes_that_a_restore_brings_back`, and the same for a job of an earlier format.

# B323: a waiting `job retry` launched what a later `job cancel` had ended

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Nine payments committed after a successful cancellation.
- **Cause:** The retry waits for running programs, and took their `cancelled` results for failures to retry.
- **Fix:** `job retry` and `--retry-failed` compare the cancelled records of the job before and after their wait, and fail if
  there is a new one. A later cancellation has ended none of the selected programs.
- **Test:** `waiting_retry_launches_nothing_after_a_cancellation`.
- **Cost:** Two more reads of the catalog per retry.

## B373: the job was cancelled before

- **Found by:** the independent test of the catalog. Eight payments committed after a second `job cancel`.
- **Cause:** A second cancellation changed no record.
- **Fix:** The record counts its cancellations, and the retry compares those counts. The same test now cancels twice.
- **Cost:** One more field in format 3. A late copy of a cancellation also fails a waiting retry.

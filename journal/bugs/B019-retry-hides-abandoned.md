# B19: a retry or repeated run succeeded without the results that a recovery had abandoned

Found by the independent test of jobs, and that of the operator's tools. `job retry` exited with 0 after writing 6 of 9
results, and a repeated `run` after 53 of 100.

**Cause.** `send_latest_results` ignored the unknown count and the completeness of the results that it forwarded, and nothing
compared a run's results with its inputs.

**Fix.** A retry reports what those results lack. Every other attached run counts each input without a result as unknown. The
command exits with 1, Python raises after the last result, and HTTP returns `unknown_count`.

**Test.** `retry_and_repeated_run_fail_if_results_are_missing`.

**Cost.** A detached retry asks every shard once more for the job and for each retry.

# B422: the repeat of an earlier release's job ran rows twice if their ids now convert differently

- **Found by:** the independent test of upgrades and restores.
- **Symptom:** A job whose ids came from a Parquet ENUM column was interrupted under 0.2.0. Its repeat committed about 25 of
  200 rows twice, and exited with 0. So did a CSV file of 0.1.0 with a space before a quoted id.
- **Cause:** The check of B372 compares only the inputs of equal ids, so the new ids counted as further programs, or as
  another job.
- **Fix:** A run from a table is refused if an interrupted launch of an earlier release has its definition and other ids. For 0.2.0,
  the number of ids must be equal. For 0.1.0, which stored no such number, the run must name the job and share no id with it.
- **Test:** `interrupted_job_of_format_version_*_refuses_its_rows_with_other_ids`.
- **Cost:** One more request for a named run from a table. While such a job is interrupted, another file with equally many rows
  needs `--new-job` or another job id.

## Remainder

The repeat of a *finished* job with other ids is the same request as a further batch for that job, which 0.2.0 documents. The repeat of an
unnamed job of 0.1.0 is the same as any new job of that program, and 0.1.0 did not record which ids belong to a later batch. Only the converters of every earlier release could tell them apart.

## Resolution

One rule replaces the guesses above: a job of an earlier release takes no new id from a table without `--add-programs`
(`submission/converted_ids.rs`). It covers finished jobs, partly converted files and format version 3, whose conversions B481 and B483 have changed.
A run without a job id is checked against each interrupted job with its definition, named or not. The cost is one read of the job's ids,
and the option for each further batch from a table. The tests are `*_refuses_its_rows_with_other_ids` and
`job_of_format_version_2_accepts_further_batches_of_equal_size`.

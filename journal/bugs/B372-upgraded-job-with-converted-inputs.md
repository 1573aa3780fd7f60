# B372: the refused repeat of a job of 0.2.0 launched programs with other inputs

- **Found by:** the independent test of the fixes to jobs and files. It is a regression of the fix of B329.
- **Symptom:** A job with `--column-type amount=decimal` was interrupted under 0.2.0. Its repeat launched 12 programs with
  `"19.90"` instead of `"19.9"`, and was then refused.
- **Cause:** The conversion had changed, and each home compares only the inputs of its own batch.
- **Fix:** A named run compares all its inputs with the launches of a job of an earlier release before it launches any. That
  covers every changed conversion. The changelog gives the way to resume: omit the rows that have results. On a job of 0.2.0
  that completed 40 of 40 programs once, and so did a file with the numbers spelled as `19.9`.
- **Test:** `job_of_format_version_2_refuses_another_input_before_any_launch`.
- **Cost:** Such a run reads its inputs once more. The command does not resume the job unchanged, which would need the
  converters of every earlier release.

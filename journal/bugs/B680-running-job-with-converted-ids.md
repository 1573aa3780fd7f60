# B680: a running detached job was not checked for converted ids

- **Symptom:** An earlier release had launched a table with `--detach`. While its programs ran, the same command after the upgrade started a
  new job if the ids now convert differently. With unchanged ids, such a run is refused.
- **Cause:** The check of B422 covered only jobs whose launch was unfinished.
- **Fix:** It covers every job that the comparison of equal ids covers. That includes a decimal column with another scale.
- **Test:** `detached_job_of_format_version_3_refuses_other_ids_until_it_has_finished`.

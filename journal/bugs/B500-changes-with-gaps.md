# B500: `job changes` of a running job omitted changes between others

- **Symptom:** It listed a counter's values 33, 35, 40, 42 and 45.
- **Cause:** It reads the program ids first, and skipped the writes of programs that were launched later. It also skipped those of
  a retry that began meanwhile.
- **Fix:** A shard's output ends at the first such write. All writes behind it follow the start of the command, so nothing earlier
  is missing. After each page, the client checks the catalog for a new retry, and reads the page again with it.
- **Test:** `changes_of_a_running_job_are_a_prefix_for_each_record`.

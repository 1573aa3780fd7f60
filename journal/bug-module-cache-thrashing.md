# B69: jobs with large modules evicted each other and took gigabytes

- **Found by:** the independent tests of programs and of access.
- **Symptom:** Four jobs with a large table stalled all jobs; two with long stops took 2 GiB per node.
- **Cause:** The cache held a fixed 4 MiB, less than one permitted module. Each miss made a new copy, and each queued long stop kept its copy.
- **Fix:** Modules are shared by hash for as long as anything uses them, and queued stops hold none. They may take a third of the memory
  budget; above it, idle heaps go first. The time of a load counts toward its step, so loads do not add up.
  A single load still runs on the core's thread, and modules that do not fit still evict each other.
- **Test:** `jobs_that_fit_stay_and_an_evicted_module_in_use_is_not_loaded_twice`.
- **Cost:** Up to a third of the budget while such jobs run.

# B16: retention deleted the inputs of an interrupted job

Found by the independent test of jobs. After `run --retry-failed J` was killed and J had expired, the repeat failed with "the
job was deleted". `--inputs-from` had the same fault.

**Cause.** Expiry looked only at the job itself, and `--inputs-from` recorded no link.

**Fix.** Opening a submission adds its job to the `result_consumers` of the job that supplies its inputs. The commit that
expires a job checks that neither they nor its `separate_retry` are working or interrupted. An `--inputs-from` job of 0.2.0
gets its link only when it is repeated.

**Test.** `job_is_kept_while_an_interrupted_one_needs_its_inputs`.

**Cost.** The earlier job stays until the later one is completed or deleted.

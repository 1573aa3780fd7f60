# B14: HTTP routes ignored parameters and bodies

- **Found by:** the independent test of jobs.
- **Symptom:** `DELETE /v1/jobs/ID?dry_run=true` deleted the job.
- **Cause:** Each handler refused unknown names only in the part of the request that it read.
- **Fix:** One middleware (`operations.rs`) compares every request with its operation in the OpenAPI description. `{}` still
  counts as no body.
- **Test:** `every_operation_refuses_parameters_and_bodies_that_it_does_not_read`.
- **Cost:** A client that adds a parameter of its own, such as one that defeats a cache, gets status 400.

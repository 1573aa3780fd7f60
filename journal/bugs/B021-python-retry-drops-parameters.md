# B21: `job.retry(parameters=None)` replaced the parameters with null

Found by the independent test of jobs. The retry stored the default fee instead of the job's.

**Cause.** `parameters` was formatted as JSON before the test for `None`.

**Fix.** `None` means that no parameters are given, as for every other option and as over HTTP.

**Test.** `test_parameters_of_none_are_those_of_the_job`.

**Cost.** Only the command line can reset a job's parameters to null.

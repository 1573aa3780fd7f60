# B13: an interrupted `job cancel` lifted `--rate`

Found by the independent test of jobs. All 20,000 programs of a run at `--rate 10` ran within 5 s.

**Cause.** The run dropped its throttle once the catalog had the cancellation, which precedes the shards.

**Fix.** The run first sends the cancellation to every shard itself.

**Test.** `cancellation_that_has_reached_only_the_catalog_runs_no_remaining_program`.

**Cost.** One request per shard in a cancelled run with a rate.

# B1334: `meshvm chaos` exceeds the promises on three nodes, and keeps no evidence of a stall

- **Found by:** an independent tester.
- **Symptom:** With `--nodes 3`, a fault just after a `rollback` made all shards wait for `cluster accept-disks`. The run then ended with one error, without a report or logs.
- **Cause:** `wipe` and `rollback` returned before the disk had rejoined, and a rollback's preparation killed its node before it waited for health. Three nodes have no other shard that can confirm two doubtful disks.
  Any error of a workload ended the run before it had saved anything.
- **Fix:** On three nodes those faults wait for the repair, and the preparation waits first. Larger clusters still meet their faults during the repair. Every error after the cluster's start is a problem of the report,
  the logs are always saved, a failed round adds the cluster's status, and the report begins with one line per cause.
- **Tests:** `run_whose_commands_time_out_has_a_report_and_its_logs` and `failures_precede_the_rest_of_the_report_in_one_short_line_each`. The wait has no test of its own; the tester's script passes.

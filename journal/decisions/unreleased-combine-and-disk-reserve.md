# Combined jobs and the disk reserve are built, but not released

A feature is released only after someone else has tried to break it, and these have had no such test. The commits `88d80efd..0802e74d` are in the history without their changes.
`git cherry-pick 88d80efd..0802e74d` applies them. Delete this file then.

| Change | State |
|---|---|
| `run --combine` | It passes the simulator and a short chaos run. It adds a field to `JobRecord`. |
| A reserve of disk space | It passes the simulator and `meshvm chaos`. The refusals of record files, restores, new jobs and undos have no planted bug. |
| B805, B806, B807, B940 | Fixes of two stalls, a leak and a delay, with tests. |
| B804 | It changes what a vote stores, and gives up one incidental piece of evidence of two lost disks. |
| Shared syncs, and heartbeats that follow the schedule | 10% fewer syncs on 12 nodes. With them, seed 6 of the test of a cut between zones takes 1.71 s against a limit of 1.60 s. |

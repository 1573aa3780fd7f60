# B655: a program ran twice after the loss of a separate retry that had not written

A shard reported the origin of a retry only if that retry had written there. Two cases then repeated writes without `--repeat-writes`:

- `run --retry-failed pay` failed before any write, and a retry of that job wrote. The catalog lost both, and `job retry pay` ran all 60 programs again.
- The catalog kept the separate retry and lost its link. Both jobs then had the failures, and each could be retried.

The origin of a separate retry now always counts. A backup also keeps it after the deletion of the retried job. The tests are in
`crates/meshvm/tests/export/lost_retries.rs`, and `catalog_loss.rs` of the simulator has the first case.

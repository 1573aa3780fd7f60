# B104: After a snapshot, an older store stops a node at every start

Found by the independent test of storage. A node installed a snapshot, and returned with its earlier store and its current log. It exited
with a violated invariant instead of rebuilding.

## Cause

A snapshot or an override left no record in the log, so the replay met a gap in the indexes.

## Fix

A gap now counts as damage. That alone would miss a snapshot whose index is within the uncommitted entries that it replaces: by the code, the replay
would apply those. So the log gets a `Snapshot` record once the checkpoint is written, and a store that is behind it is damaged. It costs one small record per snapshot.

## Test

`store_from_before_a_snapshot_is_reported_as_damage` in the simulator's lockstep tests.

# B164: A log with a damaged record is cut, and its disk is then accepted

Found by the independent test of the operator's tools. One node was down during a job, a second was lost, and the third restarted with
one flipped bit in its log. `accept-disks --without-node` succeeded, and the job's confirmed writes were gone.

## Cause

The replay took every failed checksum for a torn end, and deleted all that followed. The disk then looked intact.

## Fix

After each sync, and before it is reported, the log writes and syncs its end in the file `wal/synced`. A log that ends before that position, or before
its last segment, is damaged, so the node moves its files aside and counts as empty.

| Rejected | Reason |
|---|---|
| Any intact record behind the damage proves it. | A power loss leaves such records within the last group commit. |
| A flag on the first record of each group commit | It misses a truncation, and damage to the last group, which is confirmed too. |
| Sync the file once per second, as the first fix did | After a power cut, damage to a record of the last second looked like a torn end. Only a later write can show that a sync had ended. |

## Test and cost

`a_bit_flip_at_every_offset_is_reported_or_cuts_unsynced_records` and its neighbours in `meshvm-storage/tests/log.rs`.

Each group commit takes two syncs in a row instead of one ([timings](B038-recovery-drops-stops.md#cost)). A node with a damaged record copies all its replicas, where it used to catch up from the cut.

[The segment header](../decisions/two-syncs-per-hop.md) has since replaced the second sync. A log whose last group commit is incomplete is now uncertain, and
`--without-node` refuses it.

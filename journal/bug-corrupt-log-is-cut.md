# B164: A log with a damaged record is cut, and its disk is then accepted

Found by the independent test of the operator's tools. One node was down during a job, a second was lost, and the third restarted with
one flipped bit in its log. `accept-disks --without-node` succeeded, and the job's confirmed writes were gone.

## Cause

The replay took every failed checksum for a torn end, and deleted all that followed. The disk then looked intact.

## Fix

After each sync, and before it is reported, the log writes its end to the file `wal/synced`. A log that ends before that position, or before
its last segment, is damaged, so the node moves its files aside and counts as empty.

| Rejected | Reason |
|---|---|
| Any intact record behind the damage proves it. | A power loss leaves such records within the last group commit. |
| A flag on the first record of each group commit | It misses a truncation, and damage to the last group, which is confirmed too. |

The file is synced about once per second. So if the power fails, and a record of the last second is damaged too, that still looks like a torn end.
The expected failure `damage_to_a_synced_record_is_reported_although_the_sync_marker_lags` shows that.

## Test and cost

`a_bit_flip_at_every_offset_is_reported_or_cuts_unsynced_records` and its neighbours in `meshvm-storage/tests/log.rs`. Each sync costs
one more buffered write of 16 bytes. A node with a damaged record copies all its replicas, where it used to catch up from the cut.

# B720: A zeroed segment counts as an uncertain tail

Found by the independent test of [the segment header](../decisions/two-syncs-per-hop.md). A last segment that held only zeros lost every group commit since the
checkpoint, and its log was uncertain instead of damaged. Uncertain disks serve without the operator.

## Cause

An invalid header leaves only `wal/synced` as evidence. After a power cut, that file may be as old as the segment's first group commit, and the replay starts at
the checkpoint, which may be later. It then read no record that the file covers.

## Fix

With an uncertain header, the start also reads the segment's first record, which `wal/synced` always covers.
The test is `zeroed_segment_is_reported_although_the_replay_starts_after_the_sync_marker`.

## What remains

Separate damage to the header and to later records still makes a log only uncertain. On three real nodes, with one down, the others zeroed their headers and lost
their last import: the cluster was healthy, and had 21 of 41 records. Format version 3 had the same limit for damage to `wal/synced` and to a record.
To count every invalid header as damage would close it, but a power cut that tears two headers would then need `cluster recover`.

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

## The fix of the remainder

- **Found by:** independent testers. With one changed byte in the header and one in a record on two of three nodes, the cluster was healthy with 20 of 121 records.
- **Fix:** The first block of a segment has the header twice, 2 KiB apart, from one write. If the first is invalid, the spare says which records were synced, so their damage is detected. A log without either counts as a copy, and waits for the operator beside another doubtful disk.
  To count every invalid header as a copy would have been enough for safety, but a power cut that tears one sector on two nodes would then need the operator.
- **Other callers of the same rule:** A damaged `wal/synced` counts as position 0, which hid a missing last segment. The position in the [write stamp](B635-chown-counts-as-copy.md) now exposes that.
- **Cost:** A write of the header copies 2,080 bytes instead of 32 into the same page. A power cut that destroys the whole block makes that disk a copy, and so does a torn header of a log that version 4 has written last. That can need `cluster accept-disks`.
- **Tests:** `spare_header_proves_that_a_damaged_record_was_synced`, `log_without_a_valid_header_counts_as_a_copy`, `logs_that_lose_their_headers_and_last_writes_need_the_operator`.

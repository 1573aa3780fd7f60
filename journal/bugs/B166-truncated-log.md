# B166: A log that ends before its checkpoint is filled with zeros

The project had suspected it, and the independent test of the operator's tools showed it. A node whose segment was truncated started as
healthy. It noticed the damage at a later read, after a second node had crashed, and every shard stalled.

## Cause

The replay accepted a position beyond the end of the file, and extended the file to it. Nothing checked the earlier segments, in which a
checkpoint leaves inputs and links.

## Fix

A checkpoint is written only after the log is synced up to its position, so a shorter segment is damage. The start also checks that the
segments cover everything from the first value that the checkpoint refers to. That costs one `fstat` per segment. Their content is still verified when it is read.

## Test

`log_that_ends_before_its_replay_position_is_corrupt` replaces a test that required the zeros. See also
`missing_or_short_segment_before_the_replay_position_is_reported_if_it_is_needed`.

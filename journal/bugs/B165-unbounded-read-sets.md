# B165: The read sets of delegates and caches take gigabytes

Found by the independent test of the core. Without any fault, 6,000 programs each looked up 300 long keys per stop in one large, hot partition.
A node took over 2.5 GB, built frames beyond the limit of 64 MiB, and lost elections.

## Cause

A run on a partial copy records the keys that it reads. Their bytes were not counted, nothing limited them, and one request named those of all waiting stops.

## Fix

A read set may have 16 KiB, and those of a node 4 MiB together (`placement/read_set.rs`). A stop beyond either limit moves to the leader,
which would have looked up the keys anyway. Delegates and caches build their requests from read sets, so that also bounds a frame and the leader's step.
The sizes of messages and caches now include the keys, and repeated grant requests no longer add up.

## Test and cost

`stop_with_a_large_read_set_moves_to_the_leader`, `requests_of_a_delegate_are_bounded` and `requests_of_a_cache_are_bounded` in the lockstep
tests. A stop that reads more than about 200 short keys of a partition above 256 KiB always runs at the leader.

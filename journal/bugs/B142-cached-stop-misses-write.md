# B142: A stop on a read cache misses a write that precedes its arrival

The project had suspected it, and the independent test of the core showed it. With pauses of 200 ms, stops read a value that an acknowledged import had replaced.

## Cause

The refresh was requested when the previous stop was proposed, and its response counted however late that stop committed.

## Fix

The request leaves when the stop has arrived and is first due to run. The model has the arrival as a step of its own, and refutes the earlier rule.

The stop thus begins with its request. A trace has only the time at which a stop ended, so it cannot check this promise: if the node pauses
in between, the stop still misses writes that precede that time. The script that showed the bug compares those times, and still reports such stops.

## Test and cost

`cached_stop_sees_a_write_that_was_committed_before_its_hop_arrived` in the lockstep tests. The refresh no longer overlaps the previous commit, so a cached stop takes about one commit longer.

# B766: three disks that are lost in turn during a move lose a write silently

**Found** from a walk of the model of pins, and reproduced in `floor_of_a_joiner_that_has_lost_its_promotion_counts`. No pin is involved.

The leader applies the joint configuration and proposes the final one, so it commits a write with the joiner alone. The joiner has received that write before it
knew that its promotion was committed. The leader loses its disk, and takes the write as its floor. The joiner loses its disk, and takes that floor, but no answer has the joint
configuration as committed, so it is a learner again. The leader loses its disk again, and ignores the learner's position. No restarts have overlapped, so nothing is marked,
and the shard serves without the write. Without a move, the same losses stall the shard.

**Fix.** A rejoin ignores only a learner's log. It counts a floor beyond that log, which can only come from the answers of voters (`get_reported_position`).

Counting every floor of a learner would be wrong: a restarted learner's floor includes its own last entry. After a power cut, that may be an entry which the leader had sent and
not synced, and no voter could then be elected.

The model of pins has the same rule now. The model of moves was not changed, since a higher floor only prevents elections.

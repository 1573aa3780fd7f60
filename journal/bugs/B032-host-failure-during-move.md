# B32: A host that fails during a move within it stalls the shard

Found by the independent test of membership. With three failure domains, every move stays within one. That host failed while the shard had four
voters. The shard had no leader, and once the host was back with empty disks, only `cluster recover` helped.

**Cause.** Four voters had a quorum of three, and a rejoin stopped at any two lost disks.

**Fix.** The promotion names the voter that leaves, and Raft runs the four as a joint configuration. The two that stay are then a quorum. A rejoin
stops only if the lost disks are two of the three old voters, or two of the three new ones.

| Option | Outcome |
|---|---|
| Tolerate two lost disks of four, since a commit is on three | Loses a commit (model). The two may have committed the next configuration, and entries after it, alone. |
| Name the leaving voter, but remove whichever the map wants by then | Loses a commit (model). The leader now commits the new name first. |
| Change only the rejoin | The shard has no leader while the host is down. |

The name is stored in the joiner's nonce, which a voter does not need, so no stored type changes. Four voters from an earlier release keep their
quorum of three until the leader names one. The audit takes a leader and one more voter as a quorum, so they must now be from the same three.

**Tests.** `meshvm-model/src/moves.rs`, and `shard_serves_and_recovers_without_its_leaving_and_its_joining_voter`.

**Cost.** One more entry if the choice of the leaving voter changes.

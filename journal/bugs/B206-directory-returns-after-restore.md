# B206: a directory of the lost cluster stalls the restored one

**Found by** the independent test of the fixes of restore.

**Symptom.** The cluster was founded again at the same addresses and restored. One node then restarted on its old directory. Every
shard stalled, and `cluster recover` discarded 12 of 12 writes that were confirmed after the restore.

**Cause.** Both foundings shared the cluster id, epochs and indexes, and a recovery takes the longest log, which was the old one.

**Fix.** Each founding has an id, which nodes log and put in every message (`node/founding.rs`). They drop the messages of another
founding, and `cluster recover` refuses nodes of two. Clusters of 0.1.0 and 0.2.0 have the id 0.

| Question | Rejected | Chosen |
|---|---|---|
| Who draws the id? | The command: a repeated or concurrent one would draw another. | The first node, from its start time and boot id. The command continues a founding that has begun. |
| Where is it checked? | In the handshake: the connections are older than `cluster init`. In Raft messages only: reports and audits also change state. | In every message. |
| An empty node | Keeps the first id that it hears: disks that are emptied one by one would pass on the lost one. | Changes it until it has a vote or a map. A command ignores an id that was only heard. |
| The old directory | Is set aside: after an accidental `cluster init`, putting the real directories back one by one would discard them all. | Its node exits, and says why. After a recovery of the later cluster it is set aside, as in [B155](B155-reused-incarnation.md). |

The model (`meshvm-model/src/founding.rs`) refuted two drafts. An empty node that changed its founding kept the permission of
`cluster init`, and started a new log under the lost id. And answers from before that permission let two commands start two foundings.

The model has one shard. Nodes that share no peer can still begin two foundings, if two commands overlap and the first node restarts
between their queries. The conflict is then reported like any other. That did not occur in eight runs with eight nodes, four
commands and such a restart.

**Tests.** `foundings.rs` among the lockstep tests, and `directory_of_the_replaced_cluster_does_not_stall_the_restored_one`. As an
expected failure, the latter waited for the node to rebuild itself. It now requires the exit, and checks the later writes. On real
processes, 480 of 480 records remain, against 463 before, also with directories of 0.2.0.

The new log record changed the simulator's schedules. `long_stops_and_short_writers_of_their_records_take_turns` required a deferred
writer in one of seeds 1 to 4. That occurs in 16 of the first 24 seeds, but in none of those. It now requires two of seeds 1 to 8.

**Cost.** Nine bytes per message between nodes.

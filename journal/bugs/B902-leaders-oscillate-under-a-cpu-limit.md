# B902: leaders move every few seconds if the load makes any leader slow

Where all nodes have a tight CPU limit, only the leader of a hot shard waits for a CPU. It handed over, saw that its successor was three times worse, and ended its verdict after 5 s so that the successor could hand over in turn.
That rule bypassed the backoff, so the cycle never slowed down: 40 handovers of two shards in each 200 s, in virtual time. No answer was wrong.

The delay before a node yields is now a twelfth of its backoff: 5 s after a first verdict, as before, and then 20 s and 80 s.

Test: `shard_that_makes_any_leader_slow_moves_ever_more_rarely`.

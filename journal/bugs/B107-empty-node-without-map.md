# B107: an empty node without replicas never got the map

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** A founder that had rebuilt itself asked only the removed founders, and blocked the clients that asked it first.
- **Cause:** Members sent the map only to silent peers of their own shards.
- **Fix:** A member that polls a node without replicas sends the map along.
- **Test:** `an_empty_founder_without_replicas_gets_the_map_from_members_that_it_does_not_know`.
- **Cost:** A node without replicas receives the map about every 2 s.

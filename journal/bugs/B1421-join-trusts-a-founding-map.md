# B1421: A join trusts the founding map of an empty seed

- **Found by:** an independent tester, with random losses of disks on node processes.
- **Symptom:** A joined node and its seed lost their disks. The node waited 120 s for shard 0, which waited for it, and exited. If a removed founder once had its address, it took that id and kept it.
- **Cause:** `node start --join` decided once, from the seed's map, whether it replaces a member. An empty founder has only the founding map.
- **Fix:** While the join waits, the node asks all members for their maps every 5 s, and starts once the latest has its address. A founding map counts only if a node with data reports it, or if all other members answer.
- **Other callers of the same rule:** `cluster recover` and `accept-disks` already ask all members. The check of named tokens trusts the founding map too.
- **Cost:** One request per member every 5 s while a join waits. If all disks are empty, at most one founder can start with `--join`; the others need `--peers`.
- **Test:** `joined_node_keeps_its_id_although_its_seed_has_lost_its_disk_too`.

# B1130: A later job hides that shard 0 has lost a job

- **Found by:** independent testers, on five node processes with block-level snapshots.
- **Symptom:** Two disks of shard 0 lost a job in a power cut, and the node with the evidence was missing. Another job was created, and the node returned. The cluster was healthy, and the repeat of the lost job's call applied its write again.
- **Cause:** Shard 0 served before it had heard all leaders. The later comparison used the catalog's current last job, which the new job had raised.
- **Fix:** [No shard serves](../decisions/waiting-for-a-missing-node.md) before its audit has heard the leader of every shard.
- **Other callers of the same rule:** The version of the cluster map was hidden in the same way, and has the same fix.
- **Cost:** That of the decision.
- **Tests:** `old_disks_do_not_serve_while_the_only_node_with_evidence_is_missing`, `no_shard_serves_until_the_missing_node_returns_or_is_declared_gone`.

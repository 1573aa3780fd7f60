# B114: the first placement on unequal hosts stayed unbalanced

- **Found by:** the independent test of membership changes and network faults.
- **Symptom:** On hosts with 6, 6 and 3 nodes, the nodes of the last had 37, 12 and 12 replicas.
- **Cause:** The ring favours the first node of a small domain, and the planner skipped the first map.
- **Fix:** It skips that map only if all domains have the same size. The ring is unchanged, because an empty founder must compute
  the same map as the others.
- **Test:** `first_placement_on_unequal_hosts_is_balanced`.
- **Cost:** Such a cluster moves replicas after `cluster init`, or after its upgrade.

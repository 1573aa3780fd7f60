# B1410: an interrupted `cluster init` leaves the cluster at version 4

- **Found by:** an independent tester, on processes.
- **Symptom:** The command was killed between the founding and the activation. Its repeat was refused, and the cluster ran VM version 1.
- **Cause:** The initializer refused every cluster whose shards had all started.
- **Fix:** It refuses only a cluster with data, which includes an activation or any other change of the map. So the repeat goes on to activate the version.
- **Other callers of the rule:** `cluster up` records that the activation is pending, and repeats it already.
- **Cost:** `cluster init` activates version 5 in an empty cluster that the previous release has founded, once all nodes have the new release.
- **Test:** `init_completes_the_activation_only_in_an_empty_cluster`.

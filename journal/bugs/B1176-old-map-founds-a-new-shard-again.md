# B1176: an old map founds a reshard's new shard again

- **Found by:** the simulator, with `--unrestricted`, in 1 of 510 seeds.
- **Symptom:** The three disks of a reshard's new shard are wiped or rolled back. The shard starts again without its entries, although other nodes have evidence that its disks are old.
- **Cause:** A rolled-back disk has a map whose plan is in the phase `Founding`, and that map alone let blank replicas start the shard. Founders do not mark their shard as unconfirmed, so no audit looked at the evidence.
- **Effect:** A silent loss of records. In the seed none had been copied yet, but a lockstep test showed the empty shard serving after the switch.
- **Fix:** A process may found a new shard only if it has answered the survey of a reshard while it had an earlier map. Every plan follows such a survey, and a wiped or rolled-back node has a later process.
  The shard now waits for `cluster recover`.
- **Cost:** If two nodes of a new shard restart during its founding, the plan begins again after 3 s, which uses one of its five attempts.
- **Rejected:** Ignoring only the map on the own disk, because a wiped node gets the old map from a peer. Marking every new shard as unconfirmed, because each reshard would then need an audit.
- **Remains:** Two restarted nodes that answer a delayed or later survey with an even older map, and get the old map of the founding before the current one, could still found the shard. No seed has shown that.
- **Tests:** `old_map_does_not_found_a_new_shard_again` and `reshard_completes_after_restarts_during_the_founding`.

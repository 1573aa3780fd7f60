# B1130: A later job or map hides a loss of the metadata shard

- **Found by:** reading the deferred comparison.
- **Symptom:** Two disks of shard 0 go back in a power cut, and only the node that is missing after it knows a lost job or map. Shard 0 creates a job or changes the map before that node returns, and then goes on serving. With equal versions, the nodes even kept different maps.
- **Cause:** Both sides of the comparison kept only their highest number, and a new map reused the version of the lost one.
- **Fix:** Shard 0 skips numbers and records the skips, and a witness keeps what preceded them ([rules 14 and 15](../decisions/stalled-witnesses.md#jobs-and-maps-of-a-provisional-metadata-shard)).
- **Tests:** `later_job_does_not_hide_a_lost_one_that_only_the_missing_node_knows`, `later_map_does_not_hide_a_lost_one_that_only_the_missing_node_has` and `later_jobs_and_maps_are_no_evidence_of_a_loss`.

# B1118: A sweep fails after a reshard

- **Found by:** a mixed load on real nodes, before resharding was released.
- **Symptom:** `run --partitions` failed with "the cluster was resharded meanwhile" if it began during the switch, or was the first request of a Python client or an HTTP API after it.
- **Cause:** The client looked for partitions on the shards of its outdated map.
- **Fix:** The listing starts again at the new shards.
- **Test:** `client_with_the_previous_layout_starts_a_sweep` in `crates/meshvm/tests/operations/resharding_clients.rs`.

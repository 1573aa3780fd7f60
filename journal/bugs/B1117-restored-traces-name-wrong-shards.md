# B1117: Restored traces name wrong shards

- **Found by:** a restore on real nodes, before resharding was released.
- **Symptom:** A trace named shards on which its stops had not run, if the new cluster had as many shards as all layouts of the old one together.
- **Cause:** The backup recorded that sum as its shard count.
- **Fix:** The backup of a resharded cluster records no count.
- **Test:** `restored_traces_name_no_shards_after_a_reshard` in `crates/meshvm/tests/operations/resharding_clients.rs`.

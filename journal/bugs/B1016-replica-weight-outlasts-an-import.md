# B1016: The weight of a large shard outlasts an import, which fills the other disks

- **Found by:** a partition of 100 MB on six nodes, followed by an even import of 780 MB in 130 s.
- **Symptom:** Three nodes kept 4 replicas and three kept 21, although the shard was soon no longer large. Their directories ended with 185 and 435 MiB.
- **Cause:** All samples were dropped while the cluster's data grew quickly, so that a weight could not fall either.
- **Fix:** During growth, a sample counts as at most the current weight. So a weight falls, and does not rise.
- **Test:** `weight_falls_during_an_import_that_makes_the_other_shards_as_large`.

# B262: an export, a dry run of an undo and the status ignore an incomplete restore

**Found by** the independent tests, as a lead, and confirmed on real nodes.

**Symptom.** `export` and `job undo --dry-run` succeeded on half-loaded shards, and `cluster status` said that the cluster is
healthy.

**Cause.** Only the metadata shard refused cuts, and an export does not use it. The health had only the states of replicas.

**Fix.** A data shard refuses cuts and undos while it is loading. Leaders report an incomplete restore in the gauge
`restoring_shards`, which makes the status degraded. `cluster wait` and `cluster up` wait only for the replicas, because they
precede the repeat. `get`, `scan` and `export --allow-inconsistent` still read what is loaded.

**Test.** `incomplete_restore_fails_exports_undos_and_the_status_until_it_is_abandoned` in
`crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** One read per led shard and status request.

# B239: an interrupted restore cannot complete after the loss of shard 0

**Found by** the independent test of the operator's tools.

**Symptom.** `run` and `import` said to repeat the restore, and the restore was refused.

**Cause.** The command asked only the metadata shard for the phase. The data shards were still loading.

**Fix.** It asks all shards, and continues the last restore that any of them has. The metadata shard accepts its number again.

**Test.** `interrupted_restore_completes_after_the_loss_of_the_metadata_shard` in `crates/meshvm/tests/export/restore_repeats.rs`.

**Cost.** Up to three more rounds of requests.

# B58: `export --allow-inconsistent` omits available shards

**Found by** the independent test of the operator's tools.

**Symptom.** It wrote about 51,000 of 88,000 available records.

**Cause.** The first error cancelled the other shards, and an unavailable shard held one of 64 slots until its timeout.

**Fix.** A shard takes a slot only once it has answered a request, and errors are reported after all shards have ended.

**Test.** `inconsistent_export_reads_all_available_shards_before_it_fails` in `crates/meshvm/tests/export/availability.rs`.

**Cost.** One more request per shard.

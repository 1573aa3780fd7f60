# B1401: a restore stores catalog values without decoding them

- **Found by:** a design review.
- **Symptom:** A backup with valid checksums and a value that does not decode would end each leader of shard 0 that reads it.
- **Cause:** `LoadCatalog` checked only the key.
- **Fix:** It decodes each value with the function that later reads it, and refuses the batch otherwise.
- **Other callers of the rule:** `MergeCatalog` decodes too. The entries of data shards are typed.
- **Cost:** One decoding per key.
- **Test:** `restore_stores_no_catalog_value_that_does_not_decode`.

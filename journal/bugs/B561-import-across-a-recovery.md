# B561: an import that is open across a recovery succeeds without its rows

- **Symptom:** A shard confirmed the rows of an open import, and `cluster recover` restarted it without them. The import exited with 0.
- **Cause:** A recovery voids all receipts, and a shard that does not know an import closes it without an error.
- **Fix:** The id of an import has the log index of its opening, and a log index names the last recovery that has restarted its shard. A
  shard refuses the batches and the closing of an import from before that recovery.
- **Cost:** The import also fails if the restarted shard has lost none of its rows. Imports on other shards go on.
- **Tests:** `import_fails_if_a_recovery_has_restarted_one_of_its_shards`, and the planted bug `import-outlives-a-recovery`.

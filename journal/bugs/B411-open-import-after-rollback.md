# B411: An open import succeeded although a rollback had lost its rows

- **Found by:** a review of the receipts of [B34](B034-result-stream-after-rollback.md).
- **Symptom:** Two disks went back while `import -` was open. With no further row, it printed "imported 3 records" and exited
  with 0. With one, it failed with a wrong cause and "Imported at least 3". The shard served without the rows in both cases.
- **Cause:** The client was the only witness, and the response to a batch had no receipt.
- **Fix:** It has one now. A shard that has lost a batch accepts no later one, so the client keeps only the last receipt per
  shard, and sends it beside `CloseImport`, also after a failure. If its entry is lost, the shard stalls, and the import
  fails with a count of 0. Until the import ends or sends its next batch, the shard serves. If the shard does not answer the
  verification, the acknowledged rows count as stored, as before.
- **Test:** `open_import_fails_if_its_shard_has_lost_its_last_row` and
  `open_import_with_a_further_row_stalls_the_shard_that_has_lost_a_row`.
- **Cost:** One more request per shard of an import, concurrent with its last one. About 25 bytes and one hash per response.
  `BatchImported` of wire format 3 has one more field.

## The fix of the remainder

- **Symptom:** An import whose shard did not answer the last verification succeeded, although a shard that waits for its audit may have lost the rows.
- **Fix:** That import now fails with the shard's error, after `--request-timeout`.
- **Other callers of the same rule:** `run` and `job results` already fail if a verification has no answer.
- **Cost:** An import fails if a shard becomes unavailable between its last batch and its end, and stays so for that timeout. It took as long before, and succeeded.
- **Test:** `open_import_fails_if_its_shard_does_not_verify_its_last_row`.

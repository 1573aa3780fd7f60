# B466: B438 remained if the readers locked different keys of a batch

- **Found by:** the independent test of the fixes to locks and receipts.
- **Symptom:** An import of 500 rows had neither ended nor failed after 100 s.
- **Cause:** At each timeout, readers took the keys that the batch had not yet found locked.
- **Fix:** Once one has done so, the batch keeps all its claims.
- **Test:** `import_keeps_all_its_claims_once_a_younger_reader_has_overtaken_it`.
- **Cost:** From then on, atomic programs wait for the import on all keys of that batch.

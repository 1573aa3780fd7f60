# B438: long readers starved an import and an undo

- **Found by:** the independent check of clients' requests under faults. 0.2.0 has it too.
- **Symptom:** Three clients repeated audits of 10 to 20 s that read one key. An import of that key failed after 120 s, and
  so did `job undo`.
- **Cause:** After 4 s, a blocked request dropped its claims and was refused. Younger readers took the lock before its repeat
  arrived.
- **Fix:** The claims stay for 3 s, or until the repeat. A batch keeps only those on keys that it has found locked at any
  timeout.
- **Test:** `import_keeps_its_claim_on_a_locked_key_until_its_repeat` and `undo_keeps_its_claim_until_its_repeat`.
- **Cost:** Younger readers of such a key wait as long as the import, as they do behind a plain stop.

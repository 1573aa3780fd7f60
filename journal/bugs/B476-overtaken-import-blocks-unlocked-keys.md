# B476: an overtaken import keeps atomic programs from its unlocked keys (open)

- **Found by:** the independent test of the second fixes to locks, jobs and upgrades. The fix of B466 caused it.
- **Symptom:** An import waited for a long holder, and one reader overtook it. An atomic read of another key of the batch
  then waited 124 s, until the import failed.
- **Cause:** The batch keeps all its claims, also once only its first holder remains.
- **Fix:** Not attempted. The fix of B466 stays, because without it such an import can hang for ever, whereas this wait ends
  with the holder or the import's timeout.
- **Test:** `import_releases_its_unlocked_keys_once_only_its_first_holder_remains` is expected to fail.

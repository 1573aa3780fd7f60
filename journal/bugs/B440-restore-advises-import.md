# B440: a failed restore advised to import the file again

- **Found by:** the independent test of upgrades and restores.
- **Symptom:** A restore that its own repeat had superseded ended with "Import the file again". That would revert later
  writes.
- **Cause:** A restore loads its records as an import, and passed on that error unchanged.
- **Fix:** The restore reports only the cause.
- **Test:** `failed_restore_does_not_advise_an_import`.

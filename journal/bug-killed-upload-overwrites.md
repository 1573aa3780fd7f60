# B311: a killed HTTP upload overwrites later writes (open)

- **Found by:** the independent test of the fix of B235. 0.2.0 has it too.
- **Symptom:** An upload of 40 MB waited for a lock when its client was killed. After the release, it replaced 208 values of
  a later import.
- **Cause:** By reading: the node is the import's client and is alive, so it repeats outdated batches. It reads no more of
  the body, so the end of the connection waits behind unread bytes.
- **Fix:** Not attempted.
- **Test:** `test_disconnected_import_overwrites_no_later_write` is expected to fail.

# B741: A late copy of a cancellation refuses a later retry

- **Found by:** the simulator, `--undo --seed 104` at commit `25ffad9e`.
- **Symptom:** `job retry` fails with "cancelled while this retry waited", and launches nothing. Its repeat is safe.
- **Cause, from the trace:** A copy of the earlier `job cancel`'s catalog request arrives 4 s late, while the retry waits, and counts as a new cancellation.
- **Fix:** Open. A cancellation needs an identity, so that its copy has no effect.

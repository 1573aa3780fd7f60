# B741: A late copy of a cancellation refuses a later retry

- **Found by:** the simulator, `--undo --seed 104` at commit `25ffad9e`, and the default seed 972 at the commit "Correct two features of the model of pins".
- **Symptom:** `job retry` fails with "cancelled while this retry waited", and launches nothing. Its repeat is safe.
- **Cause:** A copy of the earlier `job cancel`'s catalog request arrives while the retry waits, and counts as a new cancellation.
- **Fix:** The client reads `cancellation_count` first, and `JobEvent::Cancel` raises it to one more than that, so a copy changes nothing. Two concurrent cancellations may count once. A retry that begins between them then follows both, which is a valid order.
- **Tests:** `copy_of_a_cancellation_is_not_counted`. Each cancelled job round of the simulator now sends a copy during its retry (planted bug `copy-of-a-cancellation-counts`).

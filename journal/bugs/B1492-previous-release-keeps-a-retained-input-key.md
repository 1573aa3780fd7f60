# B1492: The previous release can keep an unused key after a partial checkpoint (open)

- **Found by:** an independent tester, as a lead. It is confirmed only by reading the code.
- **Symptom:** One replica keeps a `RetainedInput` key of a deleted job for each affected program. The key has the program's id and a serial, but not the input.
- **Cause:** A partial checkpoint may store the `RetainedInput` key of a failed or cancelled program. The previous release replays that result with `insert_new`, so a deletion before its next checkpoint leaves no tombstone.
  It takes a nearly full node that stops between a partial and a complete checkpoint, goes back to the previous release, and applies the job's deletion before its first checkpoint.
- **Effect:** No answer changes. Only the purge of a job deletes such a key, and it deletes the launch input too. `read_retained_input` returns `None` without that input, as it does without the key.
- **Fix:** None. Keeping these keys out of partial checkpoints until cluster version 5 is active would avoid it. But they are scattered, so a cancellation on a full disk would then block its checkpoint, which is worse.
- **Test:** None, because the replay is in the previous release.

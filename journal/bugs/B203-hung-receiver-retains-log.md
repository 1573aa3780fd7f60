# B203: a receiver with a hung disk retained its source's log

- **Found by:** the independent test of the recovery fixes.
- **Symptom:** The logs of both healthy nodes grew without a limit. The fix of B99 caused this.
- **Cause:** Keepalives kept an upload for as long as its receiver waited for a checkpoint.
- **Fix:** An upload ends if its receiver has waited for its disk for 10 s, and the log has meanwhile grown by three checkpoint
  intervals.
- **Test:** `receiver_whose_checkpoint_hangs_does_not_retain_the_log_of_its_source`.
- **Cost:** That receiver copies the snapshot again.

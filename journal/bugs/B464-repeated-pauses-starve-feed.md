# B464: an HTTP feed stored nothing while its node paused repeatedly

- **Found by:** the independent test of the fixes to streams. It is a regression of [B416](B416-small-chunks-defeat-read-ahead.md) and [B441](B441-stalled-upload-on-slow-link.md).
- **Symptom:** With a pause of 0.6 s every 8 s, a feed of 200 KB/s stored no row for 73 s. In 0.2.0 it lags by 1 s.
- **Cause:** Each pause restarted the read-ahead, which those fixes had made longer than the time between two pauses.
- **Fix:** Only the first stall of a read-ahead extends it. A later one restarts it for 1 s of waiting, or for both 1 s and 5 MiB, and at most
  four stalls restart it. In the reproducer the newest stored row is at most 9 s old, or 16 s if the client sends one row per chunk at full speed (debug build).
- **Test:** `read_ahead_ends_despite_repeated_pauses`.
- **Cost:** If a client is killed in a pause that interrupts the read-ahead after another stall, rows beyond those limits remain in transit (B311).
  The 10 s of B441 still follow each separate stall. A feed of 4 MB/s beside repeated locks of 5 s lagged by up to 31 s before this fix, and was not measured again.

# B441: on a slow link, a killed upload that had stalled overwrote later writes

- **Found by:** the independent test of clients and connectors. 0.2.0 has it too.
- **Symptom:** At 5 Mbit/s, curl was killed while its import waited for a lock. That import then replaced 131 to 173 of 399 later writes.
- **Cause:** The read-ahead of [B311](B311-killed-upload-overwrites.md) ended after 1 s, while the 850 KB of curl's send buffer were still arriving.
- **Fix:** After a stall, each second that brings 64 KiB earns another, up to 10 s. The reproducer passes at 5 and at 2 Mbit/s.
- **Test:** `read_ahead_after_a_stall_follows_a_backlog_on_a_slow_link`.
- **Cost:** After a stall of 0.5 s, such as a pause of its node, a live upload of over 64 KiB/s stores its next row up to 10 s later instead of 1 s. Its bytes keep
  moving meanwhile. Without that limit a steady feed could wait for 48 MiB, so rows that need longer to arrive remain in transit (B311).

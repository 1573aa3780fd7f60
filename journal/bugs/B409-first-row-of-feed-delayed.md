# B409: the first row of a slow HTTP feed was stored after 1.4 s

- **Found by:** the independent test of the fixes to receipts and HTTP imports. It is a regression of [B400](B400-upload-to-paused-node.md).
- **Symptom:** Each row of a slow feed is to be stored within a second. The first took 1.3 to 1.5 s, where 0.2.0 needs 0.3 s.
- **Cause:** The read-ahead before the first batch always waited 1 s for the client, after the 0.3 s in which a block fills.
- **Fix:** What a dead client has left in its connection arrives at the rate of the link. So that read-ahead ends once the upload has waited
  0.5 s for its next 256 KiB, including the wait before the read-ahead. After a stall it is unchanged. With up to 5,000 rows/s, as JSON Lines
  or CSV, the first row takes 0.3 to 0.65 s (debug build). The reproducers of B311, B365, B400 and B404 pass.
- **Test:** `first_read_ahead_is_short_only_for_a_slow_feed`.
- **Cost:** A stream of over 0.5 MB/s looks like such a backlog, so its first row still takes up to 1.4 s. On a link below 4 Mbit/s,
  the end of a dead connection is sought for 0.5 s instead of up to 1.3 s; rows beyond that are in transit (B311).

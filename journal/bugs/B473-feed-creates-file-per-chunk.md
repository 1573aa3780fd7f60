# B473: an HTTP feed with one row per chunk dropped to 2,000 rows/s

- **Found by:** the independent test of the fixes to streams. It is a regression of [B400](B400-upload-to-paused-node.md).
- **Symptom:** In 3 of 15 runs, a feed fell behind. One of 10 s took 49 s, with 83,000 file reads for 100,000 rows.
- **Cause:** For each frame taken from the spool, a ready frame of the connection was added, even to an empty spool. So each row got a file
  of its own, which took long enough for the next to be ready.
- **Fix:** An empty spool is not refilled. In 4 of 4 runs the feed takes 10 s and about 200 reads.
- **Test:** `spool_empties_although_a_frame_is_always_ready`.
- **Cost:** None known.

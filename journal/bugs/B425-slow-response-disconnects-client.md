# B425: on a slow link, a node closed the connection of a response that kept moving

- **Found by:** the independent test of the fix of B344, as a lead.
- **Symptom:** At 512 kbit/s, exports logged "Connection reset by peer" and fetched pages again. Six records of 3 MB took 432 s and 28 MB.
- **Cause:** `WRITE_TIMEOUT` gave a whole flush 60 s, however steadily the client read.
- **Fix:** The 60 s start again with each partial write. That export takes 299 s and 19 MB, without a reset. One of 30,000 rows of 1 KB
  takes 511 s and 33 MB instead of 539 s and 35 MB (one run each).
- **Test:** `flush_times_out_only_without_progress`.
- **Cost:** A slow client keeps its part of the node's response quota until it has read its responses.

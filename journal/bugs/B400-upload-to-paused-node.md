# B400: an upload that waited for a paused node overwrote later writes

- **Found by:** the independent test of the fix of B365. 0.2.0 has it too.
- **Symptom:** curl posted 2 MB to a paused node and timed out. The node resumed, and replaced 50 to 100 of 199 later writes.
- **Cause:** The fixes of B311 and B365 took a new upload for a recent one. But its connection may have waited for any time: in the accept
  queue, behind another request, or in a proxy.
- **Fix:** One rule covers all three: an upload reads ahead after any time in which it has not watched its connection, which includes the
  time before its start. So the first batch waits for a read-ahead, unless the whole body is read (`read_ahead.rs`).
- **Test:** `test_import_that_ended_before_its_node_read_it_overwrites_no_later_write`, whose case of 2,000 rows fails without the fix.
- **Cost:** The first row of a feed or a slow upload is stored up to 1 s later ([B409](B409-first-row-of-feed-delayed.md) shortens that). Up to 48 MiB of any upload pass through a temporary file,
  and an upload that ends within them takes 5 ms longer. Rows in transit (B311) remain.

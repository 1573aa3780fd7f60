# B416: a killed upload with one short row per chunk overwrote later writes

- **Found by:** the independent test of clients and connectors. 0.2.0 has it too.
- **Symptom:** An upload with chunks of 10 bytes waited for a lock or a paused node, and its client was killed. It then replaced 999 of 999 later writes.
- **Cause:** The read-ahead of [B311](B311-killed-upload-overwrites.md) ends after 1 s of waiting for the client, and counted the decoding of
  each chunk as such. A send buffer holds 268,000 such chunks, which take about 2 s.
- **Fix:** Only the time in which the connection has no bytes counts (`ReadWaitClock`). With that alone, a live feed of 120,000 chunks/s stored
  nothing for 13 s. So the read-ahead of a new upload also ends after both 1 s and 5 MiB, which is more than an unread connection holds.
- **Test:** `test_disconnected_import_of_tiny_chunks_overwrites_no_later_write`. The reproducer passes with a pause and with a lock, and so do those of B311, B365, B400 and B404.
- **Cost:** With 20,000 to 120,000 chunks/s of 40 bytes, the first row takes 1.4 to 2.3 s (debug build). After a stall, a client that sends faster than the node
  decodes is read for 48 MiB before its next row is stored. A reused connection can hold over 5 MiB; beyond that, a new upload reads ahead as before.

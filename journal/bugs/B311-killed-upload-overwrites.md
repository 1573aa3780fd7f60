# B311: a killed HTTP upload overwrote later writes

- **Found by:** the independent test of the fix of B235. 0.2.0 has it too.
- **Symptom:** An upload of 40 MB waited for a lock when its client was killed. After the release, it replaced 208 values of
  a later import. So did a chunked upload of 3 rows.
- **Cause:** The node is the import's client and is alive, so it confirmed outdated batches, and gave later batches new indexes. It read
  no more of the body, so the end of the connection waited behind unread bytes. Where it saw that end, it took it for an invalid
  row, and stored all rows before it.
- **Fix:** Each batch of an upload first asks the reader of the body (`read_ahead.rs` in `meshvm-http`), and a failed body ends the
  import. If the body was unread for 0.5 s, the reader first moves it to a temporary file until it has 48 MiB, which is more
  than both socket buffers, or has waited 1 s for the client. Other requests that write read their whole body before they act.
- **Tests:** `test_disconnected_import_overwrites_no_later_write` and `test_import_that_has_read_ahead_stores_every_row`.
- **Cost:** After a stall, up to 1 s, and 48 MiB of disk until they are imported. These files take at most 1/8 of the free space; beyond
  that, the node does not read ahead. The last rows before a disconnect may not be stored.

## Remainder: rows in transit

The kernel of a killed client, or a proxy, still sends its rows, and the end of the connection follows them. An import that does not
stall stores them as they arrive.

No fix keeps the protocol. Until that end arrives, the node receives the same bytes as from a live client on a slow link, whose rows it
must store. Only a round trip could tell them apart, and HTTP/1.1 has none within a request. A further `100 Continue` would make a
dead client's kernel reset the connection, but it would not pass a proxy, and not every client accepts one.

A second reader confirmed that argument for an import that does not stall and for proxies, with two corrections. Two kinds of stalled
upload overwrote too, which [B416](B416-small-chunks-defeat-read-ahead.md) and [B441](B441-stalled-upload-on-slow-link.md) fix. And TLS 1.3 has a message
that HTTP does not see, KeyUpdate, which would make a dead client's kernel reset the connection. That was not tried: it passes no proxy, and TLS libraries
limit the number of such messages.

**Resolution:** a [fencing token](../decisions/import-fencing-token.md). Without one, the manual states the behavior as a contract. Test: `test_rows_in_transit_of_a_lower_epoch_overwrite_no_later_write`.

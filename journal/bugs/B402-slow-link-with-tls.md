# B402: with TLS, an import on a slow link timed out

- **Found by:** the independent test of the fix of B344. 0.2.0 has it too.
- **Symptom:** With 3 nodes at 2 Mbit/s and `--request-timeout 20`, an import of 17 MB failed with "served no request".
- **Cause:** Only a partial write counted as progress, and the TLS buffer of 512 KiB took whole batches.
- **Fix:** Partial writes are also recorded below TLS (`transfer.rs` in `meshvm-transport`). The import takes 69 s and sends 17 MB. With
  5 nodes at 1 Mbit/s and the default timeout, 38 MB take 318 s.
- **Test:** `request_that_fits_the_tls_buffer_but_not_the_socket_counts_as_a_transfer`.
- **Cost:** A lock and a reading of the clock per partial write.

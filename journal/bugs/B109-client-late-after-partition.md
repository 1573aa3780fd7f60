# B109: a client stayed blocked after a partition had healed

- **Found by:** the project, and explained by the independent check of known limits.
- **Symptom:** 20 s after a cut of 35 s.
- **Cause:** Failed probes left the connections open, and later attempts waited on them during TCP's retransmission backoff.
- **Fix:** While probes fail, the client tries a new connection, and moves all requests to it once it is open. Closing the
  old one first caused B199.
- **Test:** `connection_that_a_partition_has_silenced_is_replaced`.

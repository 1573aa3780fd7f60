# B199: a client on a congested link discarded working connections

- **Found by:** the independent test of the fixes to jobs and clients. The first fix of B109 had caused it.
- **Symptom:** With 3.5 s of queueing delay, a run failed that 0.2.0 completes.
- **Cause:** Failed probes closed the connections, and no handshake could finish in time.
- **Fix:** The old connection stays until a new one is open.
- **Test:** `congested_connection_is_kept_while_no_new_one_can_be_opened`.

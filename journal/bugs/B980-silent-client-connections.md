# B980: a client waited 10 s on a silent data connection or a paused forwarding replica

**Symptom.** While a zone was cut off for 2 s of every 6 s, single calls took up to 13 s. A client that reached a leader through another replica waited 10 s once that replica was paused.

**Cause.** A data connection counted as silent only if the control connection was silent too, since a probe may wait behind large requests. And whether probes may end an attempt depended on the earlier silence
of the leader, not of the replica that had the connection.

**Fix.** A channel counts the bytes of its pending requests. With at most 64 KiB of them, an unanswered probe replaces the connection. The first silence of a forwarding replica ends the attempt, and the client seeks another
(`connection/attempt.rs`, `connection/shard_requests.rs`). Both take about 3 s. A shorter time would need a rule without the control connection's evidence, and a slow client would then reconnect to every node.

[B982](B982-repeated-reconnections.md) limits the replacement to one per request.

**Tests.** `silent_data_connection_is_replaced_while_the_control_connection_answers`, `detour_through_a_paused_replica_ends_before_the_attempt_times_out`.

# B399: on a slow link to many nodes, an import or export timed out

- **Found by:** the independent test of the fix of B344. 0.2.0 has it too.
- **Symptom:** With 32 nodes at 2 Mbit/s, an import of 38 MB failed with "served no request for 120s", and downloaded 41 MB.
- **Causes and fixes:**
  1. A request looked for progress on its link's current connection, which another request's expiry had replaced. It now looks at its own.
     This alone lets the import pass, in 235 s.
  2. Unanswered probes, or a new connection, ended an attempt whose bytes were moving. They no longer do within 5 s of a transfer (228 s).
  3. A probe fetched the whole `NodeStatus`. It now sends `GetReplicaStatuses`, and the import downloads 5 to 7 MB instead of 49.
     An export of 75 MB at 4 Mbit/s takes 163 s and 80 MB.
- **Tests:** In that order, `response_keeps_arriving_after_another_request_has_expired_on_its_connection`,
  `unanswered_probes_do_not_repeat_a_request_whose_response_keeps_arriving` and `waiting_request_fetches_no_node_status`.
- **Cost:** A new request in wire format 3. A client that is cut off from a leader during a large transfer notices that after about 6 s
  instead of 3 s. The search for a new leader keeps its timing.

## Remainder: 32 nodes at 1 Mbit/s

There the import fails after 125 s, with no row confirmed. At 2 Mbit/s it still opens 200 connections and sends 56 MB. The client cannot see
progress within the kernel's send buffer, which each connection drains at about 4 KB/s, and an abandoned connection sends its buffer too.
`request_that_waits_in_the_send_buffer_counts_as_a_transfer` is expected to fail.

**Failed attempt:** `TCP_NOTSENT_LOWAT` of 4 KiB on client sockets, so that writes follow the link more closely. The import failed in the
same way, with 224 connections instead of 296. So that buffer is not the only cause. Not tried: fewer concurrent transfers on a slow link.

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

## B434: the same with `run`

The independent test of clients and connectors saw a job of 1,400 inputs of 32 KB fail on 10 nodes at 1.5 Mbit/s. Two runs with a log of retries, in a debug
build, completed but showed the cycle: about 200 attempts expired after 10 s, nearly all on connections that had moved a large frame within the last
20 s, and were sent again on new ones. A few connections ended with `ETIMEDOUT`, so single flows stall for many seconds on the congested link.

**Failed attempt:** `TCP_NOTSENT_LOWAT` of 16 KiB left 182 expiries and 142 connections, instead of 212 and 156 (one run each). Not tried: counting a transfer on any
connection as progress of all requests, because a busy client's request to a hung leader would then never time out.

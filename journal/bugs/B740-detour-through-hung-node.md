# B740: a client kept a detour through a node that answered nothing

- **Found by:** the simulator's default seeds 2904, 4242 and 6617 at 3e6ad013. In each, the node of the detour stays paused after the healing.
- **Symptom:** Requests to a reachable leader waited for the rest of the detour's 30 s.
- **Cause:** A request that has lost its connection to a leader does not end its next attempt when probes go unanswered, but replaces the connection.
  A node whose core hangs still accepts one. The attempt then ended as superseded, which kept the detour and restarted the attempt timeout.
- **Fix:** A replaced connection to the node of a detour counts as a disconnection, which ends that detour.
- **Rejected:** Ending every detoured attempt on unanswered probes. On a slow network, direct and detoured attempts would alternate, and none would wait.
- **Test:** `detour_ends_when_its_node_accepts_connections_but_answers_no_request`.
- **Remainder:** If the node accepts no connection either, as after `SIGSTOP`, such a request keeps the detour until its attempt times out, at first
  after 10 s. The simulator does not reach this case, because its paused nodes accept connections.

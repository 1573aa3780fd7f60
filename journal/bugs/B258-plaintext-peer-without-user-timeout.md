# B258: accepted peer connections without TLS had no TCP user timeout

**Found by** an independent test, which saw a stall of 50 s.

**Symptom.** After a partition of 30 s, two sockets were still in TCP's retransmission backoff. The stall itself did not repeat: the
other side reconnected, and the cluster was healthy after 2 s, with and without the fix.

**Cause.** The timeout was set for connections with a node certificate. Without TLS, only the hello identifies a peer.

**Fix.** It is set after that hello. No socket is left in backoff.

**Test.** `accepted_plaintext_connection_has_a_user_timeout_only_for_a_peer`.

**Cost.** A second file descriptor while a plaintext hello is read.

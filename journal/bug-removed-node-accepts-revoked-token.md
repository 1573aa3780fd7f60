# B194: a removed node committed writes of a revoked token (partly fixed)

Found by the independent test of the fixes to jobs and tokens. For up to 2 s after `token revoke` had succeeded, the HTTP API
of a removed node that was still running stored records with that token.

**Cause.** A revocation waits only for members. The HTTP API checks its node's table, and forwards with the cluster's token.

**Fix.** A node that is not in its own map answers HTTP requests with a named token with 503.

**Open.** A node that was down or unreachable during both its removal and the revocation knows of neither. If it returns, it
accepts the token until a peer sends it the map. Closing that needs members to check the caller's token on each request that
the HTTP API forwards, which was not attempted.

**Test.** `test_removed_node_refuses_named_tokens`. The expected failure is
`node_that_has_missed_its_removal_refuses_a_revoked_token`.

**Cost.** Only the cluster's token can read the metrics of a removed node.

# B31: `token revoke` succeeded while nodes still accepted the token

- **Found by:** the project, and confirmed by the independent check of known limits.
- **Symptom:** The token kept writing through a cut-off minority, after exit status 0.
- **Cause:** Nodes that had not confirmed were only a warning.
- **Fix:** The revocation is committed, but the command, Python and HTTP (503) fail with those nodes until a repeat reaches
  all members. A lease on the table would also bound the minority's use of the token, but all named tokens would then stop
  whenever shard 0 stalls.
- **Test:** `revocation_reaches_open_connections_gateways_and_restarted_nodes`, which expected the success.
- **Cost:** A revocation reports a failure while any member is down.

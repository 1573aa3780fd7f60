# B30: a recovery made a revoked token valid again

- **Found by:** the project, and confirmed by the independent check of known limits.
- **Symptom:** After `cluster recover` from a node that had missed `token revoke`, the token was an admin on all nodes.
- **Cause:** The override kept the survivor's table. The revocation may be on no remaining disk.
- **Fix:** An override of shard 0 revokes every named token, and the command says so before and after. It refuses to start
  with a named token, which it would lose midway. This also covers a revocation that every node had confirmed.
- **Test:** `recovery_does_not_make_a_revoked_token_valid`.
- **Cost:** Every named token must be created again after such a recovery.
- **Before the recovery,** all nodes accept the token, but only if `token revoke` had failed and named the surviving node. No
  remaining disk has that revocation. After one that succeeded, all three refuse it. Both were measured on real processes.

# B1422: An empty founder answers a valid named token with 401

- **Found by:** an independent tester, on node processes.
- **Symptom:** A founder that had lost its disk answered HTTP requests with a valid token with 401, which clients take as final, until it had reached a peer.
- **Cause:** It checked tokens against the founding map, which has none.
- **Fix:** A node that has only the founding map answers an unknown token with 503, until it has caught up without hearing of a later map. A first version ended that at the first vote, which can precede the map.
- **Other callers of the same rule:** [B1421](B1421-join-trusts-a-founding-map.md). The handshake of the native protocol still refuses such a token, because it has no refusal that means "try again". A client with several addresses uses another node.
- **Cost:** Before `cluster init`, a wrong token gets 503 too.
- **Test:** `test_empty_founder_does_not_call_a_valid_token_revoked`.

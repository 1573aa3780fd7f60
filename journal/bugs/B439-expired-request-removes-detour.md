# B439: an expired request removed the working detour of another

- **Found by:** the independent test of clients and connectors. It is a regression of [B399](B399-slow-link-many-nodes.md).
- **Symptom:** One leader's large packets did not reach a client with 40 threads. Some reads failed after 120 s, although a detour worked.
- **Cause:** Each failed attempt removed the node's detour and tried directly again, even if it had not used that detour. Since B399 a probe's answer
  fits a small packet, so such attempts took 10, 20 and 40 s instead of 3 s.
- **Fix:** An attempt removes only the detour that it has used. In two runs of the reproducer no read fails, and the slowest takes 10 s.
- **Test:** `failure_of_a_direct_attempt_keeps_the_detour_of_another_request`.
- **Cost:** None. With this fault a direct attempt still takes 10 s after each 30 s of a detour, where reads took at most 6 s before B399.

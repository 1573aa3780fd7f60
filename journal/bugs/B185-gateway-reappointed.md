# B185: a client reappointed its failed gateway

- **Found by:** the independent test of membership changes and network faults, by reading.
- **Symptom:** In a group of two nodes, requests for the second kept going through the failed first.
- **Cause:** The replacement skipped the destination of the failed request, and so wrapped around.
- **Fix:** It skips the destination only in a larger group.
- **Test:** `a_failed_gateway_is_replaced_even_by_the_node_that_it_has_not_reached`.
- **Cost:** None.

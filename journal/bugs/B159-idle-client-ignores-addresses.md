# B159: an idle client did not find the members that replaced all it knew

- **Found by:** the independent test of the operator's tools.
- **Symptom:** It timed out although one of its addresses was a member.
- **Cause:** A refresh asked only the members of the old map.
- **Fix:** It also asks one of the given addresses.
- **Test:** `client_whose_members_are_all_replaced_asks_its_addresses`.

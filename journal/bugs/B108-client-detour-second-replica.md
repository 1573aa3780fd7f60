# B108: a client took no detour while another replica was down

- **Found by:** the independent check of client histories.
- **Symptom:** Requests timed out although the third replica reached both the client and the leader.
- **Cause:** The request remembered one disconnected node, so the dead follower replaced the leader.
- **Fix:** It remembers all of them.
- **Test:** `cut_off_leader_is_reached_through_the_third_replica_while_the_second_is_down`.

# B39: a late copy of `node resume` reverted a drain

- **Found by:** the independent test of delayed requests.
- **Symptom:** A drained node became active again and got replicas.
- **Cause:** A change of membership named no earlier state, and clients repeat requests. A deposed leader also confirmed an
  unchanged state without a quorum.
- **Fix:** A request carries the version of the client's map, and changes nothing if a requested change may have followed
  that version. Comparing with the current version instead could starve a request while moves keep raising it. It covers a
  late drain, removal and join too. Responses wait for a quorum, like those for tokens.
- **Test:** `late_copy_of_a_resume_does_not_revert_a_drain`. The simulator no longer tolerates a member that a late join has
  added.
- **Cost:** Up to one more request for each change.

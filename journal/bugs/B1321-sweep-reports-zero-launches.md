# B1321: a cancelled sweep reports 0 launches after its programs have written

- **Found by:** an independent tester.
- **Symptom:** The error said "stopped with 0 of 3000 launches acknowledged", although 442 programs had written.
- **Cause:** The count came from the operation's progress, which tasks report once per second.
- **Fix:** The error of such a run has no count, and says that any of the programs may have run. No count could be right, because the nodes go on launching after most errors of the client.
- **Other callers of the rule:** A run that launches by itself counts neither its launches in flight nor those of an earlier run. Its error now says that more may have run.
- **Cost:** None.
- **Test:** `cancel_sweep` in `combined_value_has_all_of_a_later_run_or_is_an_error`.

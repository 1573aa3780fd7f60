# B335: after a restore, a repeated call gave a retry the job's old program

- **Found by:** the independent test of the operator's tools.
- **Symptom:** The resumed retry ran the old program, or could not be resumed.
- **Cause:** The fix of B143 polled the retry's home with the definition of the job, because a home that has a launch needs
  none. A restored home has launches without a definition, and stored the wrong one.
- **Fix:** The call sends the retry's definition. Every other request takes a definition from the job whose number it has.
- **Test:** `call_after_a_restore_leaves_the_program_of_a_retry`.

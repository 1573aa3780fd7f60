# B361: an unused copy of a current list took 16 more bytes of the state

- **Found by:** the independent test of programs. The fix of a remainder of B179 had caused it.
- **Symptom:** A program that carried copies of 70,000 short lists got `MemoryError` at a hop, which 0.2.0 completes.
- **Cause:** The storage of unused items also holds their length and origin, and travelled with the state.
- **Fix:** The hop that counts such a list as reread also expands it.
- **Test:** `unused_copy_takes_no_more_state_than_a_used_one`.
- **Cost:** The gas of the expansion is due at the hop instead of the first use.

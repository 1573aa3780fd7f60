# B314: a dead destination of a move was never marked dead

- **Found by:** 3 of 20,000 simulator seeds, such as 15331 on 876a22a. The fix of B270 had caused it.
- **Symptom:** The move never ended, and the leadership kept rotating.
- **Cause:** The voters took turns of 5 s, but only a node that has led for the rebuild timeout reports a death.
- **Fix:** A turn lasts that timeout and 5 s.
- **Test:** `dead_destination_is_detected_before_the_voters_take_turns`.
- **Cost:** Beside a cut link, each handover of a move waits one more rebuild timeout.

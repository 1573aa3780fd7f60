# B573: a leader rebuilt states that its delegate still had

- **Found by:** `lost_confirmations_are_repeated_instead_of_rebuilt`, when the production client changed the timing of its seed.
- **Symptom:** In 2 of 7 seeds, 1 to 3 of 1,800 stops had their state rebuilt. All results were right, so it cost only time.
- **Cause:** After a lost confirmation, the leader sent it again, and then asked for the state in a second message. If that
  overtook the first, the delegate did not know the transfer yet, and passed the request back.
- **Fix:** The request carries the confirmation.
- **What failed:** The first guess was a race between the delegate's repeat and the leader's probe. The trace showed no repeat.
- **Test:** That test, unchanged.

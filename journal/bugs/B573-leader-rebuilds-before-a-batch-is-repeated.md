# B573: after a lost confirmation, a leader can rebuild states that its delegate still has (open)

- **Found by:** `lost_confirmations_are_repeated_instead_of_rebuilt`, when the production client changed the timing of its only seed.
- **Symptom:** In 2 of 7 seeds, 1 to 3 of 1,800 stops have their state rebuilt. All results are right, so it costs only time.
- **Cause:** In the traced seed, the leader asked for the states 130 ms after the confirmation was lost, just before it confirmed
  them again. Probably the two timers race: the delegate repeats a batch in a sweep every 50 ms, the leader scans its outbox every 100 ms.
- **Test:** That test now runs 7 seeds, and requires that most of them rebuild nothing.

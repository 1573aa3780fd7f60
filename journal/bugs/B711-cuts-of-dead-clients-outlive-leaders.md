# B711: The cuts of dead clients do not expire while leaders change

- **Found by:** a check of recorded histories on five nodes, with a fault every 2 s and killed exports. Exports waited until the faults had ended, or failed after 120 s.
- **Symptom:** On three nodes, 16 exports are killed and one node restarts every 5 s. A new export still waits after 70 s. Without restarts it ends after 32 s.
  No data is lost, but the open cuts keep their previous values on disk.
- **Cause:** `Cuts::load` sets `renewed_at` to the time at which the leader starts, so each new leader restarts the timeout of 30 s.
- **Fix:** A leader that has had no request for an inherited cut logs its silence once per second, and the next leader continues from there. So a cut ends within twice its timeout, not counting elections.
  Replacing any cut that no client has renewed with this leader was rejected, because it would end live exports after each election.
- **Test:** `cut_expires_across_changes_of_the_leader_unless_it_is_renewed`.

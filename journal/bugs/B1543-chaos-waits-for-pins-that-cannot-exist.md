# B1543: `meshvm chaos` waits for pins that cannot exist

- **Found by:** CI, in which `promises_hold_under_every_kind_of_fault` failed on the code with resharding (`fa642e22`).
- **Symptom:** `round 14: timed out after 300s waiting until the peers of node 1 are pinned`. No promise was broken.
- **Cause:** The fault `restart-while-pinned` counted the shards of the node before it killed it, and waited for two pins for each. That count included shards that were only moving to the node, which get no pin,
  and shards that a move then took from it. Reshards caused such moves all the time. With only that fault, `fa642e22` failed in the same way in its third round, which began during 10 moves.
  `66d9ce06` has the same wait, but moves replicas in that test only for balance or disk space, so it passed 20 of 20 runs.
- **Wrong guesses:** The failure was first attributed to one of B903, B1333, B1334 and B1335. They are real, and none caused it.
- **Fix:** Each poll counts the shards of which the dead node is a voter at that time. The timeout and the required pins per shard are unchanged.
- **Test:** The chaos test, which reaches a move at that moment only by chance.

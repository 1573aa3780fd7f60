# B1070: an overloaded node with an old disk repeats its takeover without end

**Symptom.** `meshvm chaos` on a machine with a load of 150 to 300 timed out in `rollback-beside-restart`. The node with the old disk logged "taking over from a silent process"
870 times in six minutes, each time from the same generation, and its replicas did not catch up. Another node had done so 329 times in an earlier round. No promise was violated.

**Cause.** A peer judged the admitted process by two clocks. It reported it silent by its consensus messages, which name their process. But it refused a takeover while the *node*
was alive, and keepalives and parts of long messages name no process. An overloaded process sends keepalives, so it kept its dead predecessor alive. Each takeover restarted its rejoins.

**Fix.** A peer that would report the admitted process silent admits the takeover. Both use `Conflict::is_admitted_silent`.

**Test.** `old_disk_takes_over_although_its_process_sends_keepalives`. The simulator's random runs send no keepalives, which is why they never met this.

# B498: Both processes of a replaced node exit as superseded

A partition left the old machine with one peer, while the other peer admitted the replacement. When it ended, both processes exited and marked their
directories, so neither started again. It showed in 2 of 20 such replacements under load.

**Cause.** Each peer defended the process that it had admitted, both processes claimed the node, and a process stopped for any claim.
The model found a second path: a process stops the other one by a claim, and then stops because its peers report that one as admitted and silent.

**Fix.** A claim may already have stopped the other process, so a process that has sent one

1. stops only for the claim of a higher process, and never for a silent one. So the highest claimant remains;
2. answers the claim of a lower process with its own, which the peer passes on. Otherwise both would run while only one peer is reachable.

A higher process that some peer has admitted also ignores a lower claim for 3 s. That only makes the replacement the likely survivor.

| Option | Why not |
|---|---|
| The higher process always remains | A founder that is started again by mistake, with an empty directory, would displace the running node. |
| Remember the claim per process | Three processes can then stop each other in a cycle (reasoned). |

**Tests.** `meshvm-model/src/supersession.rs` has 66,374 states with two processes and three generations, and 49,341 with three processes and one generation. It fails
without either half of rule 1, and has a stuck state without rule 2. It omits crashes, which erase a claim. In lockstep:
`only_the_old_machine_stops_when_each_peer_has_admitted_another_one`, `exactly_one_machine_stops_whenever_the_partition_returns`,
`machine_that_has_stopped_the_other_one_does_not_stop_for_its_silence`.

**Cost.** A machine that has once claimed its node, and is replaced later, takes over if it returns while its replacement is silent. A rebooted one always did.

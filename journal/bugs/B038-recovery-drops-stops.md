# B38: A recovery drops committed stops that its disk has

The project's own find. A test put back the directory of a node that had committed a whole job, and `cluster recover` lost the job's last stops in 20 of
72 runs. The test had been given a second job to hide that. It has its first workload again.

## Cause

A disk recorded a commit only with the next entry. The override applied no stop beyond that, because a deposed leader's stops may contradict committed ones.

## Fix

`salvage.rs` in `meshvm-model` refutes the rejected options.

| Option | Outcome |
|---|---|
| Apply the whole log. | It applies a zombie's stops. |
| Log the commit index at once. | Not enough: a follower learns it up to a heartbeat later. |
| A follower marks the entries that it receives from the leader of their epoch. | Chosen. Any later quorum has one of the two, and a restarted leader learns of the entry in its rejoin. |
| A leader logs the commit, and answers at once. | A crash loses a result that a client has. |
| A leader logs the commit, and only results wait for that sync. | The first fix. A hop left earlier, so another node could return the result of a stop that the disk lacked. |
| A leader logs the commit, and applies the entry after that sync. | Chosen. Nothing can depend on an entry before it is applied, which is the model's rule. |

A recovery still follows the loss of two disks, and the survivor may be the replica that lagged.

## During a move

A follower marked nothing while the voters changed, and a lockstep test lost a returned result that way. It now marks an entry if it forms a quorum with
the leader in every configuration of its log, as the two voters that stay do (`override_keeps_a_result_while_a_third_voter_leaves`).

A leader and a follower of which one leaves or joins are no quorum, so that follower marks nothing. While a shard has four voters, its leader therefore
proposes an empty entry, a barrier, after each commit of stops. The barrier's record has the commit index, and the leader applies the stops once the barrier is committed.
So a quorum of disks can apply each stop that has had an effect, as outside a move. `moving_salvage.rs` in `meshvm-model` checks that (37 million states with one election
and four entries), and refutes three simpler rules: marks on every follower, no barrier once the move's end is committed, and marks by the follower's applied configuration.

A learner marks nothing either, and can have the longest log. The survivor now applies its log up to the last mark of any member that it has.

## After `accept-disks --without-node`

A marked entry can be replaced if its leader loses it in a power cut, and then rejoins without the follower's disk. A later recovery from that disk applies it.
That loses no further write: the entry had no result, and the disk never had its replacement. But a record can then have the write of the stop's first run,
although the result came from its second. This follows from the code, and has no test.
The disk is the same as if the first run had committed and returned its result, which the recovery must keep. Only a barrier after every stop, in place of the marks,
would tell the two apart. Then a follower that has a returned stop, but was not in the barrier's quorum, would drop it: this bug, after fewer faults.

## Tests

`override_keeps_a_result_while_the_leader_leaves`, `override_keeps_a_result_on_the_voter_that_leaves`,
`longest_log_is_applied_up_to_the_salvageable_entry_of_a_shorter_one`, `override_keeps_a_result_that_a_client_has_received`, `recovery_keeps_a_write_whose_result_left_from_another_node` and
`program_finishes_at_whichever_step_the_log_of_its_leader_hangs` in the lockstep tests, and `directory_that_is_put_back_proves_the_loss`.

## Cost

While a shard has four voters, each of its stops takes one more round trip. That was not measured.

Each hop takes one more local sync, which the shard's next entry shares. In the simulator's placement tests, 200 hops under contention took under 1.6 s, and now
take up to 1.82 s. Their contention must outlast the programs, so it now lasts 2 s.

Debug builds on 4 nodes, alternately, at a load average of about 80 on 32 cores, with an `fdatasync` of 0.12 to 0.21 ms:

| Build | `bench lone --programs 60`, median hop in ms | `bench main --programs 2000`, s |
|---|---|---|
| Before | 2.32, 2.07, 1.36 | 1.53, 1.30, 1.10 |
| With this fix | 3.75, 1.58, 1.64 | 1.33, 1.15, 1.13 |
| Also with that of [B164](B164-corrupt-log-is-cut.md) | 2.95, 2.39, 2.59 | 1.47, 1.09, 1.16 |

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
| A leader logs the commit, and results wait for that sync. | Chosen. |

Hops do not wait for that sync, which would add one to every hop. So a leader's disk can still lack the commits of its last instant, if their results left
from other nodes. A follower marks nothing while the voters change. A marked entry can still be replaced if its leader loses it in a power cut, and
then rejoins without the follower's disk. A later recovery from that disk applies it.
The expected failure `recovery_keeps_a_write_whose_result_left_from_another_node` shows the first of these three cases. The others have no test.

## Test and cost

`override_keeps_a_result_that_a_client_has_received` in the lockstep tests, and `directory_that_is_put_back_proves_the_loss`.
A result arrives one local sync later. A leader that has nothing else to log makes one more small sync per commit of stops.

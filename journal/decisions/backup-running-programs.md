# Running programs in backups

**Problem.** A plain program that ran at the cut became `unknown` after a restore, with the writes of some of its stops.
[The first design](backup-jobs.md) had accepted that. A busy cluster has up to 4,096 such programs per node and job, so no backup of it could be restored
without repairing records by hand.

## Finding the transfer

A review of the plan found that the cut of that time could not simply be extended. Its before-images covered records, launches and the catalog.

| Schedule | Why the outboxes at the cut are not enough | Rule |
|---|---|---|
| Lost | A is below the cut and has the transfer T. B reaches the cut, consumes T and acknowledges it. A logs that below the cut. T is in no outbox, and its stop is not in the cut. | B logs T before it consumes it. |
| Twice | B consumes T below the cut, and A logs the acknowledgement later. A's outbox has T, and the cut has its writes. | The client asks B whether it has consumed T, and then reads what B has logged. |
| No state | The program ends after the cut, so its input and its links are deleted. | The home's before-image has the input, and an open cut pins the links that precede it. |
| Another shard count | A token names a home, a serial and the locations of links. | The backup has whole states, under the job and the program id. |

`RunningCutModel` searches all 12,825 states of one program with four transfers on two shards. It refutes the removal of each rule, and two variants that looked
harmless: reading the logged transfers before asking for the unconsumed ones, and pinning links only once a shard has reached the cut.

The other options were compared by reasoning.

| Option | Verdict |
|---|---|
| Wait until all transfers below the cut are consumed, and log their states | A long stop or a lock would block the backup, and each state would be logged on three disks. |
| Take each program's transfer with the highest stop index, and ask no destination | A forwarded hop has the stop index of its predecessor, whose links may be gone. |
| Rebuild in the client | It would need the format of links, and all their bytes would pass through it. |
| Pin all links while the cut is open | A slow consumer would let them grow with the cluster's throughput. The links below the cut are a fixed set. |
| Keep inputs until the backup ends | It needs a later deletion that survives a change of leader. Before-images have that already. |

## Continuing

| Option | Verdict |
|---|---|
| A command that adds the launch and its transfer at once | A new case in the state machine, which bypasses the limits on running programs. A restore into a smaller cluster would start all of them at once. |
| **Store the state, launch as usual, and let stop 0 forward it** | The launch is deduplicated and paced already. A backup of the restored cluster must look for such a state, and does. |

A result in transit is saved as a finished program, so a restore of only records brings it back too.

## Checks

The simulator restores into 1 to 5 shards under faults, lets all programs end, and replays them without faults in the order of their tickets. Results, gas and records
must be equal, and transactions serializable. Before, it only counted the stops of completed programs.

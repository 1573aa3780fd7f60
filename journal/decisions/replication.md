# Raft groups without Raft's timers

## Problem

A node hosts a dozen or more Raft groups. Idle groups must cost almost nothing, a failover should take under 0.5 s, a busy
machine must not start an election storm, and a simulator must be able to replay a run from a seed.

## Options

| Option | Outcome |
|---|---|
| openraft | Not built. It brings its own tasks and timers, so the core could not be a plain state machine. |
| raft-rs, ticked | Not built. Every group sends heartbeats, a follower's heartbeat response waits for its disk, and the election timeout comes from an unseeded generator. |
| raft-rs, ticked, with hibernation | Not built. Waking groups correctly is a known source of long failovers. |
| **raft-rs, never ticked** | Chosen. |

One heartbeat per pair of nodes lists the epoch of each shared shard and, from its leader, the committed entry. The
receiver keeps no state that could go stale: a follower campaigns when no heartbeat has claimed the shard for a timeout.
Pre-vote stickiness and the quorum check are a few lines each on top of that.

## What had to differ from stock raft-rs

- **Commit index in heartbeats.** raft-rs trusts the leader's record of what the follower has, and panics if the follower lost
  it. Our heartbeat names the entry's epoch too, and the follower commits only if its log matches.
- **Progress after a restart.** The leader forgets a peer's progress whenever that peer's boot id changes. Resetting it once, on
  the rejoin query, is not enough: a delayed acknowledgement from the old process would raise it again, and raft-rs would then
  ignore the new process's rejections for ever.
- **Snapshots** are pulled in chunks outside raft-rs, which is then created anew on the installed state. Its own snapshot message
  holds the whole state in memory.
- **Replay.** A checkpoint logs the unapplied entries again, so replay starts at one position for all shards. If that checkpoint
  never finishes, replay meets those entries twice. Treating the second copy as an overwrite would cut off acknowledged entries
  after it, so an entry with the same epoch and index is skipped.

## Disk loss

A random id per data directory detects an empty disk, but not an old copy. So every start is treated as a possible rollback, and the
replica asks both peers. The cost: a replica that restarts while one peer is down waits for that peer. That is a second failure, in
which a stall is allowed and a duplicate is not. The floor that it learns is logged and passed on in its own answers, so a second
disk loss before it has caught up stalls the shard instead of losing a commit.

## A new shard or a lost one

Three empty disks look the same in both cases. A lost shard that starts empty accepts a retried launch a second time.

| Option | Outcome |
|---|---|
| Start whenever all three disks are empty | The first version. 4 of 1,000 seeds with several wiped disks ran launches twice. |
| Start only if the node's other shards show no loss | Missed a loss on all nodes, which is any triple loss in a cluster of three. |
| An `--existing-cluster` option, and a marker file for `cluster up` | Safe only if the operator edits the command line after the first start. |
| An `--init` option of `node start` | Not built. It would stay in the service file. |
| **`meshvm cluster init`** | Chosen. It asks every member, then tells each process by its boot id, so a delayed request is harmless. |

The command is refused if any node has data, or if all nodes are initialized. Refusing as soon as one node is initialized would
make an interrupted command unrepeatable, and with 4,000 nodes an interruption is likely. Nothing can run twice in a cluster that
has accepted no job.

# B1260: an old disk makes a running peer repeat its rejoin

- **Found by:** the simulator, seed 31007 with `--undo` at `d0c8d06a`.
- **Symptom:** One disk of three is rolled back, and the shards wait for `cluster accept-disks`, although the other two nodes keep running.
- **Cause:** Node 3 had crashed 0.15 s after a start, on a slow disk, and its next process had the same generation. Node 2's old disk knew only the earlier of the two, and refused the running one.
  Node 3 took over with a new generation, which Raft treats as a restart. That overlapped the rejoin of the old disk, and three nodes have no other shard that could confirm the disks.
- **Effect:** No loss and no wrong answer. The shards stall until the operator runs the command that their status names.
- **Open:** It is not fixed, and has no test. A fix changes the rules for the admission of processes.

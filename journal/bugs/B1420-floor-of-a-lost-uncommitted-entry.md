# B1420: A lost uncommitted entry stalls its shard until a recovery

- **Found by:** an independent tester, with random sequences of faults and commands on three node processes.
- **Symptom:** Two nodes crashed under load, one returned, and the third then lost its disk. Two disks had every confirmed write, but no `accept-disks` ended the stall, and `cluster recover` abandons all programs.
- **Cause:** The restarted replica took the leader's last entry, which was not committed, as its floor, stored it and passed it on. No log could reach it, and only a recovery cleared it.
- **Failed fix (`690ba3ce`, reverted):** `accept-disks --force` and `--without-node` lowered such a floor to the best remaining log, on the argument that an entry which no answering disk has was uncommitted unless a disk is an old copy.
  An independent tester refuted that. If one of the answering voters has lost its disk, its earlier disk and the absent node were the quorum, and its floor is the only evidence. The command then lost 20 of 20 confirmed writes, in 4 of 4 runs.
  A stall is the lesser bug.
- **Open:** A sound fix needs the commit index beside the floor, and a durable record of a replica whose rejoin began on an empty or old disk. Both change the protocol, so the model of rejoins comes first.
- **Other callers of the same rule:** The same stall during a move has the same floor. It was not tested.
- **Tests:** `operator_gives_up_an_uncommitted_entry_that_was_lost_with_its_only_disk` is expected to fail. `operator_gives_up_no_entry_that_a_lost_disk_has_helped_to_commit` fails with the reverted fix.

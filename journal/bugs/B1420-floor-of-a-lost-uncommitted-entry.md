# B1420: A lost uncommitted entry stalls its shard until a recovery

- **Found by:** an independent tester, with random sequences of faults and commands on three node processes.
- **Symptom:** Two nodes crashed under load, one returned, and the third then lost its disk. Two disks had every confirmed write, but no `accept-disks` ended the stall, and `cluster recover` abandons all programs.
- **Cause:** The restarted replica took the leader's last entry, which was not committed, as its floor, stored it and passed it on. No log could reach it, and only a recovery cleared it.
- **Fix:** The disks cannot show whether one of the two has lost that entry, so the shard still stalls. `accept-disks` with `--force`, or with `--without-node` for a voter, now lowers such floors to the best remaining log,
  by the new request `LowerFloor`. It does so only if every other voter has answered and ended its rejoin, and never below a configuration or a recovery. The shard is marked, so its audit checks the claim.
  To drop the floors and rejoin again would need no request, but each replica would learn the floor back from the others.
- **Other callers of the same rule:** The same stall during a move has the same floor. It was not tested.
- **Cost:** A false statement can now give up a committed entry of which only the floor was evidence. A stalled cluster of version 4 cannot activate version 5, and still needs the recovery. The models have no such step.
- **Test:** `operator_gives_up_an_uncommitted_entry_that_was_lost_with_its_only_disk`.

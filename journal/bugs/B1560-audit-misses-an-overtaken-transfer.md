# B1560: The audit misses a lost transfer that a later one has overtaken

- **Found by:** a second reader of the simulator's checks, while giving its classifier of rollbacks its own comparison of two disks. No seed had shown it, because the classifier had called the audit's function.
- **Symptom:** In a lockstep test, a shard consumes transfer 1 of a source, its disks are copied, and it consumes and acknowledges transfer 0. All three disks then go back to the copies. The shard serves again,
  although the source has that acknowledgement, which the manual lists as evidence. Nobody offers transfer 0 again, so its program is lost. It needs a rollback that no watermark shows, and was not reproduced on processes.
- **Cause:** A witness reported only its last acknowledged transfer. That assumes that shards consume transfers in order, which they do not.
- **Fix:** From cluster version 5 on, the answer also lists the unacknowledged transfers before the last acknowledged one. Any other earlier transfer that the audited shard has not consumed contradicts it.
  Ranges of acknowledged transfers would have done too, but would add an entry for every pair of shards. This list is usually empty. No model covers this comparison.
- **Other callers of the same rule:** A source assigns its sequence numbers in order, so the last consumed transfer suffices in the other direction. The same holds for job numbers and map versions.
- **Cost:** A new message, which has a few bytes more for each overtaken transfer. A cluster of version 4 keeps the gap. A shard that has already lost such a transfer stalls at its next audit.
- **Tests:** `acknowledgement_of_a_lost_transfer_contradicts_a_destination_that_has_a_later_one`, and `overtaken_transfer_is_no_evidence_after_a_power_cut` against a false alarm. Each has a planted bug.

# B1035: The target of a reshard takes custody before the switch

- **Found by:** the simulator, with `--beyond-promise`, before resharding was released.
- **Symptom:** A new shard of a reshard that had not switched took custody of a program. A cancellation or a recovery deletes such a shard.
- **Cause:** A delegate names a shard that its node leads, to which owners divert the stops of cached partitions. It chose any shard but the metadata shard.
- **Fix:** It chooses among the data shards, and a target runs no stop until it is one.
- **Test:** `delegate_sends_no_program_to_a_new_shard_before_the_switch`, in which the planted bug `delegate-names-the-target-of-a-reshard` makes a target run 468 stops. About 100 random seeds had missed that bug.

# B1035: The target of a reshard takes custody before the switch

- **Found by:** the simulator, with `--beyond-promise`, before resharding was released.
- **Symptom:** A new shard of a reshard that had not switched took custody of a program. A cancellation or a recovery deletes such a shard.
- **Cause:** A delegate names a shard that its node leads, to which owners divert the stops of cached partitions. It chose any shard but the metadata shard.
- **Fix:** It chooses among the data shards, and a target runs no stop until it is one.
- **Test:** only the random seeds with reshards. About 100 of them did not catch the planted bug `delegate-names-the-target-of-a-reshard`, so it needs a lockstep test.

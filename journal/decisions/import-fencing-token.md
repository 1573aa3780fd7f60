# A fencing token for imports

The rows of a killed HTTP import can arrive after a later write, and overwrite it (B311, B463, B475). A request without a response can take effect at any later time, so only
the client can say which of its requests is current.

| Option | Why it does not end the class |
|---|---|
| Staging, committed at the end of the body | Buffers or a proxy can hold the whole body. It also ends feeds and imports of any size. |
| Staging and a commit request | The commit can be delayed in the same way. |
| Writes conditional on the start position | A paused node takes that position after the later write. It needs versions, and refuses a live feed's valid overwrites. |
| Read-ahead | It has 14 constants of size and time, and B463 and B475 come from its delays to live feeds. It stays, for uploads without a token. |
| **A writer's name and epoch** | Chosen |

The first four were reasoned or built earlier. `WriterFenceModel` checks the last, and refutes four weaker versions.

- **A higher epoch closes the open imports.** The alternative was a token in each batch. Closing needs no new check on the path of a batch, and the existing one
  already covers batches that are retained, deferred or behind a lock. The epochs are ordinary keys, so failovers and snapshots need nothing.
- **The fence precedes the rows, on all shards.** At the end instead, a lower epoch would store rows before its 409. It costs one commit per shard, and needs every shard.
  Opening on a shard checks the epoch again, because that can be long after the fence.
- **The metadata shard is first.** Its keys are in every backup, for any shard count, and it alone then decides the limit. After a restore the data shards have no epochs, which is
  safe because the restore closes all imports. A restore of only records keeps the cluster's own epochs.
- **Writers are never evicted,** because that would admit their lower epochs again. The limit is 10,000 names. No command deletes one.
- **A recovery can lose a fence** with the other entries of a shard. New imports are still refused if any shard has the epoch, but one that had begun can continue on that
  shard. Closing all imports in the recovery's entry would change the replay of earlier logs, and miss an import that opens there later. The client now refuses to open on a shard that was restarted after its fence (B1400).

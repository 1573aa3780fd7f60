# Consistent export

**Problem.** `export` read page by page, so it could show half of an atomic program. `backup` compared write counters
before and after its copy, and so never succeeded while a job ran.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| The export as an atomic program with shared locks | It blocks all writers until the slowest consumer has read everything. |
| Pause all shards, pin a clone of each table, resume | One unavailable shard or a dead client stops the whole cluster for a timeout. A clone copies the memtable, pins an LMDB transaction, and is lost with its leader. |
| Timestamps on all records | Every job would pay for versions, also when nobody exports. |
| Cut numbers from the metadata shard | A backup is most needed when that shard is lost. |
| **A logical clock on transfers, and replicated before-images** | A stop pays one byte of log and two comparisons while no cut is open. |

## Details that were not obvious

- The clock alone gives a causal cut. An atomic program needs more, because its writes are applied by decisions that may
  be in flight at the cut. Waiting for the holders of locks would make an export wait for any long program. Instead the
  client waits until the homes' outboxes have no decision from before the cut, which takes one delivery.
- With shared `add` locks, a decision from after the cut can overtake one from before it. So the late one is applied to
  the before-image too. This occurred in 5 of 2,000 seeds.
- A causal cut can have program B without program A, although B was launched after A's result: the client is a channel
  that carries no clock. So a shard defers launches, imports and reads between *Open* and *Start*.
- Any shard may advance its clock at any time, because a shard that has passed a cut refuses to open it, and the client
  then starts over. I wrongly concluded that one round of *Open* suffices. Simulator seed 2,034,999 had one shard advance
  by its timeout while another, without a leader, had not opened the cut yet; the cut was causal but broke real-time
  order. So *Open* is sent twice, and the second round shows that all shards were deferring before any advanced.
- Followers cannot read records, so the leader logs the before-images, as a command ahead of the stop.
- A stop of a few bytes can delete gigabytes, and its images fit in no log entry. At first that closed the cuts, so a job of such
  stops failed every backup. An image without its stop is harmless, so the leader now logs one part, and tries the stop again.

## Do the checks fail without the mechanism?

[The simulator](simulator.md#planted-bugs) catches ten planted bugs of cuts. It missed one in 10,000 seeds: requests that are not deferred
while a cut starts. `write_that_follows_one_after_the_cut_is_not_in_the_cut` constructs that case with real processes, and fails.

With real processes, 400,000 accounts on 4 nodes and 20,000 atomic transfers/s, the total was right in 10 of 10 exports
(0.63 to 0.72 s each), and wrong in 10 of 10 with `--allow-inconsistent` (0.55 to 0.76 s). The machine was busy.

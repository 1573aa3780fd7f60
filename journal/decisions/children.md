# Children

**Problem.** An invoice with lines in 2,000 manifests took 42 to 150 times as long as one that the client had split, because each hop waits for a commit. Splitting it by hand needs
a counter record, and has no single result. [The architecture](../../docs/architecture/children.md) describes the mechanism of `map_parallel`.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The home of a child | That of its parent | A hash of its id spreads the work, but a fork becomes one transfer per shard, a join needs a second kind of result, and a cut must cover both. |
| What identifies a child | A range of serials per call | An id and an input hash per child would put children into every count, list and retry of the job, and cost two more keys each. |
| The parked parent | Stored whole, in the table | Leaving it in its links saves one copy, but the join would then need a rebuild, which fetches from other shards. |
| When to join | Derived from the finished serials | A counter per parent needs its own recovery after an election. |
| Who decodes the results | The parent's next stop, at its gas | In the home's step, 16 MiB of values would block the shard, and nobody would pay for it. |
| A child's state | Starts from the top level | A copy of the parent's heap would allow closures, and multiply the parent's state by the number of items. |
| A restore | The parent forks again | Loading the ledger's ranges needs serials, which depend on the number of shards. |

## Read sets

A child starts with its parent's log, and returns its own if it has changed. At the join (`read_set/merge.rs`):

- Writes to a record that only the parent has read are summed, as differences from its digest. Digests are additive, so the children's own writes cause no conflict, in any order.
- A record that children have read themselves gets their common digest (B870). If they differ, it gets one that no version has, and the parent must read it again. Taking the last
  child's would accept a `put` of what an earlier child returned.
- Scans are renumbered in the order of the items.
- Beyond four times the limit of a read set, only the partitions are kept, as evicted.

The simulator's increments read on one side of a fork and write on the other. They lose updates within one seed if either direction is removed.

## Checks

`ForkModel` searches a tree of five programs with elections, repeated offers and a cancellation that two shards learn at different times. It refutes seven variants, two of them by
a deadlock: a parked parent that keeps its slot, and a new leader that does not look for joinable parents. The simulator and `meshvm chaos` compare random trees with an uninterrupted
run, also after a restore. `planted_bugs/children.py` has 11 bugs, each caught within 22 seeds.

## Measurements

Release build, data in memory, on 32 cores with a load average of 80 to 130, so the times are noisy.

| Case | Result |
|---|---|
| `meshvm bench large-invoice`, 5 nodes | 1.13 to 1.75 times the split version in five rounds, median 1.27 |
| The same with `meshvm run`, six rounds | 1.24 to 1.89, median 1.41. The home's node used 175 to 236 ms of CPU time, and the busiest node of the split version 109 to 115 ms. |
| `meshvm bench main` with 5,000 programs on 3 nodes, three alternating runs | 102 to 106 µs of CPU time per stop without this change, and 96 to 102 µs with it. The bytes per stop are the same. |
| One call with 100,000 items of one hop, 3 nodes | 13 s, and 71 MiB of anonymous memory on the largest node |
| 50,000 parents with 100 such children each, 3 nodes | 545 s, and at most 209 MiB of the budget of 512 MiB. The three replicas took 3.1 GB of disk in total. |

## Open

- One tree starts and ends all its children on one shard, so it cannot use more than that core for this work. A home with a single launch therefore gets the whole node's limit on running programs.
- The results of children stay on disk, and in backups, until the job is deleted, because traces need them.
- A backup checks its number of running roots against each home, but has no such count for children.

# Combined values

**Problem.** A sweep for totals and the top 100 sent every partition's result through the client: 416 bytes per partition of ten parcels, so 78 GB for 187 million
partitions, and the homes kept all of it. [The architecture](../../docs/architecture/combining.md) describes the mechanism of `run --combine`.

## Choices

Only the chosen designs were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where the code of `combine` is | A second module in the job's definition | A second entry point in the one module needs a flag in the VM. A retry with new source or parameters would then bring its own `combine`, and a hash cannot show that its globals are the same. |
| The encoding of that definition | A third variant in the tag of `max_attempts` | A new field changes the bytes of every stored definition, which shards compare and the catalog hashes. |
| A retry whose `combine` has other code | Refused | Ignoring the edit is as safe, but the user would believe that it applies. |
| When to fold | In the command that consumes the result | A later pass over the results needs a cursor in every backup, and keeps the values until it runs. |
| A call longer than a slice | On a worker, one per job and home | On the core's thread, 2 billion gas stall all shards of the node. Concurrent calls with validation outdate each other, so only one of each round would count. |
| After a failure | The home stops folding, and keeps later values | An endless `combine` would otherwise use the whole gas budget once per program. |
| The output after a failure | Every value that is left, then the error | The first value of a home is stored without a call. If it is the invalid one, only the home's value has it. |
| A restore | Stores the values side by side | Folding them needs the VM in a restore, which could then fail, and changes the last digits of floats. |
| Finding the unsuccessful results | The home scans and skips the folded ones | An index costs a key for each failure, and its own rules in restores and purges. |
| The trace of a folded program | Kept | It is what `job profile` and `program trace` read, and does not depend on the value. |

No message or rule of custody changed, so there is no new model.

## Costs

`meshvm bench sweep --nodes 3 --programs 20000`, one run of a development build on a loaded machine. The second sweep also collected the links of the first.

| | One result per partition | `--combine` |
|---|---|---|
| Output | 8,320,813 bytes | 2,586 bytes |
| CPU time of the client, with its launches | 0.24 s | 0.11 s |
| CPU time of the nodes | 2.0 s | 3.3 s |
| Log bytes per program, on all replicas | 1,016 | 1,546 |

A fold of ten parcels into the top 100 takes about 5,900 gas. Each one decodes, encodes and logs the home's whole value. Logging only the last value of an entry would
save most of the added log bytes, and [sweeps](sweeps.md) have added that.

`job results` received 9,510 bytes for a job of 1,000 programs, and 12,988 for one of 100,000, where the value of each home was 400 bytes longer.

## Checks

With calls of 10,000 gas, no simulator seed detected an inline fold beside one on a worker, because the worker ended before the next result arrived. The workload's long
calls now take over a million gas. A missing before-image of a value went undetected for 200 seeds, so a test takes a backup beside a job that is folding.

# Retries, parameters, the job list and profiles

In release 0.1.0 every job was listed as `open`, a retry was another job with 10 of 100 results, and a cutoff date had to be
written into the program. Options marked "not built" were rejected by reasoning.

| Problem | Option | Outcome |
|---|---|---|
| Inputs for a retry | Keep all | Not built. The main job would store 1.7 GB per replica for nothing. |
| | Log a failed program's input again | Not built. Cancelling a job would write all its inputs a second time. |
| | **Do not delete the launch's key** | Chosen. The first version also did so when it replayed a log of format version 1, so replicas differed by their last checkpoint. A marker that the launch writes now decides. |
| Resuming a retry | Select the failures again | Not built. Programs fail meanwhile, so the set would change. |
| | **A catalog record per retry, with recorded ids** | Chosen. Each id's input is read from the original job, where it failed first. |
| Parameters | A field of the definition and a VM builtin | Not built. The top level could not be run at compile time, so tables derived from them would be carried. |
| | **A constant that the compiler substitutes** | Chosen. With 20,000 lists as parameters, an image stays below 500 bytes. Each program pays the gas of parsing them. |
| Counts in the list | The run reports them | Not built. Detached and killed runs report nothing. |
| | **The first list caches them, and any heartbeat clears them** | Chosen. 2,000 jobs on 3 nodes: 1.7 s, then 21 to 37 ms. After their deletion 4 to 19 ms, as before their creation (development build, loaded machine). |
| Profiles | Counters per job and partition on each node | Not built. They cost every stop, and a failover loses them. |
| | **Sum the stored traces on request** | Chosen. Only a stop that runs on a worker adds bytes, for its measured time. Other stops test one `Option`; that was not timed. |

A retry with over 1 MiB of ids can be killed while it records them. It then selects its programs again, including those that
have failed since (`3a2b603`, `retry_without_recorded_ids_is_resumed_with_later_failures`).

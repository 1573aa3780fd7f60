# Late copies of requests

Clients repeat a request that has no answer, so its first copy can arrive at any later time, also after its client has failed. B27, B39
to B41, B48 and B235 were each one request without a fence. This is every request that changes state, with what makes a late copy
harmless. The only copy of a failed command's request may still take effect, unless the table says otherwise: that command's outcome was
unknown.

| Request | Why a late copy is harmless |
|---|---|
| `CreateJob` | The record of a job stays for ever, also after its deletion. |
| `UpdateJob`: `Advance`, `AdvanceHistory`, `AcceptCalls` | They only raise a state. |
| `Heartbeat`, `LaunchHeartbeat` | They clear cached counts, and delay an expiry. One heartbeat does not count as a live client. |
| `AdvanceRun`, `RevokeDelivery` | They name the owner. A `Delivered` that follows its revocation makes the repeat a refusal, not a second execution. |
| `Finished`, `CacheCounts`, `Expire` | They name the job's version or heartbeat count, and `Expire` also the retention's version. |
| `SetRetention` | It applies only to its predecessor's version. |
| `Submission`: `Open` | A submission is named by its ids. A claim must have checked the latest claimed job and the previous owner. A retry's claim names the number of earlier retries. It can discard the unrecorded selection of a later retry, which then fails before its first launch. |
| `RecordIds`, `Close` | The first complete list counts, and a submission closes once. |
| `Launch`, `Call` | A home keeps the hash of each input until the job is closed, and then refuses the job for ever. |
| `CancelJob`, `SealJob`, `CloseJob`, `PurgeJob` | They only raise a state of one job number. A retry has its own number. |
| `OpenImport` | Nobody learns the id that it opens. |
| `Import`, `Merge`, `ConfirmBatch` | A batch index applies once, and only in an open import. The only copy of a batch is refused if its records have changed since its client's last response. |
| `CloseImport` | No id is opened twice. |
| `Cut` | A cut does not open at or behind the shard's clock. One that was never started ends with its timeout. |
| `Restore` | Restores are numbered, and phases only rise. Loads need the phase `Loading`, and each phase closes all imports. |
| `History`: `Undo` | The history marks each reverted record, and shows every later write. |
| `ChangeMembership` | It names the version of its client's map. |
| `Tokens` | Both name a hash, and the table keeps the last 100 revoked ones. |
| `Recover` | It names its incarnation, and steps only rise. |
| `ReportLostResults`, `Initialize`, `OverrideShard`, `AcceptDisks` | They name the boot id of the process that they were meant for. |
| `Checkpoint`, `CompactStore` | They change no content. |

Requests with job numbers also name their catalog, and the others their founding, so none acts on a cluster that has replaced theirs.

## Check

`meshvm-sim --late-requests` adds clients that change the retention and the tokens, claim unnamed jobs and restore records. It sends
copies of random earlier requests during the faults, and of all requests, in a random order, after the workload. The usual checks follow.
Four planted bugs remove one fence each. The simulated clients send no `Call`, `SealJob`, retry claim or load of jobs, and this mode has
no recovery.

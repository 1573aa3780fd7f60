# B44: after a restore, a surviving client runs another job's program

**Found by** the independent test of the operator's tools.

**Symptom.** A service's call of `credit.py` ran the operator's `close.py`, and reported `completed`.

**Cause.** A cluster that is founded again has the same id, and assigns the job numbers after the backup again. Clients keep
numbers, and shards trusted them.

**Fix.** The catalog has a random id, which no backup contains. A client reads it before its first request about jobs, and sends
it with each. A data shard stores the id once a client has confirmed it at the metadata shard after that leader's process started;
the boot id proves the order. A client with another id gets `CatalogReplaced`. Python and the HTTP API use the new catalog for the
next operation. An id that only `restore` sets was rejected: a service would still launch into the empty cluster before the
restore. So was a check on each new connection, which would put the metadata shard on the path of every failover.

**Test.** `client_of_a_replaced_cluster_does_not_reach_the_job_that_has_its_job_number` in
`crates/meshvm/tests/export/restore.rs`.

**Cost.** One more request per client. Once in its life, each data shard refuses a request until the metadata shard has answered.

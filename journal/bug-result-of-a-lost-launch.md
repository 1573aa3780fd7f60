# B33: After a rollback, a new program gets another program's result

Found by the independent test of the known limits. Two disks of a home returned to before a launch, while that program's first stop ran on other
nodes. The home gave its serial to a later launch, which got its result.

**Cause.** The audit compared only ledgers. The running stop was in no ledger yet.

**Fix.** A leader also reports the offers that it has admitted, and the acknowledgements that it has not logged. Both follow a commit at their
sender. A request of the audit also carries the epoch of each audited shard, so offers that arrive after the answer are fenced.

That fence misses one case: the lost history had an election, the shard reuses that epoch, and an offer is delayed past the audit. Its result
[stalls the home](bug-exit-on-a-lost-launch.md), unless a launch of the same job has taken the serial by then. Closing that needs the program id in
every logged transfer. It belongs to the [rollbacks without evidence](bug-restored-directories.md).

**Tests.** `running_stop_proves_that_its_home_has_lost_the_launch`, `offer_of_a_lost_history_is_fenced_once_the_audit_has_been_answered`.

**Cost.** A leader passes over its inbox and outbox for each request of an audit.

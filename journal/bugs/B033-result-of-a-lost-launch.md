# B33: After a rollback, a new program gets another program's result

Found by the independent test of the known limits. Two disks of a home returned to before a launch, while that program's first stop ran on other
nodes. The home gave its serial to a later launch, which got its result.

**Cause.** The audit compared only ledgers. The running stop was in no ledger yet.

**Fix.** A leader also reports the offers that it has admitted, and the acknowledgements that it has not logged. Both follow a commit at their
sender. A request of the audit also carries the epoch of each audited shard, so offers that arrive after the answer are fenced.

That fence missed one case: the lost history had an election, so its delayed offers had the audit's epoch or a later one. A replica that raises a mark
now skips to the epoch that equals the Unix time of its start. Raising an epoch is always safe, so no promise depends on that clock. If it is set back together with
the disks, the case belongs to the [rollbacks without evidence](B036-restored-directories.md). The program id in every logged transfer would have
exposed only the result, after the offer had taken a later transfer's sequence number.

**Tests.** `running_stop_proves_that_its_home_has_lost_the_launch`, `offer_of_a_lost_history_is_fenced_once_the_audit_has_been_answered`,
`offer_of_a_lost_history_is_fenced_although_that_history_had_an_election`.

**Cost.** A leader passes over its inbox and outbox for each request of an audit. After overlapping restarts, a shard's epochs have ten digits, and take
four more bytes in each message and entry.

# B235: a late batch of a killed import overwrites a later write

**Found by** the independent test with stalled connections.

**Symptom.** An import got SIGKILL or SIGHUP while a batch was in a stalled connection or waited for a lock. A later import or program
wrote one of its keys and succeeded. Then the batch replaced that value.

**Cause.** Only the client closed its import, and a shard applied any batch of an open one.

**Fix.** Each response tells the client an applied index, after a later entry is committed, and each batch carries the last one. The
leader remembers the key hashes of its last 8,192 record writes. It refuses a batch if another writer has written one of its keys
after that index, or if it cannot tell. A live client repeats the batch. The other writers of those keys wait for that for up to 3 s,
and the batch keeps its claims, so it does not starve. `LateBatchModel` checks the rule.

Closing an import with its connection misses a batch that a proxy or gateway holds. Closing earlier imports when one opens ends
concurrent feeds, and misses programs. Catching SIGHUP does nothing for SIGKILL.

**Test.** `batch_of_a_killed_import_does_not_overwrite_a_later_import` in `crates/meshvm/tests/records/imports.rs`, and
`lockstep_tests/late_batches.rs` in `meshvm-sim`. With a stalling proxy on real nodes, the old value won before the fix, and the new
one after it. A later leader, and one after a recovery, cannot tell, and so refuse
(`late_batch_is_refused_by_another_leader_and_after_a_recovery`).

**Cost.** A batch is sent twice after a write to one of its keys, after an election, or after 8,192 writes to its shard since the
last response. A killed import can delay the writers of its last batches' keys by 3 s. A leader that has had an import hashes each
written key, and keeps up to 192 KiB per shard. Wire format 3 has one more field and two more responses.

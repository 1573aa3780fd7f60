# B34: After a rollback, an open result stream repeats and omits results

Found by the independent test of the known limits. Two disks went back while `job results` and `run` were open, and the programs finished again in
another order. The first wrote three ids twice and exited with 0. The second waited for ever.

**Cause.** A cursor was a bare index.

**Fix.** Once a node has seen a mark, its pages name its process. When that name changes, the client asks for the job's counts, reads the results
before its cursor again, and compares their hash. It fails if a result or an acknowledged launch is gone (`rollback_check.rs` in `meshvm-client`).
If a result is gone and the client is an admin, as all are without credentials, it also tells the leader, and the shard stalls until `cluster recover`.

| Option | Why not |
|---|---|
| Compare only the last result | Another order can end with the same one. |
| Check after every failover | Without a mark, nothing can be lost. |
| Stall the shard for a missing launch | That count is derived from the client's inputs, so an error in it would abandon all programs. |
| Stall the shard on any client's word | Any token that may read results could then stop a shard until `cluster recover`. |

The last two rows left a lost launch, and a result that another role had read, without a stall. So each acknowledgement of a launch and each page now has a receipt:
the shard's last applied entry, authenticated with a key that follows the cluster's token. A client returns its receipts when the epoch changes. The shard stalls only if one is
authentic, and lies between two consecutive entries of its log (`state/receipts.rs`). No error of a client and no other token can cause that. A rotation of the cluster's token
or 64 elections void a receipt, so the admin's report stays.

**Tests.** `open_result_stream_fails_if_its_shard_has_lost_a_result`, `open_job_results_fails_if_its_shard_has_lost_a_result`, `shard_stalls_if_it_has_lost_an_acknowledged_launch`,
`shard_stalls_if_it_has_lost_a_result_that_a_writer_has_read`, `two_open_clients_repeat_no_result_after_a_rollback` and `only_the_authentic_receipt_of_a_lost_launch_stalls_its_shard`.
The planted bugs are `forged-receipt-stalls-a-shard` and `ledger-forgets-epoch-changes`.

The first reproducer timed out in 4 of 5 runs after the fix. It took one successful `cluster wait` as proof that the shard serves, and then waited for more results.
In 3 of 3 traced runs both clients had failed by then, and their report had stalled the shard, as it should.

**Cost.** The client hashes each result. In a cluster that has ever had overlapping restarts, a change of a home's leader makes open streams read that
home's results again. A receipt adds about 25 bytes and one hash to a response, and the ledger has up to 64 pairs of ids.

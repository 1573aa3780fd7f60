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

**Test.** `open_result_stream_fails_if_its_shard_has_lost_a_result`. The last two rows stay open, with the expected failures
`shard_stalls_if_it_has_lost_an_acknowledged_launch` and `shard_stalls_if_it_has_lost_a_result_that_a_writer_has_read`.

**Cost.** The client hashes each result. In a cluster that has ever had overlapping restarts, a change of a home's leader makes open streams read that
home's results again.

# B63: lookups of absent keys before a large record deposed every leader

- **Found by:** the independent test of execution.
- **Symptom:** A completed atomic program's 100,000 writes never became readable, with dozens of elections.
- **Cause:** To prove a key absent, the store verified the checksum of the whole next value. The history looks up every written key
  on the core's thread.
- **Fix:** The key of a large entry is verified by the hash in its successor instead. A scan that ends at a large value does not
  verify it again within 100 ms. A long stop or a large commit first loads its old values in the background
  (`leader/tail/write_prefetch.rs`). The commit itself is still one step, linear in its limited size.
- **Test:** `lookup_of_an_absent_key_does_not_read_the_next_value`, `many_writes_wait_for_their_old_values_without_blocking`.
- **Cost:** Up to three more tree lookups beside a value above 4 KiB, and one more pass over the keys of a large commit.

## Remainder: the step that proposes a large commit

Keepalives cover a step of 2 s. On three release nodes with 4,000,000 records in the partition, no commit cost a leadership:

| Commit | Slowest read meanwhile |
|---|---|
| Atomic, 80,000 adds | 0.6 s |
| 12 atomic at once, 118,000 puts each | 1.0 s |
| Plain, 410,000 scattered puts | 1.5 s |
| 12 plain at once, 420,000 puts each to a new partition | 3.8 s |

With two busy loops on the one core of each node, the third never committed: 30 elections in 60 s. The prefetch took 61% of that step,
the history's lookups 25%, and the rest 14%. So the prefetch now checks 8,192 keys per step, and includes a plain stop's adds
(`large_commit_prefetches_in_several_steps`). Debug nodes then committed it in that setting without an election.

The proposal is still one step (`large_commit_reads_its_old_values_in_several_steps` is expected to fail). Reading the old values in
earlier steps was not built: it would hold them all in memory, and encoding and applying the entry would stay linear. Only an
entry in several parts bounds the step, and that changes the protocol.

**Failed attempt.** To see the most that earlier reads could gain, a build made only 8,192 of the history's lookups. For 400,000 puts among
1,000,000 records on three debug nodes, the slowest read took 0.46 to 0.90 s, against 0.64 to 1.25 s (six runs each). The rest of the
step stays linear, so the limit would only move.

# B478: Two disks go back silently, although running nodes have evidence

- **Symptom:** On six nodes with one down, two disks returned to snapshots from before an import. The cluster was healthy with 524 of 600 confirmed records, in 3 of 3 runs.
- **Cause:** A rejoin judged a disk in each shard separately. The three nodes that ran throughout shared only other shards with those disks.
- **Fix:** [Watermarks](../decisions/watermarks.md): a disk that lacks a log position that any peer has seen is old in all its shards.
- **Tests:** `watermarks_from_other_shards_expose_two_old_disks`, `peers_in_other_shards_expose_two_disks_that_went_back`.

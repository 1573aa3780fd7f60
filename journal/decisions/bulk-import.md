# Imports on the nodes

## Problem

An import passed every record through one client and through the log, at 17 to 22 s of node CPU time per million records. For 3 billion records on 400 one-core machines that is about 96 minutes of the client,
and the target is 3 minutes, or 24 s per million. Figures below are per node with 7.5 million records and three replicas, and are computed unless they say otherwise.

## How the files reach the replicas

| Option | Cost | Decision |
|---|---|---|
| Records through the log | Each replica sorts and compresses them, and merges rewrite each up to 10 times. | Kept for locks, open cuts and `--merge`, which need the old values |
| The leader copies the files to its followers, and one entry names them | A follower must hold back its log until it has synced the files, keep them while its log has the entry, find them at a start, and fetch them after the leader has merged them. Salvage and snapshots need the same. A review of this design found three ways to lose the files. | Rejected |
| Each entry carries one file of 4 MiB | 0.63 GB more log, which is 5 s of a disk with 125 MiB/s. Files have 4 instead of 16 MiB. A shard's import is not one instant, but neither is one through the log. | Chosen |

A file must be above earlier writes in the memtables. Flushing those first would make the apply wait for a checkpoint, and files between memtables would change every read. So the file goes below them, and the keys that both have are
written again. `InstallationModel` refutes each of five ways to omit a part of that, or of the count that makes a repeat harmless.

The leader could also stop its shard from the proposal of a file to its commit, about 100 ms for each of 13 files. Instead its tail reads the file, which took 20 lines.

**A wrong first version.** A file that overlaps no run joins the base. A merge of deltas that had begun earlier could then write a range tombstone across the file's keys. Such a file now abandons the merge.

## The shuffle

| Option | Loss of one node | Flow control |
|---|---|---|
| Tasks push sorted runs to the leaders, which stage them | All input is parsed again, for the lost shards. Every failover does that. | Each receiver must bound 400 senders. |
| Tasks keep their rows, and one task per shard pulls them (chosen) | 1/400 of the input | None is needed. |

Only the second phase sorts, so a parser's buffer can be small: 32 MiB for 1,600 shards gives blocks of about 20 KB, in one file per split. With four splits per node, a node sends and answers 6,400 requests of about 40 KB.
One split per node would take a quarter of those, but the phase would last as long as the slowest machine needs for a full share. For the same reason the tasks of the second phase run on any node, and not on their shard's leader.

## Dividing CSV

The parity of quotes does not show whether an offset is inside a cell, because a quote within an unquoted cell is text. A sequential pass for the boundaries would take as long as the whole import on one node.
So tasks guess that their first line starts a row, and the coordinator verifies that against the previous split. Each round of repeats corrects at least the first wrong split of every chain.

Types are inferred per file, as through the client, and not once for all files: the same files must give the same records either way.

## The check of `bench full-size`

Exporting only the touched partitions would still pass up to 380 million records through the client. So the nodes compute the digest of all stored and of all generated records, and the client computes the difference that the jobs must have made.

## Results

`bench full-size --nodes 4 --records-per-node 1000000`, in a development build on a loaded machine, with three replicas: the import takes 7.7 s of node CPU
per million records (17 to 22 s through the client), and the digest 4.5 s. The nodes write 329 MB of log and 317 MB of files, and merge nothing.
With 1.9 million records per shard, as at full size, it takes 7.2 s, and a node has at most 111 MB of anonymous memory. With 1,600 shards on 8 nodes, each node sends the 6,400 requests
of the full size, and needs 17 s in all. Wall times there say little: tasks have a low priority, and waited 44 s for 1.8 s of CPU time.

The simulator caught an import without a decision only at seed 289, because a random cancellation rarely falls into the installation. It now also cancels at that step, and catches that at seed 28.

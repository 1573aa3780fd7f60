# Limits on what clients take from a node

Only the chosen options were built. The numbers in the first column are from the reports of the faults.

| Problem | Rejected | Chosen | Result |
|---|---|---|---|
| 742 idle connections locked a peer out. 130 runs deadlocked on 128 descriptors. | Refusing above a share: each run holds some nodes and waits for others. Evicting idle connections only: a run always has a poll open. | Shares for handshakes, clients and HTTP. The oldest connection drains and closes. | 130 runs finish with 100 descriptors per node. |
| 100 stalled downloads took 4,100 MiB. | A few permits: slow downloads would block small ones. A write timeout for all: it breaks a pager. | 4 downloads read 8 pages ahead, and others 1. Only 64 may stall for over 10 s. | 237 MiB of anonymous memory, for 40 MB of results on 3 nodes (one run). |
| 100 stalled downloads of a job's 500,000 changes took 2,288 MiB, and 20 took 561 MiB. | Limiting an undo too: its read-ahead is the number of shards that revert at a time. | Changes and the dry run of an undo are downloads, and reserve a page before they read it. | 292 and 143 MiB (one run). A lone reader takes 0.9 s, as before. |
| Four slow launches blocked all others. | Reserving the declared length: four slow senders of 32 MiB would still block. | A body is charged as it arrives. Two overflow permits prevent a deadlock. | 18 slow requests block nothing. |
| 27,000 finished jobs took 700 MiB. | Smaller ledger entries: still unbounded, and in every checkpoint. | A job without unfinished programs moves to the table. | The gauge `resident_jobs` returns to 0. |

Downloads are limited by count, and only after 10 s, so their bytes can still exceed the default budget. In one run each, 300 stalled
downloads of 2 KB results took 659 MiB, and 1,000 took 1,768 MiB before they were aborted. With results of 2 MB, 100 took 1,313 MiB,
and the 64 that remained 1,022 MiB.

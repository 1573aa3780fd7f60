# Limits on what clients take from a node

Only the chosen options were built. The numbers in the first column are from the reports of the faults.

| Problem | Rejected | Chosen | Result |
|---|---|---|---|
| 742 idle connections locked a peer out. 130 runs deadlocked on 128 descriptors. | Refusing above a share: each run holds some nodes and waits for others. Evicting idle connections only: a run always has a poll open. | Shares for handshakes, clients and HTTP. The oldest connection drains and closes. | 130 runs finish with 100 descriptors per node. |
| 100 stalled downloads took 4,100 MiB. | A few permits: slow downloads would block small ones. A write timeout for all: it breaks a pager. | 4 downloads read 8 pages ahead, and others 1. Only 64 may stall for over 10 s. | 237 MiB of anonymous memory, for 40 MB of results on 3 nodes (one run). |
| Four slow launches blocked all others. | Reserving the declared length: four slow senders of 32 MiB would still block. | A body is charged as it arrives. Two overflow permits prevent a deadlock. | 18 slow requests block nothing. |
| 27,000 finished jobs took 700 MiB. | Smaller ledger entries: still unbounded, and in every checkpoint. | A job without unfinished programs moves to the table. | The gauge `resident_jobs` returns to 0. |

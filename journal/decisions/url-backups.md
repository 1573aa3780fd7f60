# Backups at a URL

**Problem.** Every record of a backup passed through one client as JSON. For 3 billion records that was extrapolated to 65 minutes for each backup, and 3 CPU-hours of the client
for a restore. The targets for 7.5 million records per one-core node are 30 s, 10 s for the next backup after a job, and 1 minute.

The options below were compared by reasoning; only the chosen ones were built.

## Names, and a prune beside a backup

A review of the plan found this schedule: a backup skips a file that exists, a concurrent prune deletes it, and the new restore point is broken.

| Option | Verdict |
|---|---|
| One directory of files named by their hash, and the cluster runs only one backup or prune per URL | Object storage cannot refuse a late request. A paused node's deletion can arrive after a later backup has written that name again. |
| Lock files at the URL | The cluster that leaves a stale lock is the one that was lost, just when its backups matter. They do not stop a late deletion either. |
| **That exclusion, and a backup shares files only with the latest restore point. New files go under its own id.** | A prune keeps the latest restore point, so a name that it has found unused is never used again. A file of a failed backup is uploaded again. |

A file with the right name and size may still have changed, and every later restore point would inherit that. Reading all files back would make each backup a full download. So
the manifest has each object's version, and the next backup uploads a file again, under its old name, if that differs.

That missed damage which changes no version (B901), and a backup that shares such a file cannot be restored. So a backup now also reads the files that it shares, although that is a full download.

## Several clusters

| Option | Verdict |
|---|---|
| A lock file for each backup and prune | A lost cluster leaves it, and only a clock or an operator could remove it before the next backup. |
| A URL belongs to one cluster id | The cluster that replaces a lost one must go on writing there, and ids need not differ. |
| A backup lists its files before it writes its manifest | It did that already. The deletion can follow the listing. |
| A backup that finds a rival deletes its own manifest | A prune may have kept just that one. Two rivals can also both withdraw. |
| **A backup succeeds only if its restore point alone has the highest number after the write** | A prune selects a file of a restore point only if it keeps another with at least that number, and some such one stays for ever. It needs no new file. |
| **A restore writes a pin** | A stale pin costs only storage. It is a copy of the manifest, because a prune can delete that before it sees the pin. A failure to write it is ignored: a full or read-only volume must not refuse a restore. |

## Records

| Option | Verdict |
|---|---|
| Write the cut's records as new files | Nothing would be shared between backups. |
| **Upload a replica's files, and the before-images as one more run** | Replicas have different files, so the next backup prefers the same node. |

The exact record count needs a scan unless the shard has only a base. That scan is nearly all the CPU time of the second backup below. It was kept, because a restore compares its
count with it before any shard leaves the loading phase.

A restore always merges and rewrites, also for the same shard count: a delta's tombstones cannot be installed, and one path serves all counts. It downloads every file twice, first only to verify it.
Otherwise a damaged file would leave an incomplete restore, or half-overwritten records.

## Measurements

One run of a development build (`opt-level` 1, debug assertions) with 3 million records, three nodes and 12 shards, to a local directory. The machine's 32 cores had a load above 100,
so the wall times say little. The CPU times are those of all nodes, replicas included.

| Step | Node CPU | Wall | Uploaded |
|---|---|---|---|
| First backup, after an import | 0.3 s | 1.0 s | 43.6 MB |
| Next backup, after 50 programs of 22 stops | 2.3 s | 5.2 s | 44 kB |
| Restore into 12 shards | 5.5 s | 19.5 s | |
| Restore into 7 shards | 5.7 s | 19.3 s | |

Scaled to 7.5 million records that is 0.8, 5.8 and 14 CPU-seconds per node. No run had that size, one-core machines or object storage.

## What is not incremental

Results and history are still read through each shard's leader in every backup, and a file of jobs is shared only if all its bytes are equal. So the time of a backup grows with the retained jobs.
`restore --overwrite` onto a cluster with jobs compares those on one node.

## Counting the records

The manifest has the exact record count, which a restore compares with what it has installed. A shard with any delta or before-image was scanned for it. With 7.5 million records per node, that was nearly all of the 5.1 s of CPU time
of a backup that uploaded 1.1 MB, and the target for that backup is 10 s on slower machines.

The count now starts from the base's footers, and each entry of the deltas and each image corrects it, so only the blocks that have changed are decoded. [The full-size benchmark](full-size-benchmark.md#results-on-three-nodes) has the times.
A count that each write maintains would need a read for every write, and omitting the count would drop the restore's check.

# Persisted operations

## Problem

Imports, exports, backups and restores were workflows of one client. That bounds them by one machine (about an hour for 3 billion records), and
such workflows had 133 of the first 445 recorded bugs. The nodes must do this work, and it must end correctly when the client, a worker or the metadata leader fails,
on 400 nodes with 1,600 shards and up to 100,000 tasks.

## Options

Only the chosen options were built. The numbers of the others are computed.

| Question | Option | Assessment |
|---|---|---|
| Where a kind's logic runs | A state machine per kind in the metadata shard | Listing files, opening a cut and merging schemas need I/O or CPU time, which the core has not. Each would be a task with its own states. |
| | **An async function that is replayed over stored step outputs** | The core stores only bytes under (operation, step, index), and a kind is one file. |
| Who assigns tasks | Workers poll the metadata leader | 400 long polls even when idle, with the client's probes of the other replicas, and at least 100,000 requests for as many tasks. |
| | **The coordinator pushes them, and stores outputs in batches** | Measured with a mock of 400 nodes, two of which fail, 100,000 tasks of 50 ms and one change of the coordinator: 47 requests to the metadata shard for the step, and 5.6% of the tasks ran twice. Leases add 4 requests per second, and 0.5 per worker. |
| How a task gets the cut | Pages of records from the leader's core | All decoding would be on the core's thread. |
| | Pinned files and a copy of all before-images | Memory grows with the writes since the cut. |
| | **Pinned files, and pages of before-images that are read later** | An image is committed before the write that it undoes, so a later page is complete for its keys. Any replica can pin. |
| Uploads | One multipart upload per shard | A killed node leaves parts that no listing shows, and that the library cannot find again. |
| | **Objects of about 16 MiB, one request each** | Nothing invisible remains in a bucket. `file://` still leaves `NAME#1`, which the library's listing hides and which would break pyarrow, so the coordinator deletes those. |
| Late writers | A name per attempt | A late file would repeat records for a reader that ignores the manifest. |
| | **The same bytes under the same name, and a lease** | A late write of the same cut is harmless. One after a cancellation deletes itself. |

A review of the first design had found two faults, which these rules avoid. Files that are pinned when a shard reaches the cut can have half of an atomic program, so
the index to pin is read after the decisions are delivered. And a cut that closes once the files are pinned cannot survive the pinning node, so it stays open until all outputs are stored.

## The library's defaults

These are from the source of `object_store` 0.14.3.

| Default | What the node does |
|---|---|
| Without credentials, all three builders ask an instance metadata service. | It refuses to open the bucket, unless `MESHVM_INSTANCE_CREDENTIALS` is set. |
| `LocalFileSystem` follows symbolic links anywhere, and does not sync. | It resolves each path before the access, and turns on `with_fsync`. |
| A request is repeated at most 10 times. Against a restarting server, those took about 3 s. | It repeats for 30 s. |
| The text of a timeout is "error sending request". The test with a stopped server found that. | It appends the innermost cause. |
| The features `aws`, `gcp` and `azure` build aws-lc. | It uses the `-base` features with ring, which the transport has already. |

## Measurements

2.4 million parcels with 7 fields, 3 nodes, 12 shards, a `file://` directory, two runs each. The build was the development profile (`opt-level = 1`), on a machine
with a load of 100, so only CPU times are given. DuckDB found the same count and sum in each export as in the input.

| Export | Nodes' CPU time per record | Computed for 7.5 million | Bytes per record | Client's CPU time |
|---|---|---|---|---|
| Parquet, inferred schema | 5.0 and 4.5 µs | 38 s | 34 | 0.04 s |
| Parquet, declared schema | 4.7 and 4.4 µs | 36 s | 34 | 0.03 s |
| JSON Lines | 2.3 and 2.3 µs | 17 s | 225 | 0.03 s |

The guess that a declared schema saves much was wrong: checking each value and computing its shape cost about as much as the inference pass. The largest anonymous memory
of a node went from 34 to 168 MiB over the six exports. Not measured: a release build, a real cluster, and the latency of jobs beside an export.

## What failed

At first a damaged record file counted as a storage error. The task was repeated on the same leader, whose core had not read that block, and the export failed with two intact
replicas. The worker now reports the damage to its core, which rebuilds the node.

The simulator's first workload missed two planted bugs. It now closes cuts while an export writes, which finds kept files of a lost cut. It still misses a
cleanup that does not wait for running tasks, although it now cancels at the first file: the tasks of its small shards probably end before the coordinator notices.
`test_cancellation_waits_for_uploads_and_leaves_no_object` holds uploads in a relay to test that rule.

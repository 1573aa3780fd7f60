# Large imports through a client

## Problem

An import through a client took 17 to 22 s of node CPU time per million records on three nodes, and the target is 8 s. All figures below are CPU seconds per million parcels, for one JSON Lines file with 6 million, three nodes and three replicas.
They include the merges that the import leaves. The builds had no link-time optimization, and the machine's load average was 100 to 280, so wall times say nothing.

A profile gave 5.6 s to the core threads and 10.2 s to the store threads. Those sort and write each record with LZ4, and then compress it with zstd 1.6 times on each replica. That factor grows with the import.

## Options

| Option | Node CPU time | Decision |
|---|---|---|
| A cheaper logged path, with all merges postponed to the end | About 12 s, estimated from the profile: one merge into the base on three replicas alone takes 5.7 s | Misses the target |
| The client sorts, but sends batches, and a checkpoint that overlaps nothing joins the base | About 8 to 9 s, estimated: each replica still compresses | It needs the same sort, for a fifth of the gain |
| The client sends each 256 MiB that it holds in memory as files | Each such run overlaps the earlier ones, so merges rewrite a record up to five times. With 1,600 shards a run has 800 records for each. | Rejected without a build |
| The client sorts in temporary files, and sends record files | 1.8 to 1.9 s | Chosen |

| Runs at the same time | Nodes, batches | Nodes, files | Client, batches | Client, files |
|---|---|---|---|---|
| First pair | 14.0 | 1.82 | 4.7 | 6.6 |
| Second pair | 15.1 | 1.94 | 5.1 | 7.5 |
| One after the other | 16.1 | 1.95 | 5.1 | 7.7 |

The same file once more, onto its own records, takes 7.5 s, of which the merge into the base has 5.7 s. A second run of one import pays that too. A node's peak memory fell from 280 to 165 MiB.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| Which protocol | A file replaces numbered batches of the import, so closing, fencing tokens and receipts apply unchanged. | An installation, which needs the admin role, has no sign of life, and leaves a count on the shard for ever. |
| A file that meets a lock, or that a dead client may have sent | The leader declines it, and the client sends its batches. | Making files wait, which would repeat the claims and protections of batches for 40,000 keys. |
| A late copy of a declined file | The file takes the numbers of all its batches, so only one of the two has an effect. | One number per file: the later batches would write their rows a second time. |
| Trust | The leader decodes the file and checks every record and the footer. That is most of the 1.9 s. | Files only for admins, since imports usually have a writer's token. |
| The size of a file | 8 MiB of records, or about 1.1 MB. By the profile its check occupies the core's thread for about 45 ms. | The 4 MiB files of an installation, with four times that. |
| A signal | A run that is being read is dropped, and one that is being stored is completed, so the stored rows stay a prefix. | Storing all rows that were read, which can take a minute after Ctrl-C. |

## Limits

- Pipes, Python iterables, HTTP bodies, `--merge` and the restore of a local backup still send batches.
- The time of small jobs beside such an import is not measured on a quiet machine. A batch occupies the core's thread for about 2 ms.
- No import of more than one run of the default size was timed.

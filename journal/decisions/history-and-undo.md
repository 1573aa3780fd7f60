# History and undo

A faulty job overwrote 5,000 amounts, and nothing could say which records or what they had held. The history had to be on by
default, survive backups into another shard count, and cost the main job at most 5%. An undo had to notice every later write, even
one of an equal value, or by a job that has since been deleted.

## Options

| Question | Option | Verdict |
|---|---|---|
| What to store | Only reverse deltas, chained from the current record | Not built. Every import would have to read and keep old values, and no job could be purged before all older ones. |
| | The new value and a reverse delta | Chosen. The copy is in the same LZ4 block as the write, so the log pays little for it. |
| Where a replica keeps it | A pointer into the log, until the next checkpoint | Chosen at first, and [replaced](#one-compressed-block-per-entry). The checkpoint must read and unpack those blocks again. |
| | A copy in the memtable (one line in `apply_command`) | Measured below: twice the checkpoints, and no less CPU. |
| How to detect later writes | Compare values | Not built. It misses equal values, and cannot tell an `add` from a `put`. |
| | A version in every record | Not built. It changes the stored format of all records, and imports would have to read. |
| | One ordered history per shard, with only the keys of other writers | Chosen. An undo reads all that the shard has written since its job began. |
| Where an undo plans | In the client | Not built. Its memory would grow with the job, and the shard must check again anyway. |
| | In the table, derived from the history | Chosen. The undo's own history is its progress mark, so backups need no undo state. |

## Cost

`meshvm bench main --programs 15000 --seed 7`, 338,808 stops, release builds without LTO, run alternately. The machine had 32 cores and a
load average of 60 to 140 from other work, so wall times say nothing, and CPU times are noisy. "Off" has the three hooks disabled.

| Nodes | Build | Node CPU per stop, µs | Log entry bytes per stop | Checkpoints | MiB checkpointed |
|---|---|---|---|---|---|
| 3 | off | 84.4, 84.8, 85.1, 85.5, 90.4, 96.1 | 1,391 | 2 to 3 | 85 to 129 |
| 3 | pointer | 89.3, 89.4, 88.5, 89.5, 103.2, 102.4 | 1,417 | 3 | 286 to 304 |
| 3 | copy, beside the last three pairs | 93.0, 104.4, 102.9 | 1,417 | 6 | 323 to 326 |
| 16 | off | 115.7, 119.4, 113.0 | 1,391 to 1,398 | 0 | 0 |
| 16 | pointer | 117.7, 106.5, 120.3 | 1,415 to 1,422 | 0 | 0 |

The log grows by about 27 bytes per stop, or 1.9%. With checkpoints, the pairs differ by 4.0, 4.7, 5.4, 5.8, 6.6 and 14%, so the 5% are
narrowly missed. In a profile, half of the difference was in the checkpoint's thread, which stores about 175 bytes per stop and replica,
uncompressed. Without checkpoints, the pairs differ by 1.7, -11 and 6.5%, which is noise.

The leader looks up each written key once more, in its copy of the partition if it has one. A blind `put` or `delete` now reads its record.

## One compressed block per entry

A block at first held one job. The 20 interleaved jobs of `sustained` gave nearly every stop a block of its own, which each checkpoint read
back from the log and each deletion rewrote. A block now holds all jobs of its entry. The leader compresses it, and replicas copy it to their memtables.

| `sustained --nodes 4 --programs 8000 --duration 20`, one run each | Stops per second | CPU per stop, µs | The store thread's share of the samples |
|---|---|---|---|
| `4107210`, without history | 76,900 | 90.1 | 7% |
| A block per job | 63,700 | 109.7 | 19% |
| A block per entry | 74,800 | 87.5 | 11% |

On an idle machine with 32 nodes, `sustained --duration 16` gave 197,000 and 143,000 stops per second at 118 and 122 µs, alternating with
132,000, 190,000 and 255,000 at 127, 108 and 105 µs for `4107210`. A third run was cut off by a time limit. So parity is not shown there.

Node CPU per stop of `main --nodes 3 --programs 15000`, in µs, on a shared machine:

| History | One after another | Off and on at the same time | Log entry bytes per stop | MiB checkpointed |
|---|---|---|---|---|
| Off | 69.3, 61.3, 80.4, 57.0, 54.0, 67.1 | 59.7, 65.5, 71.1, 71.1, 65.1, 61.1 | 1,388 | 128 to 131 |
| zstd | 63.3, 59.8, 68.9, 57.6, 61.7, 60.6 | 61.1, 70.8, 73.8, 76.8, 76.4, 63.0 | 1,442 | 135 to 137 |
| LZ4 | 63.5, 63.5, 58.0, 60.1, 58.0, 65.0 | | 1,470 | 140 to 142 |

Checkpoints now store 7 MiB of history instead of 170. The first series is within its noise. The simultaneous pairs differ by 2 to 17%,
with a median of 6%, so zstd missed the limit of 5%.

A block has only a few KB, and zstd took most of the history's CPU time. So the final build uses LZ4. Ten alternating runs of `8b2f659` on an
idle 32-vCPU VM, as median and range:

| `meshvm bench` | Figure | Off | **LZ4** |
|---|---|---|---|
| `main` | Wall time, s | 4.20 (3.88 to 5.01) | 4.21 (4.08 to 4.40) |
| | CPU per stop, µs | 92.5 (86.9 to 115.4) | 95.1 (91.3 to 98.6) |
| `main --nodes 3 --programs 15000` | Wall time, s | 4.95 (4.87 to 5.58) | 5.36 (4.78 to 6.50) |
| | CPU per stop, µs | 64.7 (62.6 to 70.1) | 66.7 (61.7 to 79.5) |

The CPU time rises by 3% in both. The wall time on 3 nodes rises by 8%, which is less than its spread.

## Failures and limits

- The first purge took 32 blocks per request, and preserved keys for jobs that were being purged too. With memory budgets of a few KB, each
  request waited for a checkpoint, and 2 of 2,100 simulator seeds did not finish. It now takes 256, and ignores such jobs.
- The first checker expected a job's changes of a shared counter to be consecutive, although another job adds in between.
- One stop can delete gigabytes, and its history must be in its log entry. Beyond 16 MiB the old values are dropped, and the undo refuses.
- Undoing two jobs that have put the same record, newest first, reverts only the newer one: the other has later writes.

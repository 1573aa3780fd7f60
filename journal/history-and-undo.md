# History and undo

A faulty job overwrote 5,000 amounts, and nothing could say which records or what they had held. The history had to be on by
default, survive backups into another shard count, and cost the main job at most 5%. An undo had to notice every later write, even
one of an equal value, or by a job that has since been deleted.

## Options

| Question | Option | Verdict |
|---|---|---|
| What to store | Only reverse deltas, chained from the current record | Not built. Every import would have to read and keep old values, and no job could be purged before all older ones. |
| | The new value and a reverse delta | Chosen. The copy is in the same LZ4 block as the write, so the log pays little for it. |
| Where a replica keeps it | A pointer into the log, until the next checkpoint | Chosen. The checkpoint must read and unpack those blocks again. |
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
uncompressed. Without checkpoints, the pairs differ by 1.7, -11 and 6.5%, which is noise. Storing less at checkpoints is the next step.

The leader looks up each written key once more, in its copy of the partition if it has one. A blind `put` or `delete` now reads its record.

## Failures and limits

- The first purge took 32 blocks per request, and preserved keys for jobs that were being purged too. With memory budgets of a few KB, each
  request waited for a checkpoint, and 2 of 2,100 simulator seeds did not finish. It now takes 256, and ignores such jobs.
- The first checker expected a job's changes of a shared counter to be consecutive, although another job adds in between.
- One stop can delete gigabytes, and its history must be in its log entry. Beyond 16 MiB the old values are dropped, and the undo refuses.
- Undoing two jobs that have put the same record, newest first, reverts only the newer one: the other has later writes.

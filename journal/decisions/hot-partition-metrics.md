# Naming the hottest partitions

Metrics showed a hot shard, but not its partition.

| Option | Verdict |
|---|---|
| Reuse the samples that assign delegates | Not built: they omit atomic programs, long stops and `--placement move`. |
| Sample one stop in N | Not built: it shows nothing for a small job. |
| 64 Misra-Gries buckets of 4 slots, keyed by the hash that a token already has | Chosen: 3 KiB of counts. A name is copied only at a partition's fourth stop. |

A loop over 5 million hashes of a million partitions, on a loaded machine, took 20.4, 14.8 and 15.3 ns per stop for an even load, and
11.7, 13.2 and 12.5 ns for a log-uniform one. The effect on a whole job was not measured. Histograms are updated per log entry, sync,
request and program, never per stop.

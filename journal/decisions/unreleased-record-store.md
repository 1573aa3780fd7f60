# The record store is in the history, and not yet in the product

Commit `83e806a3` moves the records from LMDB into immutable sorted files, with merges, the conversion of earlier formats, snapshots of files and
`meshvm bench full-size`. Only its authors have tested it, so it was merged without its changes. This applies them:

```sh
git diff --binary 181abfb5 83e806a3 | git apply --3way
```

It has its own entries: `record-files.md`, `full-size-benchmark.md` and `record-store.md`, whose last section lists what remains before a release. Delete this entry then.

| Three nodes, 4 million parcels, a loaded machine | LMDB | Sorted files |
|---|---|---|
| Bytes per record and replica | 356 to 364 | 27 |
| I/O operations per cold stop | 12 | 0.9 |
| Checkpoint bytes per stop | 23 to 26 KB | 1.1 KB |
| CPU time per stop of `bench main`, with 6,000 programs | | About 3% more |

The LMDB figures are from an earlier measurement of `027f131`.

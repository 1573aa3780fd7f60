# One machine: `scan`, `hot` and the other shapes

## Problem

After [the leader's path](leader-path.md), the targets on one machine were still far: 60 µs per stop of `main`, 1.5 times Valkey's speed for `main` and `scan`, 1.2 times for `hot`, and 0.7 of the CPU time of `027f131` for every other shape.

**All of them are still missed.** The profiles are flat, and the changes below gain 2 to 14% each, in the cases that they affect. The machine mostly had a load of 80 to 185 on 32 vCPUs, so no wall time is usable.
At a load of 22 to 40, `hot --programs 25000` took 7.6 and 9.6 s before, and 10.7, 11.9 and 9.1 s with these and unrelated changes. The former build took 80 s at a load of 120. So a regression of `hot` is not excluded.

## Method

Clusters of 4 to 8 nodes with `--io-threads 0` ran under `perf record -g`. The profiles of the bottlenecks are from a build with thin LTO. The pairs ran at the same time and had no LTO, so their times are 20 to 100% higher.
Instructions are from callgrind on the VM's benchmark, without `memcpy` and `memset`, whose string instructions it counts per byte. That benchmark's checksums of results and gas and its mean image lengths are unchanged in all eight jobs that ran.

## The bottlenecks

| Case | What bounds it |
|---|---|
| `hot` | **Not the leader's thread, but the delegates' serial section.** A stop under a grant took 28 µs, and a quarter of 1.12 million stops at that rate is 7.6 s, which is the wall time. Of the 28, decoding took 3.6, the shared input 3, the interpreter and the host 9.5, suspending 4.8, and the link and trace 3.6. |
| `shared-partition` | The leader's thread, at 92 µs per shared stop. Its four reads took 24, of which 14 went to loading blocks: 100,000 records take about 22 MB decoded, and the cache had 16. Decoding the image took 11, and proposing 10. |
| `scan` | Of 143 µs, copying 256 records took 16, interpreting 14 and reading partitions 6. The rest is the stop of `main`, with fewer stops per round. |
| `main` | Nothing in particular. Of 87 µs, `memmove` has 8.9 from over 20 callers, and no other function has more than 2.9. |
| Shapes that only `get` | Three or four searches through the memtables and the record files, for 6 of the 38 µs of `tiny-state`. |

## What was built

| Change | Its own gain |
|---|---|
| [A scan of a cached partition is one copy](vm-scan-cost.md#second-pass-one-copy-per-scan) | 23% of the VM's instructions in `scan-256`. The samples of `scan()` fell from 28.7 to 9.9 µs per stop. |
| A delegate's trial run keeps the parts that it reads from a [shared input](shared-inputs.md). Since shared inputs, every trial had been without effect. A job whose stops keep no part skips the trial. | The serial section fell from 39.8 to 36.1 µs per delegated stop in one pair, together with the first row. |
| The block cache may have 1/16 of the budget instead of 1/32, and its fingerprints grow with it. Blocks that are read once keep 256 KiB. | `shared-partition` with 8,000 programs: loading blocks fell from 3.4 to 2.0 µs per stop, or from 14 to 8 per shared stop. That short job spends a part of its time on filling the cache. |
| A partition of up to 8 KiB is cached from its fourth recent visit, also without a scan | `tiny-state`: the run and its reads fell from 13.6 to 9.9 µs, of which about 1 is the difference of the two profiles. |
| Table headers and varints without postcard; numbers skipped in the collector; an append to a new list without the write barrier; cheaper checks of a field and of a repeated scan | Instructions: `rewritten` -21%, `growing` -6%, and 3 to 4% in the three scanning jobs. `small-objects` is unchanged. |
| A word at a time in the search for a character; `strip` of a str without outer whitespace | Not measured. They had 11 and 6 of the 305 µs of `text-report`. |

## What failed

- Skipping numbers in every block of the collector cost `small-objects` 3,000 instructions, so only blocks of 16 words or more try it.
- The first version of the cache by visits made a cold stop wait for the blocks of a copy that it did not need: ten loads instead of two. A copy is now made only from resident blocks. The pair above had the first version.
- Without postcard's calls, the compiler stopped inlining the `for_each` loops of `decode_table`, which cost more than the headers had. They are plain loops now.

## Not built, by the profile

| Option | All that it could remove | Reason |
|---|---|---|
| The next grant leaves when a delegate has only sent its writes | Half of the serial section, after which the leader's thread would bound `hot` | It is the only option that could reach the target of `hot`. But a grant would have writes that the leader has not proposed, which needs a new protocol and its model. |
| A trial run keeps the decoded heap | About 2 of the 28 µs | It triples the memory of a waiting stop, and a full delegate sends its stops to the leader. |
| Rings in shared memory instead of Unix sockets | About 10 of 156 µs on 32 busy nodes | A second transport, with `unsafe` code and its own wake-ups. |
| Frames that lend their buffer to large entries, and vectored writes | 2.5% of `main`, and 6.5% of `large-state` | An entry of `main` would pin a buffer of five times its size. |
| A separate interpreter loop for operations without calls | By the disassembly, a fifth of the interpreter | An operation takes 40 to 80 instructions, nearly all of them checks of tags and bounds that remain. Only native code would remove those. |
| Profile-guided optimization | Unknown | A flat profile suits it best. It was not tried, because `cargo build --release` cannot use a profile that is stored at a relative path. |

## On a quiet machine

`554823ec` against `1d0cd5a8`, less one fix of restores, which also has feeds, priorities and the other changes since. Three alternating runs on an idle 32-core VM; no answer was wrong. The suspected regression of `hot` did not show, and neither did the gain of `scan`.

| Case | Before (s) | After (s) | CPU per stop before; after (µs) |
|---|---|---|---|
| `main` | 4.23, 4.76, 4.29 | 4.10, 4.39, 4.17 | 98, 96, 90; 85, 93, 90 |
| `scan` | 1.60, 1.61, 1.94 | 1.57, 1.60, 1.87 | 150, 152, 173; 148, 148, 166 |
| `hot` | 7.35, 6.82, 7.78 | 7.94, 6.78, 7.33 | 127, 120, 131; 135, 120, 129 |
| `shared-partition` | 9.17, 10.20, 10.09 | 8.82, 8.45, 8.09 | 165, 181, 181; 171, 163, 157 |

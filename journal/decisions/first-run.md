# The demo's first run

## Problem

The README's demo once took 23.6 s directly after its build, and its launches were acknowledged for 20 s. Later runs on that machine took 7 to 8 s. The suspect was the build's dirty pages.

## Experiment

Three threads appended 64 KB and called `fdatasync` every 10 ms, on ext4 without a journal in a Firecracker VM that other builds kept busy. Another thread wrote 1.7 GB without a sync, and later started their writeback. Three repetitions:

| Phase | Median sync, ms | Slowest sync, ms |
|---|---|---|
| Before, with 1.4 GB of other dirty pages | 0.7, 1.2, 0.6 | 12, 40, 36 |
| With about 3 GB of dirty pages | 0.6, 0.7, 0.7 | Not separated from the start of the next phase |
| **During their writeback**, which took 1.1 to 1.4 s | **161, 38, 168** | 501, 612, 551 |
| The second after it | 1.8, 0.8, 0.6 | 16, 426, 168 |

So dirty pages cost nothing, and their writeback makes a sync 30 to 280 times as slow. It begins when they expire or exceed a tenth of the available memory. A release build leaves gigabytes, and the demo adds 2.1 GB.

The [launch window](launch-window.md) then shrinks to 4 MiB, because syncs take over 20 ms. The job's 1.1 GB of launches are about 275 such windows, and each waits for two syncs in a row. Syncs of 36 ms give the 20 s.

**This is a sufficient cause, not a proof.** The slow run was not reproduced, and it needs a writeback that lasts 20 s, so a slower disk than this one. A second candidate is also present only in a first run: the first touch of 1 GB
took 0.68 s of CPU time here, and the second 0.17 s, presumably because the host supplies a VM's memory on demand. For the demo's 8 GB that would be 4 CPU-seconds, which cannot explain 16 s.

## Options

| Option | Decision |
|---|---|
| **`syncfs` before the data is generated** | Built, for the demo and for benchmarks of at least 10,000 programs. The disk then writes the build at its full speed, without a job beside it. |
| `syncfs` after the data is generated | It would write 2.1 GB that are otherwise deleted before they expire. On a machine with little memory, their writeback can still overlap with the job. |
| A window that ignores slow syncs once it is at its floor | Not built. A sync's duration does not tell whose writes delay it, and a larger window on a saturated disk lengthens failovers. |

A cluster that shares its disk with another heavy writer is still slow while that writes.

# VM: the cost of a stop for programs of other shapes

## Problem

Programs that were written independently of the main job cost 1.5 to 19 times its CPU per stop. The target was to halve
each. `workload/shapes/` has one program for each of the four reported shapes.

The machine had a load average of 40 to 100 on 32 cores, and equal runs differed by up to 1.8 times. Single changes are
therefore compared by instructions under callgrind, with records in memory. Callgrind counts each byte of a long `memcpy`
or `memset` as an instruction, which overstates the gain from smaller images.

## Each change by itself

Thousands of instructions per stop. Each row adds to the row above; an empty cell was not measured.

| Change | `main` | `scan` | `grouped-rows` | `range-scans` | `graph-walk` | `text-report` | `small-objects` |
|---|---|---|---|---|---|---|---|
| `4107210` | 41.6 | 319 | 397 | 323 | 534 | 48,529 | 279 |
| Record origins, shared short strs, big ints | 43.9 | 325 | 404 | 331 | 550 | 48,538 | 284 |
| Classes and the [snapshot](top-level-snapshot.md) | 44.1 | | | | | 48,551 | |
| An index for long strs; case tables; fixed-point formatting in 128 bits | 44.3 | 326 | 404 | 332 | 562 | 739 | 284 |
| One MessagePack parser; keys compared by identity first; dict displays built at once | 44.6 | 315 | 426 | 328 | 501 | 740 | 267 |
| Fast paths for the start and end of a loop, displays and methods | 43.9 | 315 | 420 | 327 | 414 | 675 | 266 |
| Packed dicts; fewer censuses; a sparse reset of the forwarding table; the field search inlined | 44.2 | 317 | 304 | 327 | 406 | | 182 |
| One allocation per scanned record; the field search out of line again | 40.2 | 269 | 293 | 286 | 407 | 667 | 182 |

Packing shrank the mean image from 65.8 to 37.8 KB for `grouped-rows`, from 52.2 to 36.2 KB for `small-objects`, and from
42.0 to 38.0 KB for `graph-walk`, whose dicts have three keys. Only the collector packs, at a hop, so code that adds or
removes keys sees one layout.

Loops of pure arithmetic, calls, dict updates and list stores run 5 to 10% more instructions than in `4107210`. They pay
for the hooks of classes, the snapshot's write barrier and a larger inner loop.

## On a cluster

CPU of four nodes per stop in µs, in three alternating runs with equal answers. The new build also has the core's changes
up to that day.

| Shape | `4107210` | New | Ratio of the medians |
|---|---|---|---|
| `text-report` | 6,690, 7,231, 7,105 | 258, 209, 222 | 32 |
| `small-objects` | 122, 126, 119 | 95, 93, 91 | 1.31 |
| `grouped-rows` | 230, 236, 214 | 196, 193, 182 | 1.19 |
| `range-scans` | 72, 73, 65 | 63, 64, 57 | 1.14 |
| `graph-walk` | 143, 160, 150 | 137, 138, 137 | 1.09 |

**Three of the four shapes miss the target.** For `grouped-rows` and `graph-walk` the VM alone takes 14 and 20 µs; the
largest parts of their profiles are copying, hashing and compressing the state. `text-report` gains so much because it
slices by position, which was quadratic. A program that only splits gains less.

## Tried without gain

| Option | Result |
|---|---|
| Appending a record in whole words, to avoid zeroing them first | 266 instructions per record against 197 |
| Inlining the field search into the inner loop | About 120 more instructions per record, from spilled registers |
| Remembering the offsets of the fields that were passed in the current record | 5 to 8% less time in most runs, 3 to 8% more instructions. Not worth a cache that every collection must invalidate. |
| Marking the exits of the inner loop as cold | Within 2% either way |

A field search is bound by latency: each skipped entry takes three dependent loads. A cached offset cannot be trusted
without that walk, because a str value may contain the bytes of a key. A scanned record with two lookups still costs about
70 ns. Halving that probably needs offsets in the stored format.

## The library

Milliseconds for `crates/meshvm-vm/benches/library_programs.py`, best of several runs on the same busy machine.

| Program | meshvm | CPython 3.11 |
|---|---|---|
| `decimal`, with each operand parsed from text | 37 | 39 |
| `decimal`, with small amounts in 64 bits | 4.9 | 39 |
| `json-loads`, `json-dumps` | 12, 23 | 87, 108 |
| `re-match`, `re-search`, `re-sub` | 12, 11, 18 | 18, 40, 51 |
| `isoformat`, `strptime` | 14, 30 | 34, 237 |
| `sha256`, `math`, `format` | 21, 2.2, 13 | 33, 9.7, 58 |

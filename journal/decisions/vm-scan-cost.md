# VM: the cost of a scanned record and of a stop

## Problem

`meshvm bench scan` ran at 0.63 times Valkey's speed, and a profile gave the VM 285 ns per scanned record. The
[read set](vm-read-set.md) then added a digest per record. The plan was to decode fields lazily and to allocate nothing per
record. **That premise was wrong: [both were already so](scans-and-library.md).** A record is one copy into the heap, and a
field is read from its encoding through cached key offsets.

## The benchmark

The earlier benchmark differed from a node in four ways. It had no key offsets, its one partition stayed in the CPU cache, its
records were the same at each stop, and its read set never grew. The new one interleaves 64 programs on up to 8,000 partitions
of random records, stored as in a node's partition cache. It still uses glibc's allocator, and has no other work between stops.
It was compared with the node's code, not with a node's profile.

The machine had a load average of 50 to 140 on 32 cores, and equal runs differed by up to ten times. So the figures are
instructions per stop under callgrind, within `run_programs`, with thin LTO. They include the benchmark's host. Callgrind
counts each byte of a `rep stosb`, which overstates large calls of `memset`. The checksums of results and gas and the mean
lengths of the images are the same before and after, in every row below.

## Where the instructions went

| Part | Per scanned record, before | After | Per stop of `main`, before |
|---|---|---|---|
| The interpreter: five operations, two of which read a field | 390 | 390 | 9,300 |
| Hashes | 172 | 29 | 3,300 |
| The host's loop, the record's objects, and gas | 216 | 197 | 3,900 |
| `memcpy`, `memset` and growing the heap | 60 | 60 | 8,300 |
| Decoding the image | | | 10,200 |
| Encoding the image | | | 7,100 |
| Everything else; no function has more than 1,600 | | | 26,400 |

The roofline, by estimate: a record has about 200 bytes, which one core reads from memory in about 20 ns. Native code for
the loop would need about 50 instructions, so memory would bound it. The VM's 680 instructions take at least 55 ns at four
per cycle and 3 GHz. The disassembly shows no single waste in them: a field costs about 80, spread over tag checks, bounds checks,
the comparison of the key, and gas. A word of an image costs about 21, without a branch on the data.

## Changes

| Change | `main` | `scan-256` | How it was measured |
|---|---|---|---|
| Before | 68,499 | 270,636 | |
| The cache keeps the hash of each value | -2,291 | -41,062 | Its own build |
| Varints of one or two bytes are inline | about -650 | the same | By function, in one build of these three |
| One scan and up to three writes need fewer allocations | about -1,700 | the same | As above; 1,100 of that is glibc's allocator, and a node's is cheaper |
| Consecutive scalars of a container are decoded in one pass | -488 | the same | As above; it also gives most of the 153,000 by which these three reduce `scan-long` |
| After | 63,343 | 226,826 | |

| Job | Before | After | Ratio |
|---|---|---|---|
| `scan-1` | 55,460 | 52,894 | 0.95 |
| `main` | 68,499 | 63,343 | 0.92 |
| `scan-256` | 270,636 | 226,826 | 0.84 |
| `scan-nested` | 274,073 | 228,507 | 0.83 |
| `scan-long`, with 1 KB of random text per record | 1,517,564 | 1,182,767 | 0.78 |
| `range-scans` | 263,970 | 237,472 | 0.90 |
| `read-mostly`, which has no read set | 222,847 | 223,832 | 1.00 |
| `tiny-state` | 20,059 | 19,668 | 0.98 |
| `growing` | 185,820 | 185,553 | 1.00 |
| `rewritten` | 553,036 | 553,861 | 1.00 |
| `small-objects` | 252,576 | 251,633 | 1.00 |

Three alternating runs of `scan-256`, with its setup, took 3.58, 3.51 and 3.37 s of user CPU time before, and 3.18, 2.84 and
3.14 s after. **This is far from what `scan` needs**,
which is 2.4 times the speed.

The digest was a hash of the value, seeded with that of the key, so no cache could compute it without the VM's key. It is now
the folded product of two independent hashes. No release has stored a digest. The price is 8 bytes per cached record, and one
hash whenever the cache reads or writes a record, also if no program has a read set. The table includes the hash of a write,
but not that of filling the cache. A stale hash would hide a conflict, so debug builds check it at every scanned record.

## Scans beyond 8 MB

A read of more than `POSTPONING_READ_WORDS_MAX` is followed by a collection, which copies every record and computes its ETag. So
a record of `scan-50000` costs about eight times as much as one of `scan-256`. Milliseconds per stop, in alternating runs:

| Build | Runs |
|---|---|
| Before | 69, 144, 129 |
| After | 72, 76, 98 |
| After, with a bound of 24 MB instead of 8 | 10.7, 11.5, 17.0 |

The larger bound is not adopted, because these changes were to leave gas as it is. This job's gas is equal, but a `put` of a
scanned record pays for hashing its key only while no collection has computed its ETag.

## Not built

- **A faster decoder for the same image format.** Its loop has few instructions to spare. A gain needs fewer codes per stop,
  which means larger images or more frequent rewrites.
- **One operation for a field and its comparison with a constant.** By the disassembly it would save about 30 of the 680.
- **Records that stay in the host's buffer.** That would save the copy and a part of the 197. The length of the heap decides
  when garbage is collected, and gas depends on that in a few operations, so gas would change.

Commit `ae7eb790` has the bound of 24 MB. It is in the history without its change, because it can alter the gas of a program that reads over 8 MB at once.

## Second pass: one copy per scan

A profile of `bench scan` gave the host's loop and its copies 16 µs per stop, or 64 ns per record, which was more than the interpreter's 14 µs.

| Option | Decision |
|---|---|
| A tighter loop over the same cache | About 95 instructions per record by estimate, and each record still waits for its own cache misses. |
| Records that stay in the host's buffer | Still rejected, as above. |
| **The cache has the layout of the heap** | Built. `RecordBuffer` keeps each record's source and its five objects, with offsets relative to the record, and the digest in the slot of the dict. |

A scan charges the gas of a run of small dicts, copies the run at once, and adds the record's offset to three of its words. Any other value takes the former path, so the heap has the same words
either way. Keys no longer repeat the partition's name, so a record of `main` takes about 16 bytes more in the cache, and one with a short key and value up to 35 more.

| | Before | After |
|---|---|---|
| Instructions per stop without `memcpy` and `memset`: `scan-256`; `read-mostly`; `range-scans`; `main` | 206,754; 207,368; 224,558; 55,840 | 159,918; 171,605; 198,757; 53,286 |
| `scan --nodes 4 --programs 4000`, one simultaneous pair without LTO: the samples of `scan()`, µs per stop | 28.7 | 9.9 |
| The same: the nodes' CPU time per stop | 192.5 | 165.9 |

The pair also has the other changes of [this pass](one-machine.md), and the missing LTO favors it: with LTO, `scan()` took only 16.4 µs before. What remains is the copy of 60 KB that are not in the CPU cache.

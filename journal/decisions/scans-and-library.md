# Scans, the library, and the three interfaces

All runs shared a 32-core machine with a load average of 10 to 100. Builds alternated, and every run is listed.

## Scans

`scan` ran at 0.67 times Valkey's speed, and `range-scans` had [missed its target](vm-shapes.md). A field search had to
walk all earlier entries of a record, because a str value may contain the bytes of a key.

| Option | Decision |
|---|---|
| Key offsets in the stored format | Not built: it would change every stored record |
| The offsets of up to 16 keys in the leader's copy of a partition, and the last index of each constant key as an inline cache | Chosen. Gas depends only on the field's offset, so a host without offsets gives the same results, gas and images. |
| Fast paths for constant keys and strs, loops over pairs, and calls with few arguments | Chosen |
| No collection right after a large scan, whose records are all reachable | Chosen |

These changes were timed only together, and with the core's changes of the same day. Node CPU per stop in µs, from
`meshvm bench CASE --programs 4000 --nodes 4`, with every answer checked:

| Case | `58cb790` | New | Ratio of the medians |
|---|---|---|---|
| `scan` | 116, 129, 125 | 91, 105, 100 | 1.25 |
| `range-scans` | 53, 55, 68 | 38, 43, 44 | 1.30 |
| `read-mostly` | 52, 68, 64 | 35, 51, 46 | 1.38 |

**This is less than the targets need.** In a profile of `scan` on 32 nodes, the interpreter's loop has 4% of the nodes'
time, the scan 2%, all of `memmove` 5% and the kernel 38%, so the rest must come from the cost of a hop. In
`range-scans` on 4 nodes, the loop has 22%, the scan and `memmove` 12%, and dict searches with a key from a record 8%.

A module-level dict of 20,000 entries costs nothing measurable: `rate-table` took 20.2, 18.0 and 25.4 µs per stop, and
`tiny-state` 17.7, 18.1 and 25.2.

## The library

`cargo bench -p meshvm-vm` times the library beside CPython 3.11. The native modules run at 1.1 to 6.8 times its speed,
except `unicodedata.normalize` at 0.6. The gaps are in the modules that are bytecode here and C there. Milliseconds:

| Program | Change | Before | After | CPython |
|---|---|---|---|---|
| `permutations` | Swaps items instead of listing the unused ones | 867, 589, 675 | 117, 91, 127 | 26 |
| `combinations` | Nested loops for pairs | 346, 292, 266 | 69, 72, 72 | 30 |
| `product` | Nested loops for two pools | 215, 214, 330 | 65, 97, 103 | 33 |
| `heapify` | A native loop, which declines at the first special method | 165, 137, 93 | 31, 32, 31 | 19 |
| `itemgetter` | `__call__` is entered within the interpreter's loop | 214, 159, 185 | 88, 162, 92 | 36 |
| `partial` | No merge of empty keywords | 920, 938, 602 | 695, 396, 576 | 116 |
| `deque` | `append` of an instance is entered within the loop, and calls no helper | 656, 723, 860 | 641, 428, 709 | 35 |
| `islice` | A generator of its own for a prefix; removed | 85, 67, 49 | 63, 55, 61 | 9 |

`itemgetter`, `partial` and `deque` have overlapping ranges, so their gains are not established. `deque` remains the
worst gap, at over ten times, and needs native methods. `chain`, `accumulate`, `groupby`, `lru_cache` and `OrderedDict`
are three to six times slower than CPython's.

## Inputs of small dicts

jiter's cost per token dominates for short strs and ints, so `from_json.rs` now reads those itself. Client CPU in ns per
byte of `meshvm run` with 5,000 inputs of 24 KB:

| Input | `58cb790` | New |
|---|---|---|
| One long str | 3.6, 2.4, 2.3 | 2.2, 2.1, 2.3 |
| 420 dicts of four fields | 13.2, 12.9, 13.3 | 7.4, 7.3, 7.6 |

The ratio fell from 5.6 to 3.4, which **misses the target** of less than 3.

## The command line, Python and HTTP

Median of three runs on four nodes, in ms:

| Case | Command line | Python | HTTP |
|---|---|---|---|
| Import 100; 300,000 records | 28; 940 | 12; 647 | 28; 660 |
| Export 100; 300,000 records | 28; 112 | 27; 1,259 | 49; 113 |
| Run 10; 50,000 programs of one hop | 27; 583 | 16; 839 | 41; 761 |
| Run 1,000 programs with 24 KB of text; of small dicts | 70; 97 | 71; 187 | 131; 266 |

The worst gap was the export in Python, which called `json.loads` for each line. Parsing 64 lines per call took 902, 872
and 737 ms, against 970, 1,377 and 1,300. The calling thread, which creates the objects, is still the limit.

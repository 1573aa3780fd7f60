# VM: packed images

## Problem

Programs with many small objects sent 31 to 37 KB per stop, six times as much as `main`, because an image was the heap's
plain words. The VM's own work was a small part of their cost ([vm-shapes.md](vm-shapes.md)). The rest grew with the bytes:
hashing, comparing, copying, sockets and page faults. A program with an input of small dicts carried both that input and an
object for each dict.

## Decision

1. An image is a sequence of segments. A hop compares the heap with a copy from the start of its stop, and appends the changes.
   So a stop encodes only what it changed, and the link of the custody chain stays short without knowing the format.
2. A word is one code and a short difference from a similar earlier word. Runs of similar objects are stored by columns.
   The collector copies breadth-first, which makes those runs long.
3. If a stop uses dicts in 8 or more of the 32 to 64 regions of its input, the dicts are decoded into the heap and the input is dropped.
   That depends on what the program did, not on where the input was, so gas does not depend on placement.

The three were timed only together. Only `grouped-rows` and `shared-partition` use the third.

## Measurements

CPU of 6 nodes per stop in µs, for 4,000 programs (`large-state`: 600), in three alternating runs. The 32 cores had a load
average of 15 to 19. Each build ran `meshvm cluster up`, `import` and `run` on the files of `meshvm bench CASE --generate-only`.
Their answers were equal, except in `main`, `large-state` and `shared-partition`, whose answers depend on the order of
stops; `meshvm bench` checks those. The last build also has the interpreter's changes up to `c251e99`, and all four of the next
section. The bytes are from one run each of `meshvm bench`, before those four.

| Shape | `4107210` | `b9d852a` | Packed | Speedup on `4107210` | Cost against `main` | Network bytes per stop |
|---|---|---|---|---|---|---|
| `main` | 87, 81, 82 | 77, 76, 78 | 75, 75, 83 | 1.1 | 1 | 5,757 to 4,929 |
| `grouped-rows` | 282, 283, 233 | 209, 211, 200 | 116, 118, 101 | 2.4 | 1.5 | 36,555 to 14,721 |
| `small-objects` | 99, 101, 99 | 78, 77, 72 | 44, 41, 35 | 2.4 | 0.5 | 32,931 to 3,210 |
| `rewritten-state` | 149, 121, 118 | 125, 129, 135 | 95, 75, 70 | 1.6 | 1.0 | 25,175 to 7,650 |
| `graph-walk` | 180, 186, 184 | 160, 160, 161 | 131, 124, 141 | 1.4 | 1.7 | 36,198 to 15,222 |
| `shared-partition` | 101, 96, 93 | 112, 113, 103 | 82, 89, 74 | 1.2 | 1.1 | 30,605 to 9,724 |
| `large-state` | 383, 349, 353 | 342, 307, 306 | 322, 277, 277 | 1.3 | 3.7 | 34,133 to 33,339 |
| `text-report` | | 184, 184, 221 | 191, 197, 185 | | 2.5 | 31,134 to 30,916 |
| `tiny-state` | 21, 22, 23 | 22, 19, 23 | 26, 22, 21 | 1.0 | 0.3 | |
| A str of 4 to 64 KB in the heap | 81, 97, 96 | 76, 97, 92 | 82, 87, 104 | 1.1 | 1.2 | |

The price is that each stop decodes the whole heap. Packing and unpacking take 6 to 17 µs per stop in the five shapes that
gain. For a str, which does not shrink, the cost is within the spread of the runs. In one run of
`cargo bench -p meshvm-vm --bench vm`, which has no cluster, a stop of `reconcile` took 4.3 µs and one of `small-objects` 9.3 µs.
[vm-state.md](vm-state.md) has 3.0 and 2.4 µs for plain images.

## Smaller changes

Thousands of instructions per stop under callgrind, with records in memory. Each row adds to the row above. The times of the
VM alone varied by up to 1.8 times between equal runs, which hid these differences.

| Change | `grouped-rows` | `graph-walk` | `small-objects` | `rewritten-state` | A str | 4,000 floats |
|---|---|---|---|---|---|---|
| Packed | 630 | 619 | 262 | 562 | 201 | 373 |
| A single column is decoded without a stride | 630 | 624 | 258 | 559 | 196 | 361 |
| It is encoded in place; a sample rules out differences | 625 | 620 | 256 | 540 | 191 | 353 |
| The root area of a growing stack doubles | 625 | 600 | 256 | 540 | 191 | 353 |
| Not kept: the collector searches a block for its next reference | 635 | 604 | 261 | 531 | 191 | 349 |

Doubling also shrank the mean image of `graph-walk` from 13.4 to 12.5 KB.

## Misses

From profiles of the nodes before the smaller changes, in µs per stop:

| Shape | Total | Kernel | Interpreter and library | Packing | Collector | What remains |
|---|---|---|---|---|---|---|
| `graph-walk` | 120 | 30 | 20 | 17 | 6 | A stop adds 700 bytes or more for about 400 of new data, and a set that grows is encoded again. |
| `shared-partition` | 115 | 38 | 5 | 7 | 4 | The VM is an eighth; the rest is spread over the node. |
| `rewritten-state` | 111 | 28 | 25 | 10 | 4 | Each stop sends and logs all its ints. |
| `text-report` | 194 | 52 | 62 | 2 | under 1 | The input travels, because each stop indexes the whole text. |
| `large-state` | 307 | 166 | 8 | 4 | 1 | The launch writes 512 KB of input to three logs: 47 KB per stop, against 4 for `main`. |

Keeping the index of a text in the image was not built. A stop of `text-report` reads about 1.5 KB in short slices, so it would
request several parts of its input and run again for each.

## What failed

- **A segment could end beyond the segments.** A damaged one then read the footer as operands and was accepted, and the next
  image, which has other bytes there, was refused. The mutation tests found it. The end must now be exact.
- **Moving the input into the heap copied first and measured afterwards.** Thousands of overlapping slices of one str could
  exceed the memory limit in a copy that would have been discarded. The copy now ends at half of the input's length.

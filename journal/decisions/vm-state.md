# VM: the format of the execution state

## Problem

A program is serialized at every hop, 1.1 million times in the main job, and the cluster logs the difference between
consecutive images. Existing engines walk the object graph, which takes 100 to 1,000 µs for 64 KB of small objects, and
one appended object shifts most of their bytes. The floor is two copies of the state: about 1.2 µs for 64 KB.

## Decision

The heap is an array of 64-bit words with offsets instead of pointers, and the image is that array. A stop allocates in a
nursery. `hop()` clears dead registers, copies the nursery's survivors behind the old objects, rewrites the stack in
place, and copies the array out. The launch input stays outside the image. The array has since been
[packed](vm-packed-images.md); the figures below are from before that.

All figures are from `cargo bench -p meshvm-vm --bench vm` on a 32-core AMD EPYC VM that other jobs were using (load
average 40), with one mechanism disabled at a time. Times are per stop, as the least and the worst of three alternating
runs, each of which reports its fastest program. They include a `BTreeMap` host, and the start and end of the program.

| Variant | `reconcile`, 16 records | Changed bytes | 256 records | Changed bytes | 64 KB of small dicts |
|---|---|---|---|---|---|
| As chosen | 2.96 to 3.00 µs | 85 | 18.8 to 27.7 µs | 86 | 2.4 to 2.5 µs |
| Full compaction at every hop | 3.44 to 3.59 µs | 665 | 19.2 to 28.8 µs | 704 | 20.8 to 34.9 µs |
| Dead registers travel | 4.54 to 6.31 µs | 2,653 | 43.1 to 65.1 µs | 31,010 | 2.1 to 2.7 µs |
| Records decoded at their first lookup | 3.66 to 6.22 µs | 85 | 30.3 to 63.9 µs | 86 | 2.1 to 3.9 µs |

Liveness matters most: without it, the previous stop's scan result travels. Changed bytes are those that differ at equal
offsets, before the framing of the delta.

## Choices that were reasoned, not measured

- **Tagged words instead of NaN-boxing or 16-byte values.** Ints have 63 bits, so hash-style arithmetic stays immediate,
  and small values are mostly zero bytes, which the delta omits. Floats outside 1e-77 to 1e77 are boxed.
- **No object headers.** A reference holds the kind and the length, so a str can be a slice of the input, of a record or of
  another str. The collector needs a side table for forwarding. That also leaves its source intact, so a full collection
  can be measured and then discarded, and a corrupt image cannot forge a forwarding pointer.
- **No validation on resume.** It would be the graph walk that the format avoids. Every access is bounds-checked instead,
  in safe Rust. 400,000 seeded mutations each of a module, of images and of records caused no panic or hang.
- **Builtins are named by a hash of their name**, not by a table index, so that adding one does not invalidate stored states.

## What failed

- **Room for `text += part` kept in the machine.** The first version remembered the unused bytes after the last
  concatenation, and forgot them at each collection and hop. Once the str was longer than the collection interval, each
  append caused a collection and a copy: 200,000 appends cost 796 million gas, against 0.88 million for 20,000. It also
  rewrote the whole str in the image at each stop. The room is now recorded in a trailer behind the str. Gas is linear, and
  appending to a 50 KB str changes fewer than 40 bytes per hop.
- **Compacting only when half the image is garbage.** A program that rewrites its state carried a dead copy at every other
  hop. Its delta is large either way, so such a stop now compacts at a third. For `workload/shapes/rewritten_state.py` the
  mean image went from 17,991 to 12,330 bytes, and the changed bytes from 4,168 to 4,078. The effect on time was within
  the noise of the machine.
- **Detecting changes during dict iteration by the entry counts.** `d[new] = d.pop(old)` on a full table resized it and
  restored both counts, so the iteration would have continued at shifted entries. Dicts now count modifications.

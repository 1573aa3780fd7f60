# Detecting a stale write-back

[The read set](vm-read-set.md) has since replaced the indirect origins and the tracking in `meshvm.testing`.

## Problem

`parcel = get(key)`, a hop to the rate table and back, and `put(key, parcel)` overwrote 1,325 of 20,000 concurrent
updates without any error. It is the first program that a user writes.

## Options

These were reasoned, not built.

| Option | Why not |
|---|---|
| Carry a read set | The main job reads 16 to 256 records per stop and writes back none of them later. The state would grow by 16 bytes per record. |
| A version per record | It changes the stored format, and a write that restores the same content would still conflict. |
| Hash each record when it is read | Two hashes per scanned record, nearly all of them for values that die in the same stop. |

## Decision

A dict or list from a record refers to the bytes that the read has copied into the heap anyway. The collector replaces
that reference with two 64-bit hashes if the value survives. A dict keeps it in the word of its hash index, so no object
grows and images of format version 1 stay valid. An origin among the old objects belongs to an earlier stop, so no hop
count is stored. A read costs two more bytes, and a carried record 16.

`{**parcel, **rate}` and `{**rate, **parcel}` must both be checked against the parcel, so a dict keeps several
origins. Without [a bound](../bugs/B181-origins-fill-state.md), `totals.update(record)` in a loop would carry a read set again.

`meshvm.testing` cannot attach anything to a plain dict, and `{**parcel}` drops a subclass. It marks the key objects
instead, which every copy shares. A dict comprehension over the record's keys therefore counts as a copy only there.

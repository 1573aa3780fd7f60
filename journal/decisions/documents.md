# The format of records, inputs and results

## Problem

The client parses 1.7 GB of JSON lines that are mostly one long ASCII string, and millions of 200-byte records. The VM
reads a few fields of each scanned record. Values must round-trip as through Python's `json`: key order, 64-bit ints,
`1.0` as a float, `NaN`.

## Decision

JSON is parsed once, at the edge, into a subset of MessagePack in which each value has exactly one encoding. Strings
have a length prefix, so the VM uses them in place, and every element is itself a document, so the client slices fields
without copying. Storing JSON text, or a format with an offset table per map, was not built or measured.

## The JSON parser

One core of a shared 32-core machine, release build with thin LTO, no target-cpu flags, input in cache, best of 3. Each
row converts JSON to MessagePack. The two serde rows go through serde-transcode and rmp-serde, and do not merge
duplicate keys.

| Parser | 34 KB line with one long string | 200-byte record with 9 fields |
|---|---|---|
| jiter 0.21, pull API (chosen) | 3.3 µs, 10.3 GB/s | 639 ns |
| sonic-rs | 7.1 µs, 4.8 GB/s | 626 ns |
| serde_json | 9.3 µs, 3.7 GB/s | 885 ns |
| For scale: `validate` | 0.7 µs | 231 ns |
| For scale: `write_json` | 4.2 µs | 472 ns |

The guess was that sonic-rs would win on long strings; without target-cpu flags it does not. jiter also accepts `NaN`
and exposes the text of a number, which is how an int beyond 64 bits becomes an error instead of a float.
Short strs and ints were [later taken out of jiter](scans-and-library.md#inputs-of-small-dicts).

The encoder writes a one-byte container header and widens it afterwards if there are 16 elements or more. That moves
the container's bytes once, and avoids both a counting pass and a tree.

# Parquet and compressed files

Arrow rows become flat JSON Lines, so templates, null markers, declared types and limits have one implementation.
`arrow-json` was not used, because money and NaN must keep their values.

| Schema of an output | Verdict |
|---|---|
| `value` is always JSON text | Exact, but every query parses it. |
| A struct with the union of all keys | A missing key comes back as null, and 1 beside 1.5 as 1.0. |
| Typed wherever that is exact, else the JSON type | Needs every row first, and so a temporary file. One record can change the schema (B486). |
| The union, with a column of [shapes](#records-with-different-fields) (chosen) | Typed and exact. It needs the same temporary file. |

Times are in seconds, for 2 million rows (352 MB of JSON Lines) and 3 local nodes, three runs each. The release build had
no LTO, and the 32 cores had a load average of 35 to 75, so only large ratios count. With 1,000 rows, every import and
export took under 0.2 s.

| Import | Wall | Client CPU |
|---|---|---|
| JSON Lines | 4.7 to 10.3 | 7.9 to 8.3 |
| Flat JSON Lines | 5.0 to 8.8 | 9.2 to 10.5 |
| CSV | 5.3 to 9.0 | 10.6 to 11.4 |
| CSV, gzip | 7.6 to 9.0 | 11.9 to 12.6 |
| CSV, Zstandard | 5.5 to 9.5 | 10.7 to 11.5 |
| Parquet | 4.6 to 9.1 | 9.9 to 11.5 |
| Version 0.1.0, JSON Lines | 3.8 to 8.1 | 4.7 to 5.7 |
| Version 0.1.0, CSV | 4.1 to 8.7 | 7.1 to 8.4 |

The first suspect for the higher CPU time was the count of replaced rows, but its set took 2.7% of the samples. The
profiles differ in inlining, and builds with the same LTO setting were not compared.

The largest gap was in exports, which were encoded on the thread that received them. Batches of 1 MiB are now parsed,
turned into arrays, or compressed as gzip members on 6 threads. The Parquet writer is still sequential.

| Export, alternating runs | One thread | Six threads |
|---|---|---|
| JSON Lines | 1.71, 1.70, 1.57 | 1.76, 1.71, 1.52 |
| gzip | 4.23, 4.44, 3.97 | 2.14, 1.96, 1.57 |
| Parquet | 6.24, 7.46, 5.81 | 3.75, 4.13, 3.78 |

A node reads uploaded Parquet in its own process, where a panic is fatal. Of 5,200 files with one random byte replaced,
none caused one, and neither did 6,000 more with nested, dictionary and delta encodings and one or two replaced bytes.

## Records with different fields

| How the union stays exact | Verdict |
|---|---|
| A column with the JSON of each inexact value | Stores those values twice, and an import would ignore edits of the typed column. |
| The keys of each row in the file's metadata | Lost or wrong after any filter or sort. |
| A column of shapes: the keys in their order, and which floats were ints (chosen) | Few distinct values. It survived a rewrite by DuckDB, and pandas. |
| Also moving a value of another type, such as `"n/a"`, into the shape | Rejected: readers would see a null. Such a field stays JSON. |

The table has client CPU seconds for 1 million records of 4 fields, in alternating runs of debug builds. In the second set, one more record has another field, so every row has a shape.

| | Before | After |
|---|---|---|
| Export, equal fields | 3.7, 3.9, 4.2 | 3.7, 4.2, 4.2 |
| Import, equal fields | 3.4, 3.0, 3.3 | 2.9, 3.3, 3.4 |
| Export, different fields | 3.7, 3.6, 3.6 | 3.8, 4.2, 4.2 |
| Import, different fields | Not measured | 8.0, 6.7, 7.8, at 5.1 to 6.6 s of wall time against about 5 |

# One check of a directory for the client and the nodes

## Problem

Independent testers found nine imports that succeeded with missing or foreign rows (B1322 to B1329, B1379). The client and the nodes shared the choice of file
names, but each read manifests in its own loop, and neither looked outside the directory. The tests used SeaweedFS, which maps keys to a directory tree, so it cannot
hold both `a` and `a/b`, or `a//b`.

## Decision

`DirectoryListing::check_files` has every rule. It reaches files through `FileTree`, with three methods: the ancestors of a directory, a bounded listing, and the content of a
file. The client and `file://` share `LocalTree`. `python/tests/import_cases.py` is one table, which runs through a path, `file://`, a server with flat keys and SeaweedFS, from the
command line, HTTP, Python and `run --inputs`.

| Question | Option | Outcome |
|---|---|---|
| A final slash in a URL | Keep it in `StorageUrl` | The replicas of two releases would store different texts for one operation. |
| | **List the directory too** | Only an object with content beside a directory of its name stays ambiguous, and is refused. |
| Uncommitted files of Spark | Refuse every directory with a log | That refuses complete tables, which were imported correctly. |
| | Skip the files, as Spark does | A misread log would then drop rows silently. |
| | **Read the log, and refuse a difference** | A misread log causes only a refusal. |
| A replaced `file://` input | Compare the inode and change time everywhere | That fails on nodes with their own copies of a location, which the manual allows. |
| | Accept a change time before the listing | That misses a symbolic link that is switched to an older file. |
| | Compare them if the directory of the location is the same | Clones of one disk image have the same directory, and every import failed there (B1476). |
| | **Compare them only on one node** | Each task compares its own reads, and the coordinator the states before and after all tasks. Copies that differ from the start go unnoticed, as before. |
| Findings of a split | New fields in `PieceContext` | Operations in flight have stored the released encoding. |
| | **Keys without types in its map** | The previous release ignores them. |
| The order of `a/b.csv` and `a-fix.csv` | Compare whole paths | That changes which row wins in existing imports, and would put `day=1-fix/` before `day=1/`. |
| | **Compare one name at a time, as before** | Both paths agree, which a case of the table checks. |

## What failed

The first rule for empty files counted only those with the extension of a format. Spark names an empty part `part-00000.json`, so a day without rows was refused.

## What no reader can know

| Input | The same bytes are also | Test |
|---|---|---|
| A pipe whose writer dies within a CSV row (B78) | A file without a final line break | `last_row_of_a_stream_needs_no_line_break` |
| The first rows of a corrupt compressed pipe (B144) | The start of a valid, endless feed, whose rows must be stored | `compressed_file_with_a_wrong_checksum_stores_no_row` |
| A table with a range index that Arrow has sorted (B182) | The table of another DataFrame | `test_sorted_table_with_a_range_index_equals_that_of_another_data_frame` |

# B851: an import of a URL reads other files or paths than the client

The nodes had their own selection of files, on top of the listing of `object_store`. A comparison with the client on 36 directories found these differences.

| Directory | Through the client | From the URL |
|---|---|---|
| `city=New%20York/` in `file://` | `New York` | `New%20York`, because the path came from the escaped URL |
| A broken link, or a pipe | An error | Skipped in silence |
| `invoice#12` | Imported | Skipped in silence |
| `_b.csv`, or a column of numbers with one `n/a` | A warning | None |
| A control character in a name below `.git/` | Ignored | An error |

Both now use `DirectoryListing`, and a node walks a `file://` directory with the client's code. The library cannot open a name that ends in `#` and digits, which is now an error.
An empty object that stands for a directory is no data file, and does not keep an export from using that directory.

Tests: `test_escapes_in_hive_paths_are_decoded_once`, `test_file_that_the_nodes_cannot_read_is_not_skipped`, `test_warnings_about_files_reach_the_client`.

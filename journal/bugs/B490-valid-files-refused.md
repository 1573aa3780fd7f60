# B490: valid files and parameters were refused

| Input | Cause | Fix | Test |
|---|---|---|---|
| Parquet with `PAR1PAR1` in its data | The search for a concatenation (B84) covered as many leading bytes as the indexes have. | It covers only as many as the footer does not refer to, and a boundary must follow a possible footer length. | `parquet_signatures_in_cells_are_no_file_boundary` |
| A key above 2^63, in Parquet, a DataFrame or JSON Lines | It was converted as a value first. | In a column of a name it becomes text. | `name_may_be_an_integer_beyond_64_bits` |
| gzip with trailing zeros | `MultiGzDecoder` takes them for a member. | Zeros between members are skipped. | `gzip_may_end_with_zeros_but_not_with_other_bytes` |
| `zstd --long=31` | The decoder's default limit is 27. | The limit is 31. An upload's window is still a file, of at most an eighth of the free space. | `zstandard_frame_may_have_the_largest_window` |
| Parameters above 128 KiB | Linux's limit of an argument. | `--parameters-file` | `test_parameters_come_from_a_file` |

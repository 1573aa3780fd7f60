# B369: five defects of CSV: fractions, quoted titles, two delimiters, `charset` and `.csv` outputs

- **Found by:** the independent test of the fixes to jobs and files. The first is a regression of the fix of B325.
- **Symptom:** `word,-0.75,0.125` under `word,0,1` was refused as a header. After the title `"Acme" stock`, a second title
  was stored, and so was the header `key;price, net`. A body with `charset=iso-2022-jp` was stored with its escapes. `export
  --output x.csv` wrote JSON Lines, whose import failed.
- **Cause:** Any number could follow a numeric title. A syntax error ended the title rows. Only a row of one cell was split
  by other delimiters. `charset` and the extension of an output were ignored.
- **Fix:** A fraction follows only a smaller integer title, and none if a title is `0`; `size,10.5,11` after `size,9,10` is
  still a header. An invalid title is read without quoting. The first cell and the key cells of a row without numbers are
  split by other delimiters than `|`. A `charset` that is not compatible with ASCII is the encoding, or refused. An output is
  refused if an import would read its name as another format.
  [B413](B413-csv-cell-resembles-header.md) has narrowed the rules for fractions and first cells.
- **Test:** The last three tests of `csv_ambiguity.rs`, `extension_of_a_format_that_is_not_written_is_refused` and
  `test_charset_that_utf_8_would_misread_is_the_encoding`.
- **Cost:** The key `key;a` under the title `key` is refused in a row without numbers. Other charsets stay ignored, because
  clients label UTF-8 as `iso-8859-1`; invalid UTF-8 is refused with a hint.

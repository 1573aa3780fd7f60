# B83: a row that resembled the header was skipped

- **Found by:** the independent test of connectors.
- **Symptom:** Under the header `id`, the country `ID` launched no program.
- **Cause:** Repeated headers were compared without letter case, also with a single column, and also with `--columns`.
- **Fix:** With one column, such a row is data. If it repeats the title exactly, it is ambiguous and refused.
- **Test:** `cell_that_resembles_the_only_title_is_not_dropped` in `csv_ambiguity.rs`.
- **Cost:** Concatenated files of one column must lose their later headers.

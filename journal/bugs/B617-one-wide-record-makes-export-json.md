# B617: one wide record still turned a Parquet export into JSON

- **Symptom:** 200,000 records of 3 fields and one of 990 gave a JSON column, in which readers compare numbers as text (B486).
- **Cause:** The cells of a batch were limited by widening the type. So the schema depended on the rows in 1 MiB of text, or in 128 KiB over HTTP.
- **Fix:** A wide batch is divided instead. An import no longer formats the null fields of a value that its shape drops.
- **Test:** `one_wide_record_leaves_the_others_typed_in_bounded_batches`.
- **Cost:** Each row has a cell in every field. The table has client CPU seconds of single runs of a debug build, for those 200,000 records.

| Fields of the wide record | Export before | Export after | Import before | Import with divided batches | Import that also skips nulls |
|---|---|---|---|---|---|
| 150, a struct before too | 1.4 | 1.4 | 12.0 | 11.7 | 1.9 |
| 990, JSON before | 0.6 | 4.3 | 0.8 | 66.1 | 11.8, of which 10.5 are wall time |

**The import's cost.** A profile showed slices and encoders of 990 columns for each block of about 60 rows. Fields without a value in a batch now get the type `Null`,
which makes the blocks about 8 times longer (`fields_without_values_do_not_shorten_the_blocks`). In two runs each, the import took 12.2 and 12.8 CPU seconds before (release build), and 3.0 and 3.6
after (debug build); as JSON it takes 0.6. The largest remaining part is the decoding of one definition level for each cell.

# B87: a slow feed changed the type of a column

- **Found by:** the project and the independent test of connectors.
- **Symptom:** One column had `""`, 1200 and null, or both ints and floats, depending on timing.
- **Cause:** Later blocks of the sample could change a type after rows were stored.
- **Fix:** Stored cells fix the type. A later cell that needs another is refused with its line and the `--column-type` that
  reads it. Storing null for an undecided empty cell was rejected: it is wrong if the column turns out to be text.
- **Test:** `feed_cannot_change_the_type_of_a_column_whose_cells_are_stored`.
  `feed_is_stored_as_it_arrives_and_sigterm_discards_only_an_incomplete_line` asserted the change of type, and now declares
  both columns.
- **Cost:** Such feeds need `--column-type`.

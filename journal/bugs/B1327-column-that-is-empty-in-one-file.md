# B1327: a numeric column that was empty in one file was `""` there, and `null` elsewhere

- **Found by:** independent testers.
- **Symptom:** Two empty cells of one column had different values, without a warning.
- **Cause:** A column without a sampled cell was text in its file, whatever the other files said.
- **Fix:** It has the type of the first file in which it has a cell. The client samples the files of its list for that, only as far as needed. For a
  URL, each split flags its empty columns, and the coordinator parses it again with the types of all splits. The flags are keys without types in the
  released `PieceContext`, so no format has changed. Storing `null` in every such column was rejected, because a column of text would then have the
  same bug.
- **Other callers:** `run --inputs` takes both paths too. A single file or stream has no other files.
- **Cost:** If a column is empty in every file, the client reads the first 8 MiB of each once more before its first row. The nodes parse a split twice
  if it has an empty column that is no text elsewhere. A cell after the sample must now fit the type.
- **Test:** `test_empty_column_has_the_type_of_the_first_split_with_a_cell`, and the case "column that is empty in some files" of
  `test_every_route_has_the_expected_outcome`.
- **Later:** B1472 and B1474 keep the earlier conversion for operations and jobs of version 4.

# B1472: during a rolling upgrade, the empty cells of one CSV column became both `""` and `null`

- **Found by:** an independent tester.
- **Symptom:** With one upgraded node of three, 18,000 empty cells of one file became 2,093 nulls and 15,907 empty texts. It is a regression of B1327.
- **Cause:** The conversion depended on the release of the node that parsed a split.
- **Fix:** The stored listing says which conversion each split has. `Split::Objects` keeps that of version 4, also without the refusal of B1469, and
  `Split::ObjectsWithSharedTypes` is produced only once version 5 is active. A member of the import's plan was rejected, because the repeat of an
  `--operation-id` would then have another definition.
- **Other callers:** `run --inputs URL` takes two operations, so the client chooses once and puts `shares_column_types` into both plans.
- **Cost:** Until the activation, the nodes and a new client convert such a column differently.
- **Test:** `import_of_a_url_has_the_csv_conversion_of_the_active_version`.

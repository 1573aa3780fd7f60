# B1475: ordinary directories were refused as tables of Databricks or Iceberg

- **Found by:** an independent tester.
- **Symptom:** A correction beside a committed part, a marker `_started_at`, or `metadata/parcels.metadata.json` failed the import. It is a regression
  of B1460 and B1323.
- **Cause:** Any suffix counted as a transaction id, a file without an id as uncommitted, and any `*.metadata.json` as Iceberg's.
- **Fix:** An id is `N` or `vacuumN`, and a file without `-tid-` belongs to no transaction. Iceberg's names are `vN.metadata.json` and
  `N-UUID.metadata.json`.
- **Other callers:** The other logs have fixed names.
- **Cost:** None. A committed part that was renamed is still refused, as a missing file.
- **Test:** The cases "file without a transaction id", "markers of another tool" and "metadata of another tool" of
  `test_every_route_has_the_expected_outcome`.

# B1246, B1333: `meshvm chaos` rejects a right `gas_exhausted` result

- **Found by:** One run without node faults, in which a program ran out of gas in the first write of a return to a partition. An independent tester found it again, and estimated that it failed 1.5% of the runs of the chaos test.
- **Cause:** The checker previewed that stop on a copy of the head alone. The copy lacked the entries that the program had scanned earlier, so the write raised `ConflictError` 29 units of gas before the limit.
- **Fix:** The copy also has the program's entries. On the saved history, the preview then gives the node's result exactly, with the same line and usage. The nodes were right.
- **Test:** `preview_of_a_return_to_a_partition_has_no_conflict_in_its_first_write`.

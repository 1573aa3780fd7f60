# B1440: some plain copies of a dict had no ETag

- **Found by:** an independent tester.
- **Symptom:** After a later read of the key, `put` accepted a stale `dict({...}, **record)`, `other.update(**record)`, `record | OrderedDict(...)` or `{} | Subclass(record)`, although the manual names `dict`, `dict.update` and `|` as plain copies.
- **Cause:** `**` passes entries and not their dict, and the library's operators assign one key at a time.
- **Fix:** In VM version 2, a call of `dict` or `dict.update` with `**` merges the ETags of that dict. The return of each library function that implements `|`, `dict` or `copy` merges those of its parameters (`machine/copies.rs`).
- **Other callers of the rule:** The test lists every documented copy, with and without the class runtime. `OrderedDict(record)` and the `**` parameter of a program's own function stay other values, because programs update those item by item. B1449 adds their refreshes.
- **Cost:** 4 gas for each such return.
- **Test:** `dict_keeps_its_etag_through_copies_and_changes_in_place`.

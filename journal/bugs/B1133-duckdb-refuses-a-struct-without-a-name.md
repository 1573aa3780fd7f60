# B1133: DuckDB refuses the export of a dict whose only key is empty

- **Symptom:** DuckDB 2.0.1 fails with `Can't remap type TUPLE(BIGINT)` for `{"a": {"": 1}}`.
- **Cause:** It takes a struct whose only field has no name for a tuple. With a second field it reads the file.
- **Fix:** Inference gives such a dict the JSON type, and a declared schema with such a struct is refused.
- **Test:** `dict_whose_only_key_is_empty_is_json_text`.

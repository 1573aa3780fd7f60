# B151: a file with other categories in each row group was refused

- **Found by:** the independent test of clients and connectors.
- **Symptom:** "dictionary key overflow".
- **Cause:** A batch spanned row groups, whose categories together exceeded the key type.
- **Fix:** Dictionaries are read as their value types (B62).
- **Test:** `test_categories_of_any_type_and_of_each_row_group_are_imported`.

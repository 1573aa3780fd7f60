# B81: extension types were stored as their physical values

- **Found by:** the independent test of connectors.
- **Symptom:** A pandas Period became 674, and a Polars object its memory address.
- **Cause:** The encoder dispatched on the storage type. Polars exports objects as 8 bytes without any marker.
- **Fix:** Unknown extension types, and Parquet's BSON, VARIANT and geometry types, are refused with the column's name.
  `arrow.bool8` is a bool, and ENUM is text. The Python client checks a Polars frame's own schema.
- **Test:** `test_type_with_an_unknown_meaning_is_refused`.

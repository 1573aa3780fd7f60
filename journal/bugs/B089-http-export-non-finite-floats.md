# B89: an HTTP export and its import turn NaN and infinities into strings

**Found by** the project itself.

**Symptom.** `GET /v1/records`, posted again, stored `"NaN"` for the float.

**Cause.** Strict JSON has these floats as strings, and nothing told them from text.

**Fix.** Such a row gets the member `non_finite_floats`, a tree of the keys and indexes that lead to them, which every import
of JSON Lines applies. Literals would break strict parsers that read 0.2.0's responses. A list of JSON pointers repeats a
long key for each float below it.

**Test.** `test_export_with_non_finite_floats_imports_unchanged` in `python/tests/test_http_limits.py`.

**Cost.** A block with the text `NaN` or `Infinity` is parsed once more. Exports of 0.2.0 cannot be repaired.

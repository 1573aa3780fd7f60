# B183: the library could not compare equal timezones

- **Found by:** the independent test of the fix of B5, which caused it.
- **Symptom:** `groupby`, `deque.count` and `in` on equal fixed offsets ended with `UnsupportedError`.
- **Cause:** The refusal of `is` on such timezones also met the library's own `a is b or a == b`.
- **Fix:** Only the program's own `is`, and `operator.is_` and `is_not`, are refused. The VM decides by the instruction's line,
  because programs in flight keep the library that they were compiled with.
- **Test:** `library_compares_equal_timezones_although_their_identity_is_unsupported`.
- **Cost:** None known.

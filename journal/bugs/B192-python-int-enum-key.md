# B192: `get` missed a key that is a member of `(int, Enum)`

Found by the independent test of the fixes to jobs. `import_records` stored the key "5", and `get` with the same member
returned `None`. Also, `delete_jobs(prefix=[])` selected every old job.

**Cause.** `format_value` took the value only of subclasses of `str`, and only two filters refused an empty list.

**Fix.** Subclasses of `int` are formatted as their number. Every job filter, and `partitions`, refuses an empty list.

**Test.** `test_int_enum_member_names_the_record_that_it_has_imported`, `test_empty_filter_is_refused`.

**Cost.** None.

# B154: enum members, int keys and empty filters selected something else

Found by the independent test of the clients. `get` returned `None` for a record that was imported under the same `(str,
Enum)` member or int. `delete_jobs(outcome=[])` deleted every old job.

**Cause.** Options were formatted with an f-string, which gives `Name.MEMBER`. `get` looked its original key up among strs.
An empty list gave no option.

**Fix.** A subclass of `str` is passed by its value, also in the client's settings, and `get` compares the formatted key. An
empty `outcome` or `status` raises `ValueError`.

**Test.** `test_enum_members_and_ints_name_the_records_that_they_have_imported`, `test_empty_filter_is_refused`.

**Cost.** None.

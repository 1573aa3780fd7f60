# B92: `testing.Store` refused an `add` whose field name came from a record

Found by the independent test of the connectors. `for name, cents in get("charges").items(): add("totals", name, cents)` failed with
`TypeError: field must be str, not _FieldName`, and completed on a cluster.

Cause: the store marks the keys of a record with a subclass of `str`, and `add` compared exact types. In the other direction, the
store lacked the limits on records, results, nesting and a stop's writes, and the checks of `scan`'s arguments. `SystemExit` and
`FileNotFoundError` escaped from `Store.run`.

Fix: `add` accepts subclasses other than `bool`. The limits apply to the size in MessagePack, and those exceptions are results.
`type(key) is str` stays false for a record's keys, because the mark is what detects copies.

Tests: `test_add_accepts_a_field_name_from_a_record_and_an_int_subclass`, `test_program_fails_where_it_would_on_a_cluster`.

Cost: each write in a test traverses its value once more.

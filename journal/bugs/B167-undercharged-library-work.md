# B167: three kinds of work far exceeded their gas

Found by the independent tests of the language and of execution.

| Case | Cause | Fix |
|---|---|---|
| `json.loads` of 120 nested dicts with duplicate keys: 69 ns per gas | Each level parsed its values again to merge the keys | The values are located by the known keys: 3 ns per gas |
| Compiling `(?:ab\|ab\|...){3000}`: 56 ns per gas | Gas counted states, and equal alternatives add none | Gas, and the limit on the automaton, also count the expanded pattern |
| A worker's scan retained every record that its stop had deleted | Pages are freed only between two accesses | A new page omits the records that the stop's writes hide |

The times are from a debug build. Tests: `compiling_repeated_equal_alternatives_is_charged_and_bounded` and
`scan_does_not_retain_the_records_that_its_stop_has_deleted`. The first case changes only time, so it has no test of its own.

Cost: a page in which the stop has written is copied once more.

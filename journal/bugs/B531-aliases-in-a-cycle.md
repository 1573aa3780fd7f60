# B531: a cycle of imports lost type aliases and `TYPE_CHECKING`

- **Symptom:** Within a cycle, `Counts = Tally[str]` was no type alias if another file had `from collections import Counter as Tally`, and a re-exported
  `TYPE_CHECKING` was refused. Both work in 0.2.0. A comparison of that release with 027f131, on 13 kinds of names in three kinds of cycles, found no other.
- **Cause:** The fix of B6 made the files of a cycle read variables, and the compiler forgot what those hold.
- **Fix:** It remembers that. An import checks the variable, and then binds the constant.
- **Test:** `cycle_of_imports_keeps_type_aliases_and_type_checking`.

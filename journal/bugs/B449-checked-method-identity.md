# B449: `dict.__init__` as a value ended every program with a `(dict, Enum)`

- **Found by:** the independent test of the fixes to modules. The fix of B6 caused it.
- **Symptom:** The enum was refused for its constructor, and `bool.__hash__ is int.__hash__` was false.
- **Cause:** `enum` compared the checked copy of the method with that of `object`, and `bool` found the shared function before the copy of `int`.
- **Fix:** `enum` compares with the method of the builtin base, and `bool` gets the copies of `int`. It costs nothing.
- **Test:** `method_that_is_passed_as_a_value_keeps_its_identity_in_enums_and_bool`.

# B353: `dict.__getitem__(self, key)` took 2.6 times its gas, and one more frame

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** Programs that work in 0.2.0 exhausted the default gas, or the depth of recursion.
- **Cause:** The fix of B6 sent each such call through a Python function that checks the receiver.
- **Fix:** If the receiver is a variable, the check is an inline `isinstance`. Other receivers, and the methods of `object`,
  still take the function.
- **Test:** `call_of_a_builtin_method_by_its_type_costs_about_as_much_as_one_by_super`.

# B353, B382: `dict.__getitem__(self, key)` took 2.6 times its gas, and one more frame

- **Found by:** the independent test of the fixes to conflicts.
- **Symptom:** Programs that work in 0.2.0 exhausted the default gas, or the depth of recursion.
- **Cause:** The fix of B6 sent each such call through a Python function that checks the receiver.
- **Fix:** If the receiver is a variable, the check is an inline `isinstance`.
- **Test:** `call_of_a_builtin_method_by_its_type_costs_about_as_much_as_one_by_super`.
- **Remainder (B382):** The independent test of the fixes to values found that other receivers and the methods of `object` still
  took the function, and that the inline check preceded the evaluation of the arguments. Computed arguments now go to temporaries
  first, and the check is inline for every receiver. Tests: `call_of_a_builtin_method_by_its_type_needs_no_library_call_for_any_receiver`
  and `call_of_a_builtin_method_by_its_type_evaluates_all_arguments_before_it_checks_the_receiver`.
- **Cost:** A loop over `dict.__getitem__(tariff.rates, "kg")` takes 58 gas per iteration, against 142 before and 44 in 0.2.0.

# B454: a file below a cycle of imports lost its constants

- **Found by:** the independent test of the fixes to modules. The fix of B6 caused it.
- **Symptom:** A loop did not close `def read_rows(limit=PAGE_SIZE)`, and a re-exported `TYPE_CHECKING` was refused. Both work in 0.2.0.
- **Cause:** Every file that a cycle reaches counted as circular if it imported another file.
- **Fix:** It must also reach a cycle. It costs nothing.
- **Test:** `module_below_a_cycle_keeps_its_constants`.
- **Remainder:** Within a cycle, such a default was still a variable. A loop now closes the generator of any top-level function that has one definition and no decorator,
  whatever its defaults. Test: `loop_closes_a_generator_whose_default_is_a_constant_of_its_cycle`.

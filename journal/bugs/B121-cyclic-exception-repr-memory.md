# B121: `repr` of a cyclic exception took gigabytes

Found by the independent test of the language. `error.args = (error,) * 4_000_000; repr(error)` took each leader in turn past 2 GiB.

Cause: as in CPython, an exception is exempt from the check for cycles. Each of the 400 levels kept its own copy of the
arguments, outside the heap and its limit.

Fix: lists, tuples and arguments are read in place. Dicts, sets and `json.dumps` still copy, but each container at most once per
path, because they check for cycles. This costs nothing.

Test: `repr_of_a_cyclic_exception_does_not_copy_its_arguments_at_each_level`, which counts the copies by their gas.

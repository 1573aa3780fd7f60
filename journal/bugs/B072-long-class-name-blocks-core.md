# B72: a long class name made `isinstance` slow without gas

Found by the independent test of the language. 10,000 calls with a `namedtuple` whose name had 4 MB blocked every leader in turn.

Cause: the test for a type fetched its name, which validated all of it as UTF-8.

Fix: `is_type` reads no name. A new class's name is limited to 512 bytes, and the uncharged readers of names truncate the longer
ones of earlier modules and states. So does a traceback, which reached 25 MB with long function names.

Tests: `class_name_is_bounded`, `traceback_is_bounded_for_any_function_name`.

Cost: `namedtuple` and `Enum` refuse a longer name.

# B4: `put_many` erased the attributes of an instance of a dict subclass

Found by the independent test of the language. After `put_many({key: Account(get(key))})`, `account.fee` fell back to the class
attribute, and a wrong record was stored. A later write of the value conflicted with the program's own.

Cause: `get_origins` unwrapped an instance and `set_origins` did not, so the origin replaced the instance's attribute dict.

Fix: both locate the field with `find_origin_holder`. Of the other data functions, `get_many` read an instance of a str
subclass character by character; it now refuses that as it refuses a str. This costs nothing.

Tests: `put_many_keeps_the_attributes_of_an_instance_and_makes_it_current`, `data_functions_treat_an_instance_as_its_builtin_base`.

# B345: importing a submodule did not rebind its package's variable of that name

- **Found by:** the independent test of files and clients. 0.2.0 has it too.
- **Symptom:** With `rates = None` in `shop/__init__.py`, `shop.rates` stayed `None` after `import shop.rates`. In CPython it
  is the module.
- **Cause:** Modules are resolved at compile time, and the name of the package took precedence.
- **Fix:** Such an import is a compile error, because no variable can hold a module. It is accepted if the package assigns
  the name after its top level has imported the submodule, also indirectly, as in `from .quote import quote`.
- **Test:** `import_that_would_rebind_a_name_of_its_package_is_refused`.
- **Cost:** The import is also refused if the program never reads the name afterwards, or if the package imports the
  submodule only through a call.
- **Remainder:** An import or assignment in a branch that was not taken counted as executed, so the program read the variable where
  CPython has the module. The compiler cannot know the branch, and a refusal would break `try: from .fast import fast`. The first import of
  the submodule now assigns a marker to such a variable, and reading the marker ends the program with `UnsupportedError`. Test:
  `variable_of_a_package_is_not_read_after_a_submodule_has_replaced_it`. Of 1,000 generated packages, 59 had a wrong result before, and none has now.
  Each read of such a variable takes one more comparison.
- **Packages within an alias:** `import shop.util.text as text` bound the module although `shop.util` was a variable, where CPython raises `ImportError`. Each
  package of the name is now checked, and the program ends with `UnsupportedError`. That had been tried and dropped, because it removed the 6 wrong results
  of 1,500 generated packages but ended 2 that matched CPython. A wrong result is worse. Test: `alias_cannot_pass_through_a_package_that_a_variable_has_replaced`.

# B530: a submodule was an attribute of its package before its import

- **Symptom:** After `import shop`, `shop.api.RATE` gave the constant although nothing had run `shop/api.py`. CPython raises `AttributeError`. So it was with
  a module that another file of a cycle had not imported yet. An unassigned variable of a module raised `NameError` instead of `AttributeError`.
- **Cause:** The compiler resolves a path of modules once.
- **Fix:** Such a path checks a flag, unless an import certainly precedes it; see [unbound names](../decisions/unbound-names.md).
- **Tests:** `submodule_is_no_attribute_of_its_package_before_its_import` and `random_imports_match_cpython_or_are_refused`.

# B686: a special method with a computed name did not check its receiver

- **Symptom:** `getattr(str, f"__{name}__")(1, 2)` returned a value where CPython raises `TypeError`.
- **Cause:** Builtin types share these functions, and the compiler makes checked copies only for the names in the source (B6).
- **Fix:** `getattr` returns a checking wrapper for a shared function, the same one at each lookup. It takes one more native call.
- **Not built:** Copies of all methods for each program with a computed `getattr`, which would be hundreds of functions.
- **Test:** `test_special_methods_with_computed_names_check_their_receiver`.

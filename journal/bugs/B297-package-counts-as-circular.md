# B297: the modules of an ordinary package counted as circular

- **Found by:** the independent test of the fixes to the VM and to execution. The fix of B6 had caused it.
- **Symptom:** A valid program ended with `UnsupportedError`, and an unsupported pattern was not refused before the launch.
- **Cause:** The implicit import of a module's own package closed a cycle, so its constants became variables.
- **Fix:** That import counts only if the module imports a variable from the package.
- **Test:** `modules_that_their_package_imports_keep_their_constants`.

# B442: on Python 3.13, a `run` statement with keyword arguments kept its results in memory

- **Found by:** the independent test of clients and connectors.
- **Symptom:** 6,000 discarded results of 100 KB took 677 MiB, against 129 MiB on 3.11.
- **Cause:** From 3.13 on, the keyword names are a constant before `CALL_KW`. The check of B248 took it for the callee.
- **Fix:** That constant is skipped.
- **Test:** `test_statement_that_calls_run_is_direct`, which fails without the fix on 3.13. CI runs only Python 3.11.

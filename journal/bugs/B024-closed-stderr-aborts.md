# B24: the client aborted when its stderr had no reader

Found by the independent test of jobs. `run ... 2>&1 | head -1` ended with SIGABRT before its final commits.

**Cause.** `eprintln!` panics on a write error, and panics abort.

**Fix.** The executable shadows `eprint!` and `eprintln!` with macros that ignore the error, so later uses are covered too.

**Test.** `run_whose_stderr_has_no_reader_succeeds`.

**Cost.** None.

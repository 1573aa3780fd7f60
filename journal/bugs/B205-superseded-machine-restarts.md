# B205: A replaced machine under a service manager displaces its replacement

Found by the independent test of the [fencing of processes](B025-replaced-machine-returns.md). The old machine exited as superseded, and was started again
every 2 s. At the replacement's first pause it took over, and the replacement then exited at every start.

**Cause.** Nothing recorded that the directory was superseded.

**Fix.** The node writes the file `superseded`, and does not start while that exists. A directory that no peer has ever admitted gets no such file, so a
replacement that starts before the old process has ended succeeds later.

**Test.** `replaced_process_that_returns_stops_and_says_why`.

**Cost.** To use such a directory again, the operator deletes the file.

**Check of the test.** The test fails when the node ignores the file: the restarted old process does not exit.

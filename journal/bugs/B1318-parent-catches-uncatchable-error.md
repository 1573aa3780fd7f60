# B1318: a child's uncatchable error became a catchable `ChildError`

- **Found by:** an independent tester.
- **Symptom:** A parent skipped a child's `UnsupportedError` like any failure, and completed with a total of 4 instead of CPython's 12.
- **Cause:** The join made only exhausted budgets final.
- **Fix:** In VM version 2, a child marks its outcome if an exception has ended it. Any failure without that mark ends the parent, and its ancestors. The type's name would not do, because a program can raise `MemoryError` itself.
- **Other callers of the rule:** The limits on memory and state, a corrupt state, a panic of the VM, and an exception in the replay of a top level. The default is to end, so a node needs no code for the failures that it reports.
- **Cost:** One byte in the stored outcome of a failed child.
- **Tests:** `uncatchable_error_of_a_descendant_ends_the_program` and `failure_that_the_host_reports_for_a_child_ends_the_program`.

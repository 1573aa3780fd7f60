# B1330: An interrupted iterator skips rows

- **Found by:** an independent tester.
- **Symptom:** After Ctrl-C, a second `iter_batches()` yielded a cursor that covered up to 8,626 changes which no batch had.
- **Cause:** An iterator closed its call only if the interruption came while it waited. The changes that `iter_batches` had collected were lost with its frame. So was a row that `next` had taken from the buffer, in every iterator.
- **Fix:** Each frame that holds a row closes the call if an exception passes through it, so the next read raises `MeshvmError`. That is `Stream`, `Run`, `FeedReader` and `iter_batches`.
- **Limit:** A row that an iterator has returned is the caller's, also if the interruption comes before the caller has stored it.
- **Test:** `test_iterator_is_complete_or_closed_after_an_interruption_at_any_line` interrupts at each line of the package in turn.

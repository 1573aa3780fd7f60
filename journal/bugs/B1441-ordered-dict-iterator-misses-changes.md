# B1441: the iterator of an `OrderedDict` missed a multiple of 8,192 changes

- **Found by:** a lead of an independent tester, confirmed against CPython.
- **Symptom:** After exactly 8,192 insertions and removals that left the length unchanged, the iteration continued, where CPython raises `RuntimeError`.
- **Cause:** An iterator compared one word with the dict's, whose modification count has 13 bits.
- **Fix:** In VM version 2, the dict shares a token object with its iterators, and drops it whenever the count wraps.
- **Rejected:** More bits, of which the word has 4 to spare, and counting only the first change after each new iterator. Both only make the coincidence rarer.
- **Other callers of the rule:** A plain dict or set has the same count. CPython checks only their length, so it raises nothing there either, and the VM's `UnsupportedError` for such a loop can still be missed.
- **Cost:** 3 or 4 words for an `OrderedDict` that has been iterated, which is then not packed at a hop, and one word per iterator. A step of any table's iterator has one more comparison.
- **Tests:** `test_iterator_notices_any_number_of_changes` and `test_iterator_continues_after_a_put_of_its_table`.

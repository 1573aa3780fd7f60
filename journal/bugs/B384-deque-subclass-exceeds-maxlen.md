# B384: a subclass of `deque` with its own `__len__` exceeded its `maxlen`

- **Found by:** the independent test of the fixes to values. The fix of B179 for deques caused it.
- **Symptom:** A window with `maxlen=3` had five items after `extend`.
- **Cause:** `extend` called `len(self)`, which the subclass overrides. So did `index`, `insert` and `rotate`.
- **Fix:** These methods take the lengths of the deque's own lists.
- **Test:** `deque_keeps_its_maxlen_if_a_subclass_overrides_len`.

# B488: resizing an `OrderedDict` in a loop's last iteration raised

- **Symptom:** `RuntimeError`, where CPython ends the loop. 0.2.0 has it too.
- **Cause:** An `OrderedDict` used the iterator of its dict, which checks for changes before it looks for the end. CPython's finds each key one step early.
- **Fix:** One bit of the dict's modification count marks it as ordered, so its views have the rule too. Such a dict drops trailing removed entries,
  so the iterator's stored version tells whether it has returned the last key, and the fast path is unchanged.
- **Not built:** View classes in Python. They would lose the set operations, and an overridden `items` cannot be stored.
- **The rest of the class:** `move_to_end` of the key at that end, `deque.reverse`, `*= 1` and `clear` of an empty deque count as no change, and `rotate(0)` as one.
  A reversed `deque` ends after its last item. Any other change of an `OrderedDict` raises `RuntimeError`, also one that keeps its size.
- **Test:** `mutation_during_iteration_matches_cpython` applies each mutation at each step, for each container and iterator.

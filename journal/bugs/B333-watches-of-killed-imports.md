# B333: the watches of killed imports kept their memory

- **Found by:** reading the fix of B235.
- **Symptom:** In a unit test, 1,000 imports that were refused once and never returned left 1,000 watches. Each has up to 1,024 key hashes
  outside the memory budget, and each write of the shard searches them all. It was not shown on real nodes.
- **Cause:** A watch ended only with a write to its keys or its import, or with the leadership.
- **Fix:** Beyond 64 watches, a leader drops the oldest unprotected ones. That is safe, because a watch only makes a batch acceptable.
- **Test:** `watches_of_killed_imports_are_bounded`.
- **Cost:** A client that needs over 3 s for its confirmation may be refused once more.

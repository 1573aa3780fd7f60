# B601: a key that the same stop had read could conflict

- **Symptom:** A lone program read 300,000 keys in a stop at an evicted partition, and its `put` of the first one raised `ConflictError`.
  The manual said that a read in the writing stop is enough.
- **Cause:** A stop forgets its own reads beyond 4 MiB. The default gas pays for 19 million `get`s, which would take about 1 GB outside the heap.
- **Contract:** The manual states the limit. The error is explicit, and a `get` just before the write avoids it.
- **Test:** `stop_forgets_its_own_reads_beyond_their_limit`.

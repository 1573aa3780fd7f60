# B218: HTTP imports that wait for a lock block the imports of other partitions

**Found by** the independent review of the fix of B124, which widened it.

**Symptom.** While 5 imports with rows of 3.5 MB, or 40 with small rows, waited for a locked record, an import of 200 KB into
another partition got no response from that node.

**Cause.** A parsed block kept its permit while it waited for its import's stalled part of the window.

**Fix.** After 100 ms the block moves to a file and returns its bytes. An import parses no further block meanwhile. A row
above 1 MiB may exceed the window, so its value moves to a mapped file until its shard accepts it. A quota of 32 MiB for such
rows was tried first: once waiting rows had filled it, other long rows waited for the lock too. With 150 blocked imports of
rows of 3.5 MB, the node now had 117 MiB, another long row took 0.08 s, and the peak after the release was 449 MiB (one run).

A waiting import of a large Parquet file still kept one of the four readers (B334).

**Test.** `test_imports_that_wait_for_a_lock_block_no_import` and `test_many_long_rows_that_wait_for_a_lock_block_no_long_row`
in `python/tests/test_http_limits.py`.

**Cost.** Long rows, and the blocks of a busy node, pass through an unnamed file in the data directory. Each import may exceed the window by one
batch of up to 1 MiB.

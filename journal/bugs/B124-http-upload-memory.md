# B124: uploads are admitted by their size on the wire, and take over 1 GiB

**Found by** the independent tests of the connectors and of access and limits.

**Symptom.** 40 gzip imports of 258 KB took 1,500 MiB, and 4 launches of 1.2 million inputs 1,100 MiB. 40 first calls with a
table at the top level took 2,800 MiB.

**Cause.** Imports needed a permit only after 256 KiB of compressed bytes, and each had its own window and set of keys. A
launch was charged its body, a ninth of its memory. Calls and retries compiled without a permit.

**Fix.** Each block of over 128 KiB of decompressed text takes a permit until its rows are in a window that all imports
share. An incomplete long line waits in a file, so a slow client holds no permit. Large launches keep their inputs in a file,
and take turns while their ids are in memory. `compile_job` admits two small and two large programs at a time. With permits
alone, 40 imports still took 770 MiB: mimalloc keeps freed rows for their thread, and a waiting thread's buffer of 128 KiB
pins a page of megabytes. So each block is parsed on a thread of its own, and its pieces are joined only after the permit.
A feed keeps its Zstandard window while it waits for its client, so a permit would block others. A window above 2 MiB is a
mapped file instead, through libzstd's allocator interface. Five feeds with windows of 128 MiB leave the node at 20 MiB.

**Test.** The tests `test_compressed_imports_...`, `test_imports_with_large_zstandard_windows_...`, `test_launches_of_many_small_inputs_...` and
`test_calls_that_compile_stay_within_the_memory_budget` in `python/tests/test_http_limits.py`.

**Cost.** A thread start per block of an HTTP import. Long lines and the inputs of large launches pass through an unnamed
file in the data directory, and so does a large Zstandard window. Its decoder needs `unsafe`.

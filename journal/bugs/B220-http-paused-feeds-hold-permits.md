# B220: slow HTTP feeds hold the block permits while they wait for their clients

**Found by** the independent review of the fix of B124, which caused it. No release has it.

**Symptom.** Beside 40 feeds that each sent 150 KB every 2 s, a row was readable after 3.9 s, and an import of 3 MB took 17.6 s.

**Cause.** A block took one of three permits at 128 KiB, and then waited 300 ms for further lines.

**Fix.** A block takes its permit once it is complete. The sample of a CSV file collects in a file from 512 KiB. The two
figures are now 0.3 s and 0.09 s.

**Test.** `test_feeds_that_pause_within_large_blocks_block_no_import` in `python/tests/test_http_limits.py`.

**Cost.** An import holds up to 512 KiB of text outside the quota, instead of 128 KiB.

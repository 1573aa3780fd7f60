# B1356: Deleting 1 GB of cold results blocks a node for 48 s

- **Found by:** an independent tester, with 4,000 results of 250 KB that were not in the page cache.
- **Symptom:** A node answered nothing for 48 s, and four elections started.
- **Cause:** A step of the purge was limited only by its number of keys, and the scan verified each value, page by page.
- **Fix:** `scan_keys` reads only the last page of a large value, and a step ends after 1 MiB of pages.
- **Other callers of the same rule:** the sweep of links also uses `scan_keys`. The deletion of before-images still reads their values.
- **Cost:** A step still waits for up to 256 cold pages on the core's thread.
- **Test:** `step_of_a_purge_reads_a_bounded_part_of_the_results`, `deletions_and_scans_of_keys_do_not_read_large_values`.

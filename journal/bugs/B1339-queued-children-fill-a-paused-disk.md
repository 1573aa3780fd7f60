# B1339: Deleting wide trees fills a paused disk

- **Found by:** an independent tester, with six calls of `map_parallel` of 100,000 items each.
- **Symptom:** That of B1338.
- **Cause:** Each queued child of a cancelled job got a stop, a link and a stored result. A fork that arrived after the cancellation still queued all its children.
- **Fix:** Below the reserve, children end by ranges and get no result; the join of a cancelled job counts a missing one as cancelled. The fork of a cancelled job ends the parent, unless a restore has brought children.
- **Other callers of the same rule:** launches (B1338).
- **Cost:** `job trace` does not list a child that has ended in a range.
- **Test:** `wide_tree_is_cancelled_on_full_disks`.

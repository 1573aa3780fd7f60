# B903: the cut of a coordinator that fails while it opens it stays until its timeout

An independent tester reproduced it with real processes. A coordinator stored the id of its cut only after the cut was open, so its successor could not close a cut whose opening was interrupted. The shards closed it after 60 s under one leader, as they do for a client that has died.
Until then a backup's cut made `job delete` wait, and kept links and before-images. With a fault every 3.5 s on five nodes, two deletions gave up after 120 s, although the later backups succeeded. No answer was wrong.

It added a minute to a third of the runs of the chaos test.

- **Fix:** The ids of one opening share their upper 64 bits. The coordinator stores the first as a step before any shard gets it. A later opening, or the abort of the operation, sends `CloseSeries` for each
  stored id. That also covers an error between the opening and its record, which needs no failover. It costs one commit of the metadata shard per export or backup. While version 4 is active, it sends `Close` for the first id instead.
- **What remains:** A cut still lasts until its timeout if a shard does not answer its `Close` for 5 s, or if a paused coordinator completes an opening after its successor's `CloseSeries`.
- **Rejected:** Ids derived from the operation's nonce need no commit, but a recovery of shard 0 could use one twice.
- **Tests:** `successor_closes_the_cuts_of_coordinators_that_failed_while_opening_them` and `closing_a_series_closes_all_its_attempts_and_no_other_cut`.

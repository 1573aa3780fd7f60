# B472: slow exports made a scan on a fast link fail

- **Found by:** the independent test of imports and exports on slow links. A regression against 0.2.0, which the fix of B425 made worse.
- **Symptom:** While 16 exports shared 2 Mbit/s, another client's scan of 2 MB failed after 120 s: "the node's queue of unread responses is full".
- **Cause:** Each export requests a page of every shard, so a few slow connections held the whole total (1/8 of the memory budget), and took
  each freed part again. Other queues were guaranteed 128 KiB, less than a page.
- **Fix:** A further 1/8 of the budget admits only responses to queues that hold less than 128 KiB, so a slow connection gets one page of it at a time.
  Beside those exports, or 6 with records of 3 MB, the slowest of 23 scans takes 0.2 s (one run each).
- **Tests:** `clients_that_fill_the_response_quota_block_no_page_of_another`, which fails without the fix, and
  `headroom_admits_one_large_item_per_queue_and_is_bounded`.
- **Cost:** Unread responses can take 1/4 of the budget instead of 1/8. The queues to peers are unchanged.
- **Still open:** Enough slow connections fill the headroom too: by calculation, at the default budget, at least 64 with pages of 1 MiB, or 16
  with records of 4 MiB (`any_number_of_slow_queues_blocks_no_large_item_of_another`, an expected failure). Each holds a whole page, so any
  bound on memory limits their number, unless the node disconnects clients that still read, which was B425. Smaller pages would raise the
  limit only for small records, and were not tried.

# B659: `job list` asked every shard for each earlier job with failures

After a loss of catalog entries, the list sent one request per such job to every data shard, and waited for a stalled shard for the whole
request timeout. It now asks each shard once for all origins, under the list's own timeout, and reports those jobs as `unavailable`. Test:
`list_after_a_loss_of_catalog_entries_does_not_wait_for_a_stalled_shard`.

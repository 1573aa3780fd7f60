# B853: a restored tree that is cancelled omits the writes of its children

A restored parent forks again, and its join adds up the gas and the writes of its children. A home ended the fork of a cancelled job at once, as if no child had started. So a backup whose cut fell into a
`job cancel` gave results such as `write_count` 1 for 30 stored writes, in 103 to 309 of 600 programs. With a count of 0, `job retry` does not ask for `--repeat-writes`. A cancellation right after a restore had the same path.

A home now consumes every fork. The children end as cancelled at their next stop, as they do if the cancellation arrives a moment later.

Test: `tree_that_is_cancelled_at_the_cut_reports_the_writes_of_its_children`.

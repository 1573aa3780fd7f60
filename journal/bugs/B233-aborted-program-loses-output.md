# B233: some aborted atomic programs lost what they had printed

- **Found by:** reading the code (lead L10), and confirmed on three nodes.
- **Symptom:** A program that printed in two stops and then wrote 200,000 records had `TransactionTooLarge` and no `output`. Nor did
  one that ended as `conflict`, although the manual promises the output of the last attempt.
- **Cause:** `grant_locks` and `create_final_outcome` replaced the outcome, and copied only its usage.
- **Fix:** Both copy the output too. A stop whose reads exceed the limit is still discarded with its gas and its own output, because
  the point at which it is interrupted is not deterministic.
- **Test:** `transaction_with_too_many_writes_keeps_its_output`,
  `lost_attempt_takes_nothing_from_the_budgets_and_the_last_attempt_keeps_its_output`.
- **Cost:** The output of an attempt that lost a conflict can show reads from before and after another program's commit.

## Open: inconsistent reads in that output

An attempt learns that it has lost its locks only later, so its coordinator does not know which stop was the last consistent one. Dropping the output, or all of it after the first partition, would
undo the fix above. Validating the locks on all earlier shards in each stop that prints would add a round trip to programs that never conflict. Neither was built.

`output_of_a_lost_attempt_has_consistent_reads` is expected to fail.

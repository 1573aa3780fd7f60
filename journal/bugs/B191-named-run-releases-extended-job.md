# B191: a named run released ids that an unnamed run had added

Found by the independent test of the fixes to jobs. An unnamed run resumed a job with 30 more inputs and was killed. After a
named run of the original inputs, its repeat ran those 30 again.

**Cause.** The named run compared its ids with the first submission, but the owner's was a later one.

**Fix.** A claim stores `JobRecord::owner_submission_index`, and the named run compares that submission. For a job that 0.2.0
claimed last, it remains the first.

**Test.** `named_run_does_not_release_the_ids_that_a_resuming_run_has_added`.

**Cost.** The stored job record has one more field.

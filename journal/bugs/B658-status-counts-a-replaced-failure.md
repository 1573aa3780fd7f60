# B658: `job status` counted failures that a lost retry had replaced

The counts assumed that a retry after the lost one has taken all earlier failures. It has not taken those whose results a recovery had lost
and a restore brought back later. `job results` reported them as `unknown`, and `job status` and `job list` as `failed`.

In that case the counts now come from the results. Test: `failures_that_a_restore_brings_back_after_a_later_retry_are_unknown`.

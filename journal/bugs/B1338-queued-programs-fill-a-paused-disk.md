# B1338: Deleting a job with queued programs fills a paused disk

- **Found by:** an independent tester, with 330,000 queued programs on disks of 256 MiB.
- **Symptom:** The free space fell from 30 to 6 MiB. `job delete` never ended, or a node exited.
- **Cause:** Each queued program of a cancelled job got a stop, a link, a result and a retained input, without a check of the space. Followers then refused all entries, and leaders checked none.
- **Fix:** Below the reserve, `Command::CancelQueued` (cluster version 5) ends a range of them. For a closed job, the results are smaller than the launches. Leaders admit their own entries, and followers take deletions down to 1 MiB.
- **Other callers of the same rule:** children (B1339). A program with a restored state, an aborted attempt or a start deadline still gets a stop, and so do all while a backup reads the jobs.
- **Cost:** A mere cancellation still adds about 100 bytes per program, because each needs a result and its input for a retry. It waits at 5/32 of the reserve, and `job delete` then completes it. `cancellation_of_any_number_of_queued_programs_fits_a_paused_disk` is expected to fail.
- **Test:** `queued_programs_are_deleted_in_less_space_than_their_stops_would_take`, `program_that_is_cancelled_in_a_range_has_a_result_a_trace_and_its_input`, `leader_without_space_resigns_and_the_others_serve`.

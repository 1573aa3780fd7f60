# B1131: The first colocated job reuses the number of a lost one

- **Found by:** reading, for B1130.
- **Symptom:** A rollback without evidence loses the first colocated job of an incarnation. The next colocated job gets its number, so a client that still holds the number addresses another job.
- **Cause:** Colocated numbers begin at the upper half of the incarnation. The random skip of [B450](../decisions/job-identity.md#a-lost-jobs-number-b450) lay in the lower half, so it had no effect on them.
- **Fix:** After overlapping restarts, the job that enters the upper half skips from there. Colocated numbers are 2^16 apart, so two histories that have both skipped share one with a probability of about 1 in 2,000 per colocated job.
- **Test:** `first_colocated_job_does_not_get_the_number_of_a_lost_one`.

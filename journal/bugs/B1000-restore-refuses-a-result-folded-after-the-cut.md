# B1000: A cluster refuses its own backup if it has folded a result after the cut

- **Found by:** reading the comparison of a restore, and then a backup beside a job of 2,000 programs with a slow `combine`.
- **Symptom:** `restore --overwrite` into the cluster that made the backup failed with "the cluster lacks job", for as long as the job existed.
- **Cause:** A backup has a result that is in transit with its value, and the home stores it without. The restore compared the hashes of the packed outcomes.
- **Fix:** For a job with a combiner, both sides are hashed without what a fold removes.
- **Test:** `cluster_has_a_result_that_it_has_folded_after_the_cut_of_the_backup`.

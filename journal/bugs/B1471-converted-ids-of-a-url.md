# B1471: a row of `--inputs URL` ran twice with another scale of its decimal id

- **Found by:** the inventory of limits that the journal recorded. It is a remainder of B481 and B618.
- **Symptom:** `12.50` ran again as `12.500`.
- **Cause:** The client compares converted ids, and has none for a URL.
- **Fix:** The check of the inputs reports whether they are a table and have decimal ids. Where the client would compare ids, it refuses a job that
  lacks exactly this set, unless `--add-programs` is given.
- **Other callers:** A run without a job id already took every unfinished job of its program for one that shares ids.
- **Cost:** Adding new rows with decimal ids to a job from a URL needs `--add-programs`.
- **Test:** `test_row_of_a_url_does_not_run_again_with_another_scale_of_its_id`.

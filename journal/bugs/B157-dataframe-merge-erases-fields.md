# B157: a merge from a DataFrame set other rows' fields to null

- **Found by:** the independent test of clients and connectors.
- **Symptom:** Merging `{"grams": 5}` and `{"status": "lost"}` erased `status` in the first record.
- **Cause:** pyarrow converts a column of dicts to one struct with all their keys.
- **Fix:** The Python client passes such a column as JSON if its dicts differ in keys at any depth.
- **Test:** `test_dicts_in_a_data_frame_keep_their_own_keys`.
- **Cost:** One pass in Python over each column of objects.

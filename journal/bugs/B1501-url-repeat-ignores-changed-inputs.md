# B1501: the repeat of a URL run succeeds with the earlier inputs

- **Found by:** an independent tester.
- **Symptom:** The file was corrected while the nodes were launching it. The repeat succeeded, and all programs ran with the old values.
- **Cause:** A repeat followed the running operation if the URL, the options and the rate were equal. That operation had already staged its rows.
- **Fix:** `input_check` sums a hash of each id with its input, and the plan of the launch stores it. A run with another hash is refused while that operation runs, also if its files are local. The launch fails if its own reading has another hash. An operation without a hash is replaced and not followed.
- **Other options:** Replacing the operation would launch the corrected rows. But the old one launches until its cancellation arrives, so the new one could be refused halfway.
- **Cost:** A new task type, which is used from cluster version 5 on. Before that, the bug remains.
- **Test:** `other_inputs_neither_follow_nor_replace_a_running_launch`.

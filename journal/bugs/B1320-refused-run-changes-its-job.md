# B1320: a refused run cancels a sweep, and launches its own inputs

- **Found by:** an independent tester.
- **Symptom:** A run of a URL with the ids of a running sweep and other inputs cancelled that sweep, launched thousands of programs and exited with 2. Neither command could complete the job.
- **Cause:** Only the homes compared the inputs of a URL, each when it reached the id.
- **Fix:** Each run compares its inputs with the job's launches before it opens a submission. For a URL, an `input_check` operation does that. It is also refused if a running operation has other inputs ([B1501](B1501-url-repeat-ignores-changed-inputs.md)).
- **Other callers of the rule:** A run with `--job-id` of local files, of a URL or of partitions launched its new ids before a home refused it, and left the job interrupted for good. All have the comparison now.
- **What remains:** Of two simultaneous runs with different inputs for one id, both can pass the comparison. A home then refuses one of them. A URL is compared only once cluster version 5 is active.
- **Cost:** A run of an existing job reads its inputs once more, and looks up each id.
- **Tests:** `other_inputs_neither_follow_nor_replace_a_running_launch`, `run_with_another_input_for_one_id_adds_no_program`.

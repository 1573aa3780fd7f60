# B1256: the repeat of a killed `job retry` is refused

- **Found by:** the simulator, seed 32974 at `d0c8d06a`.
- **Symptom:** The repeat fails with "another retry has started meanwhile; repeat the command". It launches nothing.
- **Cause:** The killed client's claim reached the catalog after the repeat had read the job. Only a request with `--retry-number` was planned again after that refusal.
- **Fix:** Every plan keeps the number of the retry that it claims, and is planned again with that number. So it joins an equivalent retry, is refused for another program, and never begins a further retry.
- **Test:** `concurrent_retries_without_a_number_both_succeed_and_run_each_program_once`.

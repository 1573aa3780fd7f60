# B742: Claims and refusals answer each other without end

- **Found by:** the simulator, `--replacements --seed 223` at commit `25ffad9e`, which does not end.
- **Symptom:** From 11.8 s on, node 2 sends `Claim` and node 1 answers with `Refusal { state: Running }`, for the same two processes, so often that virtual time barely advances.
- **Cause, not confirmed:** Since the fix of [B498](B498-both-processes-superseded.md), a claim can be answered with a refusal, and that with a claim (`node/admission.rs`). Nothing limits the rate.
  It has not been seen on real nodes.
- **Fix:** Open.

# B742: Claims and refusals answer each other without end

- **Found by:** the simulator, `--replacements --seed 223` at commit `25ffad9e`, which did not end.
- **Symptom:** From 11.8 s on, node 2 sent `Claim` and node 1 answered with `Refusal { state: Running }`, for the same two processes, so often that virtual time barely advanced.
- **Cause:** Since the fix of [B498](B498-both-processes-superseded.md), a peer that has admitted the refused process passes a claim on as a refusal. A refusal reaches both
  processes, and the claimant answered it with another claim. Each heartbeat started one more such exchange, and they lasted until the peer admitted the claimant.
- **Fix:** A claimant does not answer a refusal with the state `Running`, which says that the peer has its claim.
- **Test:** `refusal_that_passes_a_claim_on_causes_no_further_claim` counts 11 refusals, and 128 without the fix. The seed is another run since the record store changed.

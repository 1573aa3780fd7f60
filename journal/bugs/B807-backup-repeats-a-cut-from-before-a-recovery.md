# B807: A backup asks for ever for programs that a recovery has dropped

- **Found by:** the simulator, `--beyond-promise --seed 5033` at the commit "Purge a job again after its retries".
- **Symptom:** After `cluster recover`, a `backup URL` from before it never ends. Its cut stays open, so `job delete` fails with "a backup is reading the jobs".
- **Cause:** The cut outlasted the recovery, and listed the transfers of abandoned programs. A backup noticed a recovery only by pages of different incarnations, and this one had read none before it.
- **Fix:** A program whose serial precedes its home's incarnation counts as a closed cut, so the operation starts again with a new one.
- **Test:** `cut_from_before_a_recovery_cannot_be_read`, the test of the fix that has replaced this one.
- **Replaced:** A cut without running programs could still outlast a recovery. Since [B990](B990-cut-outlasts-a-recovery.md), a recovery closes all cuts.

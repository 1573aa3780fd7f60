# B138: a panic of the VM dropped writes of a program that was not reported aborted

- **Found by:** the independent review of the promises.
- **Symptom:** The result had `aborted: false`, and the writes of the last stop were missing.
- **Cause:** A panic ended the program as it had arrived at the stop.
- **Fix:** It ends the program like an exception: the writes before it are applied and counted. An atomic program aborts, as before.
- **Test:** `panic_of_the_vm_fails_its_program_and_keeps_the_writes_before_it`, which asserted the loss before. It fails if a
  panic ends the program as it arrived.
- **Cost:** None. What that stop printed is still lost.

## The output of that stop

The result now has it too. The machine keeps a stop's output outside the heap until the next stop begins, so the node reads it without touching objects that the panic may have left inconsistent.
The same test asserts it, and `output_of_a_stop_follows_that_of_its_state_also_after_a_join` checks that nothing appears twice.

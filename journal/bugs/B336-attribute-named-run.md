# B336: a mapped run yielded no result if its statement began with an attribute named `run`

- **Found by:** the independent test of administration. It is a remainder of B248.
- **Symptom:** After `state.run.parts.extend(map(run_batch, batches))`, every iterator was empty, without an error.
- **Cause:** Every attribute of a chain starts at the position of the call, and any of them named `run` or `retry` counted as
  the callee.
- **Fix:** Only the last one counts. If that is the method `run` of a builtin, such as `contextvars.Context.run`, reading the
  run raises `MeshvmError`.
- **Test:** `test_attribute_named_run_is_not_taken_for_the_call`.
- **Cost:** None.

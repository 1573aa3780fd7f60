# B1450: the message of a large exception underflowed the gas reserve

- **Found by:** an independent tester.
- **Symptom:** In a build with overflow checks, a `ValueError` with 1 MB of arguments often ended as `InternalError`. Without them, the gas for its message depended on how the stop was scheduled.
- **Cause:** `describe_exception` set the reserve to zero, but not its releasable part.
- **Fix:** `GasReserve::clear` resets both, in both VM versions. Version 1 now always has the result that it had without a reserve.
- **Other callers of the rule:** No other code outside `gas_reserve.rs` changes a part of the reserve.
- **Cost:** None.
- **Test:** `message_of_a_large_exception_does_not_depend_on_the_gas_reserve`.

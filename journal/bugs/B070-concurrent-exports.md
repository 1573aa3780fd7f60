# B70: hundreds of concurrent exports block each other

**Found by** the independent test of access and limits.

**Symptom.** Of 300 exports, over 200 had no response after 45 s, and a `get` took 24 s.

**Cause.** Each shard gave its 16 slots to other cuts, and a cut kept its slots while it waited for the rest. A half-open cut also
defers reads.

**Fix.** No cut waits while it is open anywhere: a full shard declines *Open*, and the client closes the cut, waits for capacity
and starts over. Cuts first compete on shard 1 alone, so that they do not split the slots again.

**Test.** `export_that_waits_for_one_shard_holds_no_other` in `crates/meshvm/tests/export/availability.rs`.
`exports_beyond_the_limit_take_turns` also passed before the fix, because one client sends its requests in one order.

**Cost.** One more request while a cut starts.

# B249: `testing.Store` gave other results than a cluster

Found by the independent test of the clients, in eight cases.

| Cause | Fix |
|---|---|
| Keys of a subclass of `str` carried the origins, and replaced enum keys | Plain copies of the keys, tracked by `id` |
| `put` reinserted the keys of a dict with a removed key, so a running loop skipped one | Such a dict keeps its key objects |
| Only modules from the program's directory were hidden | So is every module with the name of one of its files |
| The main file was not in `sys.modules` during `main` | A module stands for it |
| The truth of an exception decided the status | A comparison with `None` |

Test: `test_store_agreement.py`.

Cost: after a `put` of a dict with a removed key, its earlier copies count as current too.

Open, with expected failures: if a dict is merged from two reads of one record, `Store` checks the read that supplied its keys, and a
cluster the one that supplied its values. CPython has no hook for merging plain dicts, and `get(key) | stale` can be the same objects
as `get(key)` after `-= 1`. A subclass of `dict` would be visible to `type`, and `{**record}` drops it.

**Failed attempt.** `Store` kept the entries of each version, and checked the latest version whose values were all identical to those of the dict.
Of 2,000 generated programs that merge two reads, 53 then differed from a cluster instead of 212. But 12 that had agreed now differed, among them
missed conflicts without any merge, such as `b = dict(a); put(key, a); add(key, "x", 1); put(key, b)`. Small ints have no identity, so values do not show their
source. It was not kept. An exact answer needs the operands of each merge, and so a rewrite of the program, which `Store` cannot do for a function.

## Final resolution

A contract: `Store` no longer tracks values, and never raises `ConflictError`. Test: `test_store_raises_no_conflict_error_for_an_old_copy_after_an_own_write`. The tests that are named above have been replaced.

That difference is now an open bug, and the test, renamed to `test_store_raises_conflict_error_for_an_old_copy_after_an_own_write`, is expected to fail. Tracking only the object that `get` has returned would raise
false errors, because `Store` cannot see the `clear()` or the `update` with a later read that makes it current on a cluster. `meshvm run --dry-run` uses the VM, and raises the error.

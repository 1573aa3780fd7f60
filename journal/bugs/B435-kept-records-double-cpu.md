# B435: a program with `put` that keeps scanned records takes twice the CPU time

- **Found by:** the independent test of the language. The fixes of B3 and B294 caused it.
- **Symptom:** 150 programs that keep 8,000 records over 40 hops take 7.9 to 8.8 s of CPU with `put`, 4.2 to 4.7 s with `update`, and 3.7 s in 0.2.0.
- **Cause:** Each stop that reads indexes the origins of earlier stops, which is about a quarter of the profile. Each origin also carries its key.
- **Failed attempts:** Two runs each, in a debug build with an optimized VM, where `update` takes 5.5 to 6.4 s and `put` 10.4 to 10.9 s.

  | Change | CPU time | Result |
  |---|---|---|
  | Index only the indirect origins | 7.6 to 7.9 s | 8 tests of conflicts fail, because a direct origin can become indirect after the reread in the same stop. |
  | A set of known size, and a separate map for the rereads | 9.1 to 9.7 s | It removes only a quarter of the difference, and was not kept. |

- **Expected failure:** `kept_records_take_no_more_state_than_without_put` shows the keys. No count shows the indexing.

## Final resolution

Closed by [the read set](../decisions/vm-read-set.md): the indirect origins and their keys are gone. Tests: `read_set_costs.rs`. The tests that are named above have been replaced.

# B352: long stops on several partitions starve an import that has a row in each (open)

- **Found by:** the independent test of the fixed bugs. 0.2.0 has it too.
- **Symptom:** Six jobs ran outdated stops of 10 to 40 s on three partitions. An import of three rows failed after 120 s, or had neither
  ended nor timed out after 150 s.
- **Cause:** A batch is refused after 4 s, and its repeat counts as later than every waiting stop. Each refusal named another key, which
  the client took for progress.
- **Fixed:** The refusal names no key, so the import fails after `--request-timeout`.
- **Failed attempts:** The leader kept a repeated batch's age, and started no stop that was outdated later. Because the batch may wait for an
  endless run (B302), that lasted 16 s, and then 64 s at a time. With shorter stops on debug nodes of a loaded machine, one import
  took 61 s, and another had not ended after 100 s. When the period began anew with each blocking run, one of three took 118 s, and two failed.
  Probably the stops that were outdated earlier still take that long. The stop of B302 took 17 s instead of 5.5 s, so both were undone.
- **Test:** `repeated_batch_precedes_later_outdated_stops_for_a_limited_time` is expected to fail.

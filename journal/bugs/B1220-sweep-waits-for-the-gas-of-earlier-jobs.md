# B1220: A sweep waits for the gas of earlier jobs

- **Found by:** reading, before yielding was released.
- **Symptom:** After a colocated job had used more than a tenth of a core beside another job, a later sweep started only 10 programs per second and node whenever it yielded. A minute at a full core caused about nine minutes of that. In the test, the sweep finished 3 programs instead of 116.
- **Cause:** The pacer charged all gas of colocated jobs, without a limit. But it only delays starts, so running programs and small jobs used more gas than it granted.
- **Fix:** Used gas delays starts by at most 1 s.
- **Test:** `gas_of_a_finished_colocated_job_does_not_delay_a_later_sweep` in `crates/meshvm-sim/src/lockstep_tests/sweeps.rs`.

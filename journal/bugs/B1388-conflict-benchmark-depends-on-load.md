# B1388: The count of `bench atomic-conflict` depends on the machine's load

- **Found by:** an independent tester, who ran the test suite at a load average of about 100.
- **Symptom:** `latency_and_memory_cases_report_their_figures` requires 30 checked programs, and got 22.
- **Cause:** Each level of the benchmark cancelled its transfers after a fixed time, however few had completed. With none, the benchmark failed.
- **Fix:** A level also lasts until as many transfers have completed as are in flight, up to 100, and its rate uses the measured time. The test is unchanged.
- **Test:** That test, which fails without the fix only on a machine that completes fewer than 30 transfers in 3 s.

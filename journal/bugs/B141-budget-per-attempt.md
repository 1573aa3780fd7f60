# B141: an atomic program's budgets apply to each attempt

- **Found by:** the independent review of the promises.
- **Symptom:** `total_gas_used` can exceed `--gas`.
- **Cause:** An attempt that loses a conflict is rolled back, and the next one has the whole budget.
- **Decision:** The promise holds, so nothing changes. A second reader, who had not written the code or the first decision, confirmed it.
  A budget limits the one run that has effects and a result. A lost attempt has neither, like a stop that a fault repeats or a
  zombie's work, which no design can charge. The alternatives each break another promise:

  | Alternative | Effect |
  |---|---|
  | One budget for all attempts | A program that fits its budget alone ends as `gas_exhausted` because of others, which no uninterrupted run gives. |
  | A default limit on attempts | The same, with the status `conflict`. `--max-attempts N` offers it, and bounds the total to N budgets. |
  | No rollback | A program finds its keys as it runs, so two can deadlock, unless the cluster runs one atomic program at a time. |

  A program cannot use attempts to run for ever: it keeps its priority, and only older programs wound it.
- **Test:** `lost_attempt_takes_nothing_from_the_budgets_and_the_last_attempt_keeps_its_output`. After a lost attempt, a program
  completes with exactly the gas and hops of an uninterrupted run as its budgets, and is exhausted with 1 gas less.

# B141: an atomic program's budgets apply to each attempt

- **Found by:** the independent review of the promises.
- **Symptom:** `total_gas_used` can exceed `--gas`.
- **Cause:** An attempt that loses a conflict is rolled back, and the next one has the whole budget.
- **Not changed.** With one budget for all attempts, a program that fits it in an uninterrupted run could end as `gas_exhausted`
  because of other programs. That breaks the promise that a result matches a single uninterrupted run. A lost attempt has no
  effect, like a stop that a fault repeats, and the attempt that counts never exceeds the budget.
  `--max-attempts N` bounds the total to N budgets.
- **Test:** None.

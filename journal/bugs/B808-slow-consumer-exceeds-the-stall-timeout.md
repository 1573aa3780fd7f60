# B808: The simulator's own slow consumer exceeds its stall timeout

- **Found by:** the simulator, seed 31069 with `has_backup` set, at the commit "Cancel a snapshot whose source a pin excludes".
- **Symptom:** The restored cluster is reported as stalled during an export. A user would see nothing.
- **Cause:** The workload. Its stalling consumer sleeps 1.55 s after each page, and the export has more than 25 pages. The cluster answers the reads within milliseconds.
- **Fix:** Open. The consumer should stall only for its first few pages.

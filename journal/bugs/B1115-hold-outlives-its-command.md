# B1115: The hold of a layout outlives its command

- **Found by:** a mixed load on real nodes, before resharding was released.
- **Symptom:** A `job changes`, an undo or an export without a cut every few seconds postponed the switch until the load ended, after 67 s.
- **Cause:** A hold only expired, 5 s after its last renewal.
- **Fix:** Each hold has an id, and its command releases it.
- **Test:** `consecutive_reads_of_changes_do_not_prevent_the_switch` in `crates/meshvm/tests/operations/resharding_clients.rs`.

# B355: printing the current list was a reread if that list survived a hop

- **Found by:** the independent test of programs. It is a remainder of B179.
- **Symptom:** After `print(current)` and a hop that `current` survived, the `put` of a stale copy overwrote another
  program's item.
- **Cause:** Formatting gave the list itself the storage of an unused copy, which counts as reread at a hop.
- **Fix:** Formatting decodes temporary items, and leaves the list encoded.
- **Test:** `printed_list_that_survives_a_hop_is_no_reread`.
- **Cost:** Each formatting of such a list decodes it again. `json.dumps(current)` and `current == old` use the items, and
  are still rereads.

# B1341: A merge that cannot end keeps a node below half its reserve

- **Found by:** an independent tester, with an import of 315 MiB of new keys between those of a shard of 1,000 MiB.
- **Symptom:** The free space of an idle node fell from 486 to 178 MiB and stayed there, so even programs that only delete were refused.
- **Cause:** A merge into the base kept all deltas until its end, so it needed their size, and an abandoned one gave nothing back.
- **Fix:** Each edit also removes the deltas' files below the merged key. A file of an older delta that reaches across that key is rewritten if it would keep more than twice its size of newer files.
- **Other callers of the same rule:** none. A merge of deltas commits only at its end, so abandoning it frees its output.
- **Cost:** That rewrite is one step of up to a file. A group still takes all new keys of its range, so new keys that are concentrated need their size once more until the group ends or is abandoned.
- **Test:** `merge_into_the_base_stores_few_new_records_twice`.

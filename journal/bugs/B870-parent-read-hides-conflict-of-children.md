# B870: a parent's own read hides a conflict between its children

A parent read a record, let three children `get` it, and put one of their values plus one. With 80 such programs on one record, 4 increments were lost without a `ConflictError`.

The join could not tell a child's own `get` from the entry that it had inherited, and summed the differences of both from the parent's digest. A child that had seen the
parent's version added nothing, so the merged entry was the later version that a sibling had seen. Without the parent's read the check was right.

Each stop of a child now takes a sequence number, so its own reads are those above all of the parent's. They replace the inherited entry, and must agree with each other.
Only writes without a read are still summed.

Scans cannot be compared in this way, because a digest covers a whole range. There the child with the highest index counts, which is the rule of a loop, and the manual says so.

Tests: `earlier_read_of_the_parent_hides_no_conflict_between_its_children`, `scan_of_a_child_follows_the_reads_of_children_with_lower_indexes`.

## Scans

- **Found by:** an independent tester, who lost an increment with two children that scanned before and after another job's write.
- **Cause:** The order of the indexes is no order in time, so the last child's scan proves nothing about the values of the others. The same held for a `get` beside a sibling's scan.
- **Fix:** In VM version 2, the join marks the reads of different children as concurrent, and a `put` checks each of them that covers its key. Equal scans are stored once.
- **Rejected:** Refusing every key in an overlap of unequal scans. That raises `ConflictError` without any other writer, and cannot find a `get` within a range, because its entry has only the key's hash.
- **Other callers of the rule:** If a child had forgotten the reads of all partitions, a sibling's read hid that too. The join now evicts those partitions.
- **Cost:** 2 or more bytes for each concurrent entry, and one validation per distinct range. If several children have read a partition, a child's own later `get` no longer replaces its outdated scan for the parent.
- **Tests:** `read_of_a_child_hides_no_outdated_read_of_its_sibling`, which replaces the second test above, `concurrent_scans_survive_own_writes_and_compactions` and `tree_loses_no_update_of_another_program_or_of_a_sibling`.

# B870: a parent's own read hides a conflict between its children

A parent read a record, let three children `get` it, and put one of their values plus one. With 80 such programs on one record, 4 increments were lost without a `ConflictError`.

The join could not tell a child's own `get` from the entry that it had inherited, and summed the differences of both from the parent's digest. A child that had seen the
parent's version added nothing, so the merged entry was the later version that a sibling had seen. Without the parent's read the check was right.

Each stop of a child now takes a sequence number, so its own reads are those above all of the parent's. They replace the inherited entry, and must agree with each other.
Only writes without a read are still summed.

Scans cannot be compared in this way, because a digest covers a whole range. There the child with the highest index counts, which is the rule of a loop, and the manual says so.

Tests: `earlier_read_of_the_parent_hides_no_conflict_between_its_children`, `scan_of_a_child_follows_the_reads_of_children_with_lower_indexes`.

"""Planted bugs in the installation of record files, and in the imports of URLs that use it."""

from . import Bug, Edit, plant

HOOKS = "leader/tail/installed_files.rs"
LAYER_TEST = "file_is_above_earlier_writes_in_every_layer_and_below_later_ones"
TAIL_TEST = "stop_sees_a_file_that_is_not_committed_yet"
REFUSAL_TEST = "file_has_no_effect_beside_a_lock_or_an_open_cut"


def plant_for_test(test_name: str, path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name)


def plant_in_import(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(f"kinds/import/{path}", old, new, "meshvm-operations"),))


BUGS = {
    "installation-ignores-its-position": plant(
        "leader/records/installations.rs",
        "_ if part.first_index != next_index => {}",
        "_ if part.first_index > next_index => {}",
    ),
    "memtable-hides-an-installed-file": plant(
        "store/table.rs", "self.apply_writes(encode_writes(&hidden_records, &mut Vec::new()))?;", ""
    ),
    "frozen-writes-hide-an-installed-file": plant_for_test(
        LAYER_TEST,
        "store/table.rs",
        "self.frozen.iter().map(|frozen| &frozen.deferred_writes).chain(&self.deferred_writes)",
        "&self.deferred_writes",
    ),
    "checkpoint-omits-installed-files": plant(
        "store/record_writer.rs", "in &table.installed_files {", "in &table.installed_files[..0] {"
    ),
    "new-store-drops-unwritten-files": plant_for_test(
        LAYER_TEST,
        "store/table.rs",
        ".chain(&self.installed_files)",
        "",
    ),
    "tail-lacks-the-proposed-file": plant_for_test(
        TAIL_TEST, "leader/tail/proposals.rs", ".overlay_file(find_file(batches))", ""
    ),
    "memtable-hides-the-proposed-file": plant_for_test(
        TAIL_TEST, "leader/tail/proposals.rs", "batch.overlay.absorb(hidden_records);", ""
    ),
    "partition-copy-outlives-a-file": plant_for_test(
        TAIL_TEST, "leader/tail/proposals.rs", "self.cache.drop_copies(may_change);", ""
    ),
    "delegate-copy-outlives-a-file": plant(HOOKS, "self.versions.untrack_partitions(may_change);", ""),
    "long-stop-misses-a-file": plant_for_test(
        "file_outdates_a_long_stop", HOOKS, "self.watches.record_range(&range);", ""
    ),
    "late-batch-overwrites-a-file": plant_for_test(
        "late_import_batch_does_not_overwrite_a_file",
        HOOKS,
        "self.watches.imports.record_unknown_writes(shard.applied.index);",
        "",
    ),
    "history-omits-a-file": plant_for_test(
        "undo_leaves_the_records_of_a_later_file", HOOKS, "if records.is_empty() {", "if true {"
    ),
    "file-ignores-locks": plant_for_test(REFUSAL_TEST, "leader/records/installations.rs", "locks.is_unused() &&", ""),
    "file-ignores-an-open-cut": plant_for_test(REFUSAL_TEST, HOOKS, "!self.cuts.has_open_cuts()", "true"),
    "closed-installation-takes-parts": plant_for_test(
        "repeated_or_differently_divided_part_does_not_overwrite_a_correction",
        "leader/records/installations.rs",
        "write_next_index(part.installation_id, u64::MAX, &mut writes);",
        "",
    ),
    "equal-keys-ignore-their-split": Bug(
        (Edit("records/sorting/entries.rs", "(self.key, self.split_index)", "(self.key, 0)", "meshvm-client"),)
    ),
    "import-skips-a-lost-split": plant_in_import(
        "shard_rows.rs",
        "= first_page else { return Ok(Err(self.list_missing_splits(index, context))) };",
        "= first_page else { continue };",
    ),
    "import-installs-before-its-decision": plant_in_import("mod.rs", "coordinator.commit().await?;", ""),
    "import-reports-the-guessed-line": plant_in_import(
        "mod.rs", "Err(message) if start == task.start && indexes.is_empty()", "Err(message) if indexes.is_empty()"
    ),
    "merge-of-deltas-survives-a-new-base-file": Bug(
        (Edit("installation.rs", ".wrapping_add(set.content_id)", "", "meshvm-sorted-files"),),
        test_name="merge_that_began_before_a_file_joined_the_base_does_not_delete_its_records",
        test_targets=("--package", "meshvm-sorted-files", "--lib", "--test", "engine"),
    ),
}

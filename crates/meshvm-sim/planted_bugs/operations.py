"""Planted bugs in persisted operations, and in exports to a URL."""

from . import Bug, Edit, plant, plant_in_recovery


def plant_in_worker(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new, crate="meshvm-operations"),))


def plant_with_test(path: str, old: str, new: str, test_name: str) -> Bug:
    edit = Edit(path, old, new, crate="meshvm-operations")
    return Bug((edit,), test_name=test_name, test_targets=("--package", "meshvm-operations", "--lib"))


def plant_in_metadata_shard(path: str, old: str, new: str, test_name: str) -> Bug:
    return Bug((Edit(f"leader/operations/{path}", old, new),), test_name=test_name)


BUGS = {
    "recovery-revives-operations": plant_in_recovery(
        "leader/operations/recovery.rs", "!matches!(operation.state, OperationState::Ended(_))", "operation.number == 0"
    ),
    "restore-begins-beside-an-import": plant_in_metadata_shard(
        "control.rs",
        "_ if definition.kind != OperationKind::Import",
        "_ if definition.kind != OperationKind::Digest",
        "restore_and_import_exclude_each_other",
    ),
    "pin-without-checkpoint": plant(
        "node/checkpoint.rs", "self.stored_indexes.get(&table) >= Some(&index)", "self.stored_indexes.len() < 9999"
    ),
    "new-leader-ignores-operations": plant(
        "leader/mod.rs", "operations::count_initial_starts(shard)?", "operations::count_initial_starts(shard)?.min(0)"
    ),
    "export-ignores-images": plant_in_worker("pinned_shard.rs", "Ok(Some(page.images))", "Ok(Some(Vec::new()))"),
    "export-keeps-files-of-lost-cut": plant_in_worker(
        "kinds/export.rs", "remove_other_files(coordinator, &files).await?;", ""
    ),
    "task-waits-for-a-hanging-disk": Bug(
        (Edit("pinned_shard.rs", "if start_time.elapsed() >= CHECKPOINT_TIMEOUT", "if false", "meshvm-operations"),),
        test_name="backup_leaves_a_replica_whose_disk_hangs",
    ),
    "late-write-is-kept": plant_with_test(
        "store/mod.rs",
        "if is_staged && store.lease",
        "if false && is_staged && store.lease",
        "write_that_outlasts_its_lease_is_deleted_only_if_its_files_are_discarded",
    ),
    "symbolic-link-leaves-location": plant_with_test(
        "store/directory.rs",
        "if !target.starts_with(&self.root) {",
        "if false && !target.starts_with(&self.root) {",
        "no_access_follows_a_symbolic_link_out_of_the_location",
    ),
    "old-coordinator-admitted": plant_in_metadata_shard(
        "coordination.rs", "if coordinator.epoch != epoch {", "if false {", "coordinator_of_another_epoch_is_refused"
    ),
    "step-output-replaced": plant_in_metadata_shard(
        "coordination.rs", "Some(stored) if stored != value", "Some(_) if false", "step_keeps_its_first_output"
    ),
    "committed-operation-cancelled": plant_in_metadata_shard(
        "control.rs", "if operation.is_committed", "if false", "cancellation_and_commit_exclude_each_other"
    ),
    "late-location-change-applied": plant_in_metadata_shard(
        "locations.rs", "table.version != version ||", "", "late_copy_does_not_add_a_removed_location"
    ),
}

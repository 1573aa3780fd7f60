"""Planted bugs in the lists of record files, their removal, their copies in snapshots, and the conversion to them."""

from . import Bug, Edit, plant

ENGINE = "meshvm-sorted-files"

BUGS = {
    "checkpoint-lists-an-unsynced-record-file": Bug(
        (Edit("file_store.rs", "self.output.sync()?; let name", "let name", ENGINE),),
    ),
    "delta-omits-deletions": plant(
        "store/record_writer.rs",
        "table.iter_record_writes()?.peekable()",
        "table.iter_record_writes()?.filter(|write| write.1.is_some()).peekable()",
    ),
    "damaged-block-ends-a-scan": Bug(
        (
            Edit(
                "store/stored_table.rs",
                "let record = self.cursor.read_next().map_err(",
                "let record = self.cursor.read_next().or_else(|error| match error { Error::Damaged { .. } => Ok(None), "
                "error => Err(error) }).map_err(",
            ),
        ),
        test_name="damaged_block_stops_the_node_instead_of_ending_a_scan",
    ),
    "merge-removes-its-input-before-its-commit": Bug(
        (
            Edit(
                "store/record_writer.rs",
                "self.has_uncommitted_merge = true;",
                "self.has_uncommitted_merge = true; self.committed.tables.clear();",
            ),
        ),
        test_name="files_of_a_merge_that_is_not_committed_replace_nothing",
    ),
    "snapshot-omits-deletions": Bug(
        (
            Edit(
                "raft/snapshot_reader.rs",
                "flow = push_pair(key, value)?;",
                "if value.is_some() { flow = push_pair(key, value)?; }",
            ),
        ),
        test_name="snapshot_has_the_files_and_the_writes_above_them",
    ),
    "snapshot-mixes-two-lists-of-files": Bug(
        (Edit("raft/snapshot.rs", "XxHash3_64::oneshot(&encode(&shard.table.get_record_files().to_list()))", "0"),),
        test_name="two_snapshots_of_one_entry_with_other_files_are_not_mixed",
    ),
    "snapshot-of-a-replica-whose-files-are-unwritten": Bug(
        (Edit("raft/snapshot.rs", "&& !shard.table.awaits_received_files()", ""),),
        test_name="replica_sends_no_snapshot_before_it_has_written_the_files_of_its_own",
    ),
    "conversion-removes-records-that-no-list-has": Bug(
        (Edit("store/migration.rs", "writer.commit_lists(sink)?;", "let _ = &sink;"),),
        test_name="conversion_of_version_3_survives_a_crash_at_every_call",
        test_targets=("--package", "meshvm", "--test", "formats"),
    ),
}

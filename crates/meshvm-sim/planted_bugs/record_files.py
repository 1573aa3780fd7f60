"""Planted bugs in the sorted files of the record store."""

from . import Bug, Edit

CRATE = "meshvm-sorted-files"
MODEL_TEST = "reads_and_pinned_sets_match_the_model"
DAMAGE_TEST = "damage_never_gives_a_wrong_or_missing_record"
CRASH_TEST = "crash_at_any_operation_keeps_the_committed_records"
COPY_CRASH_TEST = "copy_of_a_set_survives_a_crash_at_any_operation_and_resumes"
STALE_MERGE_TEST = "merge_of_deltas_is_refused_after_the_base_has_taken_a_part_of_them"


def plant_in_files(test_name: str, path: str, old: str, new: str) -> Bug:
    return Bug(
        (Edit(path, old, new, CRATE),),
        test_name=test_name,
        test_targets=("--package", CRATE, "--lib", "--test", "engine"),
    )


BUGS = {
    "block-hash-is-not-checked": plant_in_files(
        DAMAGE_TEST,
        "file.rs",
        "decompress_block(self.verify_block(index, buffer)?,",
        "decompress_block(&buffer.bytes[self.index.get_offset(index) - self.index.get_offset(buffer.blocks.start)..]"
        "[..self.index.get_byte_range(index..index + 1).len()],",
    ),
    "footer-hash-is-not-checked": plant_in_files(
        "outdated_file_or_prefix_of_the_same_layout_is_detected",
        "file.rs",
        "XxHash3_128::oneshot(&footer) != self.hash",
        "false",
    ),
    "missing-record-file-is-no-damage": plant_in_files(
        "missing_file_is_damage",
        "file.rs",
        'self.create_damage_error("it is missing")',
        "crate::Error::Io(error)",
    ),
    "record-file-is-sent-unverified": plant_in_files(
        DAMAGE_TEST, "file.rs", "(first_block..end_block).try_for_each(", "(0..0).try_for_each("
    ),
    "received-file-is-not-verified": plant_in_files(
        "copy_with_any_flipped_or_missing_byte_is_refused", "transfer.rs", "self.output.verify(self.reference)?;", ""
    ),
    "damaged-local-file-is-reused": plant_in_files(
        "copy_replaces_a_damaged_file_of_the_same_name", "transfer.rs", "file.verify().map(|()| file)", "Ok(file)"
    ),
    "cursor-goes-on-after-an-error": plant_in_files(
        "cursor_fails_again_after_an_error_instead_of_ending",
        "cursor.rs",
        "mem::replace(&mut self.has_failed, true)",
        "false",
    ),
    "block-decoder-trusts-shared-length": plant_in_files(
        "mutated_small_file_causes_no_panic", "block.rs", "shared_length > key_start - previous_start ||", ""
    ),
    "record-file-is-not-synced": plant_in_files(
        CRASH_TEST, "file_store.rs", "self.output.sync()?; let name", "let name"
    ),
    "record-file-is-synced-after-its-rename": plant_in_files(
        "crash_while_a_committed_file_is_written_again_keeps_it",
        "file_store.rs",
        "self.output.sync()?; let name = reference.get_name(); let _pin = self.store.pin_name(&name);"
        " self.store.shared.directory.rename_file(&self.name, &name)?;",
        "let name = reference.get_name(); let _pin = self.store.pin_name(&name);"
        " self.store.shared.directory.rename_file(&self.name, &name)?; self.output.sync()?;",
    ),
    "written-name-is-not-synced": plant_in_files(
        CRASH_TEST, "run_writer.rs", "self.store.shared.directory.sync()?;", ""
    ),
    "received-name-is-not-synced": plant_in_files(
        COPY_CRASH_TEST, "transfer.rs", "self.store.shared.directory.sync()?;", ""
    ),
    "found-name-is-not-synced": plant_in_files(COPY_CRASH_TEST, "transfer.rs", "self.shared.directory.sync()?;", ""),
    "removal-ignores-unfinished-files": plant_in_files(
        "removal_spares_unfinished_writes_unapplied_edits_and_foreign_files",
        "file_store.rs",
        "!is_pinned && (name.ends_with(FILE_EXTENSION) || name.ends_with(TEMPORARY_EXTENSION))",
        "!is_pinned && name.ends_with(FILE_EXTENSION) || name.ends_with(TEMPORARY_EXTENSION)",
    ),
    "second-pin-replaces-the-first": plant_in_files(
        MODEL_TEST, "file_store.rs", "pins.get(name).and_then(Weak::upgrade)", "None"
    ),
    "name-is-pinned-after-its-rename": plant_in_files(
        "concurrent_removal_spares_a_file_that_is_being_published",
        "file_store.rs",
        "let _pin = self.store.pin_name(&name);",
        "",
    ),
    "filter-hides-ranges-from-gets": plant_in_files(
        MODEL_TEST,
        "file_set.rs",
        "let is_excluded = is_filtered",
        "let is_excluded = is_filtered && IS_PLANTED || is_filtered",
    ),
    "filter-hides-ranges-from-scans": plant_in_files(
        MODEL_TEST, "run_cursor.rs", "|| file.has_range_tombstone(start..end)", ""
    ),
    "filter-lacks-a-continued-partition": plant_in_files(
        MODEL_TEST, "run_writer.rs", "starts_partition || starts_file", "starts_partition"
    ),
    "range-covers-live-records": plant_in_files(
        MODEL_TEST, "delta_writer.rs", "next_record.is_none_or(|key| key >= &next.start[..])", "true"
    ),
    "range-is-extended-past-dropped-tombstones": plant_in_files(
        MODEL_TEST, "delta_writer.rs", "&& last.end == batch_end", ""
    ),
    "put-ends-a-range": plant_in_files(
        MODEL_TEST, "delta_writer.rs", "range_end.map_or(Ok(()), |end| self.push_tombstone(key, end, true))", "Ok(())"
    ),
    "range-hides-newer-runs": plant_in_files(MODEL_TEST, "cursor.rs", "run.rank < end_rank)", "run.rank != end_rank)"),
    "merge-of-deltas-ignores-older-deltas": plant_in_files(MODEL_TEST, "merge.rs", "take(1 + start)", "take(1)"),
    "deltas-are-dropped-by-a-partial-merge": plant_in_files(
        MODEL_TEST, "edit.rs", "match remainders {", "match &remainders.clone().filter(|_| false) {"
    ),
    "merge-is-applied-to-another-base": plant_in_files(STALE_MERGE_TEST, "edit.rs", "self.base == *base &&", ""),
    "partly-merged-deltas-are-not-marked": plant_in_files(
        "interrupted_merge_into_the_base_is_finished_after_a_restart",
        "edit.rs",
        "= (true, run.clone())",
        "= (false, run.clone())",
    ),
    "delta-is-applied-to-other-records": plant_in_files(
        "delta_is_refused_above_records_that_its_ranges_do_not_know",
        "edit.rs",
        "*content_id != self.content_id",
        "false",
    ),
    "delta-takes-unsorted-keys": plant_in_files(
        "writers_refuse_unsorted_or_long_keys_and_then_produce_nothing",
        "delta_writer.rs",
        "key < &self.end_key[..]",
        "false",
    ),
}

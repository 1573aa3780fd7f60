"""Planted bugs in the detection of stale write-backs."""

from . import Bug, Edit

CHECKS = "builtins/conflicts.rs"
VM_TESTS = ("--package", "meshvm-vm", "--test", "vm")
EVICTION_TEST = "interleaved_programs_lose_no_update_beyond_the_limit_of_the_read_set"


def plant_in_vm(path: str, old: str, new: str, test_name: str | None = None) -> Bug:
    return Bug((Edit(path, old, new, "meshvm-vm"),), test_name=test_name, test_targets=VM_TESTS)


BUGS = {
    "earlier-get-not-checked": plant_in_vm(CHECKS, "None if digest != read.digest &&", "None if false &&"),
    "earlier-scan-not-checked": plant_in_vm(CHECKS, "Some(range) if checks_scans", "Some(range) if false"),
    "scan-hides-get-from-delete": plant_in_vm(
        CHECKS, "&& has_outdated_get &&", "&& false &&", "interleaved_programs_lose_no_update"
    ),
    "scan-hides-read-of-sibling": plant_in_vm(
        "read_set/merge.rs", "own_scans.len() > 1", "false", "tree_loses_no_update_of_another_program_or_of_a_sibling"
    ),
    "own-write-counts-as-read": plant_in_vm(
        "read_set/partition.rs", "read.is_changed = true;", "read.is_changed = true; read.is_current = true;"
    ),
    "own-write-hides-change": plant_in_vm(CHECKS, "None if !etags.is_empty() =>", "None =>"),
    "scan-gets-earlier-writes": plant_in_vm(
        "read_set/own_writes.rs",
        "*number >= sequence_number",
        "*number + 1 >= sequence_number",
        "long_stops_lose_no_update_and_have_no_false_conflict",
    ),
    "read-set-does-not-travel": plant_in_vm("read_set/mod.rs", "|| !self.entry_buffer.is_empty()", ""),
    "delete-not-checked": plant_in_vm(
        CHECKS,
        "(is_delete && stored.is_some())",
        "false",
        "delete_of_an_existing_record_is_checked_only_after_a_get",
    ),
    "etag-not-checked": plant_in_vm(
        CHECKS,
        "etag.has_content(document)",
        "etag.has_content(document) || true",
        "record_and_its_plain_copies_conflict_even_after_a_reread",
    ),
    "evicted-reads-forgotten": plant_in_vm(CHECKS, "if is_evicted &&", "if false && is_evicted &&", EVICTION_TEST),
    "overflow-evicts-nothing": plant_in_vm(
        "read_set/partition.rs", "= (true, 0);", "= (false, 0);", "evicted_partition_needs_a_read_before_a_write"
    ),
}

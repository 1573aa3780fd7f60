"""Planted bugs in the cancellation of writes by an undo, and in the order of a cancellation and a backup."""

from . import Bug, Edit, plant_in_undo

ENTRY_PATH = "leader/history/plan_entry.rs"

BUGS = {
    "undo-cancels-nothing": plant_in_undo(ENTRY_PATH, "if !are_all_later ||", "if true || !are_all_later ||"),
    "undo-cancels-all-later-writes": plant_in_undo(
        ENTRY_PATH, "*blocking_count = blocking_count.saturating_sub(write_count);", "*blocking_count = 0;"
    ),
    "undo-keeps-writes-of-equal-values": plant_in_undo(ENTRY_PATH, "None if write_count == 0 =>", "None if true =>"),
    "purge-drops-cancellations": plant_in_undo(
        "leader/history/purge.rs", "if write.job.is_some() { Author::Other }", "if true { Author::Other }"
    ),
    "subtraction-cancels-the-adds-of-others": Bug(
        (Edit(ENTRY_PATH, "let are_all_later = is_exact", "let are_all_later = true || is_exact"),),
        test_name="subtraction_of_earlier_adds_does_not_cancel_later_ones",
    ),
    "cancellation-overtakes-a-cut": Bug(
        (Edit("leader/requests/jobs.rs", "=> Admission::CUT_START,", "=> Admission::default(),"),),
        test_name="backup_has_no_result_of_a_cancellation_that_its_catalog_lacks",
        test_targets=("--package", "meshvm", "--test", "export"),
    ),
}

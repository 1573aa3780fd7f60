"""Planted bugs in the record files of clients' imports."""

from . import Bug, Edit

PATH = "leader/records/imported_files.rs"
ONCE_TEST = "client_file_and_its_batches_are_applied_once_together"
DECLINE_TEST = "client_file_is_declined_beside_a_lock_an_open_cut_or_a_protected_batch"

EDITS = {
    "client-file-ignores-its-position": (ONCE_TEST, "!(is_due && ", "!((is_due || true) && "),
    "client-file-counts-as-one-batch": (ONCE_TEST, "encode(&batches.end)", "encode(&(batches.start + 1))"),
    "client-file-needs-no-sign-of-life": (
        "file_of_a_dead_client_does_not_overwrite_a_later_write",
        "keys.into_iter())",
        "keys.into_iter().take(0))",
    ),
    "client-file-ignores-locks": (DECLINE_TEST, "locks.is_unused() &&", ""),
    "client-file-ignores-a-protection": (DECLINE_TEST, "!tail.watches.has_protected_keys() &&", ""),
    "client-file-ignores-an-open-cut": (DECLINE_TEST, "tail.can_install_file() &&", ""),
}

BUGS = {name: Bug((Edit(PATH, old, new),), test_name=test_name) for name, (test_name, old, new) in EDITS.items()}

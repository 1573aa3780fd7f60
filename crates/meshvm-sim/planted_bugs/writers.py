"""Planted bugs in the fencing tokens of imports."""

from . import Bug, Edit, plant

WRITERS = "leader/records/writers.rs"

BUGS = {
    "lower-epoch-admitted": plant(WRITERS, "if epoch < stored.epoch {", "if false {"),
    "fence-closes-no-import": plant(WRITERS, "if epoch > stored.epoch {", "if false {"),
    "fenced-import-not-listed": plant(WRITERS, "import_ids.extend(opened_id);", "let _ = opened_id;"),
    "fence-omits-data-shards": Bug(
        (
            Edit(
                "records/import/session.rs",
                "broadcast_to_data_shards(request)",
                "broadcast_request(Vec::new(), request)",
                crate="meshvm-client",
            ),
        ),
    ),
}

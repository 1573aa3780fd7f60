"""Planted bugs in reads and imports."""

from . import Bug, Edit, plant

BUGS = {
    "import-applied-again": Bug(
        (Edit("leader/records/imports.rs", "if batch.batch_index == next_index {", "if true {"),),
        test_name="repeated_batch_does_not_overwrite_a_later_write",
    ),
    "late-batch-not-validated": Bug(
        (Edit("leader/tail/recent_writes.rs", "key_hashes.contains(&write.key_hash)", "key_hashes.is_empty()"),),
        test_name="late_batch_is_refused_only_after_a_write_to_one_of_its_keys",
    ),
    "forgotten-writes-not-counted": Bug(
        (Edit("leader/tail/recent_writes.rs", "*covered_index = oldest.applied_index;", ""),),
        test_name="late_batch_is_refused_after_the_leader_has_forgotten_the_write",
    ),
    "confirmed-batch-outdates-nothing": Bug(
        (
            Edit(
                "leader/tail/recent_writes.rs", "(applied_index, |watch| watch.applied_index)", "(applied_index, |_| 0)"
            ),
        ),
        test_name="confirmed_batch_outdates_a_batch_that_was_refused_before_it_arrived",
    ),
    "import-applied-after-its-end": plant(
        "leader/records/imports.rs",
        "let Some(next_index) = batch.read_next_index(tail, shard)? else {",
        "let Some(next_index) = batch.read_next_index(tail, shard)?.or(Some(0)) else {",
    ),
    "read-without-quorum": Bug(
        (
            Edit(
                "leader/records/reads.rs",
                "tail.respond_after_commit(id, Response::Records(RecordResponse::Records { records, has_more }), "
                "bytes, context);",
                """let response = Response::Records(RecordResponse::Records { records, has_more });
                if IS_PLANTED { context.respond(id, response); }
                else { tail.respond_after_commit(id, response, bytes, context); }""",
            ),
            *(
                Edit("leader/records/reads.rs", f"&Context{signature_end}", f"&mut Context{signature_end}")
                for signature_end in (",\n    ) -> Result<(), Failure>", ",\n    ) -> Result<()>", ") -> Result<()>")
            ),
        )
    ),
}

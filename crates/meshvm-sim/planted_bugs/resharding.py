"""Planted bugs in reshards."""

from . import Bug, Edit, plant

SOURCE = "leader/resharding/source.rs"
TARGET = "leader/resharding/target.rs"

BUGS = {
    "frozen-shard-runs-stops": Bug(
        (Edit("leader/custody/inbox.rs", "&& context.map.may_run_stops(shard.id)", ""),),
        test_name="frozen_shard_runs_no_stop_and_answers_no_read",
    ),
    "frozen-shard-answers-clients": Bug(
        (Edit("leader/requests/resharding.rs", "if must_wait ||", "if (must_wait && false) ||"),),
        test_name="frozen_shard_runs_no_stop_and_answers_no_read",
    ),
    "copy-omits-changed-records": plant(
        "leader/resharding/pages.rs", "key >= &first_changed_key[..] &&", "key < &first_changed_key[..0] &&"
    ),
    "copy-part-applies-at-any-position": plant(TARGET, "start == position && start < end", "start < end"),
    "reshard-omits-writer-epochs": Bug(
        (Edit(SOURCE, "writers: list_writers(&reader)?,", "writers: list_writers(&reader)?[..0].to_vec(),"),),
        test_name="new_shards_refuse_a_superseded_writer",
    ),
    "reshard-omits-job-flags": plant(
        SOURCE, "job_flags: shard.ledger.job_flags.clone(),", "job_flags: Default::default(),"
    ),
    "reshard-omits-history-spans": Bug(
        (Edit(TARGET, "extend_spans(&mut writes, &tail.read(shard))?;", "_ = extend_spans;"),),
        test_name="new_shard_lists_the_jobs_whose_history_it_has_received",
    ),
    "retired-shard-keeps-its-records": plant(
        "leader/resharding/cleanup.rs",
        "&& shard.table.has_record_entries()",
        "&& shard.table.has_record_entries() && false",
    ),
    "client-with-earlier-layout-is-served": plant(
        "node/requests.rs", "Err(RequestError::LayoutOutdated)", "Ok(Request::Shard(shard, request))"
    ),
    "layout-id-ignores-the-founding": Bug(
        (Edit("node/requests.rs", "id.founding.zip(self.context.founding)", "id.founding.zip(id.founding)"),),
        test_name="request_in_another_layout_with_the_same_index_is_refused",
    ),
    "layout-id-ignores-the-operation": Bug(
        (Edit("node/requests.rs", "layout.operation_nonce != id.operation_nonce", "layout.shard_count == 0"),),
        test_name="request_in_another_layout_with_the_same_index_is_refused",
    ),
    "delegate-names-the-target-of-a-reshard": Bug(
        (
            Edit(
                "node/scheduling.rs", "context.map.is_data_shard(shard)", "shard != meshvm_protocol::ShardId::METADATA"
            ),
            Edit("cluster_map.rs", "Frozen && !plan.target.has_shard(shard)", "Frozen", crate="meshvm-protocol"),
        ),
        test_name="delegate_sends_no_program_to_a_new_shard_before_the_switch",
    ),
    "audit-defers-a-stalled-target": Bug(
        (
            Edit(
                "recovery/audit.rs", ".filter(|_| has_leaderless_target)", ".filter(|_| has_leaderless_target && false)"
            ),
        ),
        test_name="audit_waits_for_a_stalled_new_shard",
    ),
    "old-map-founds-a-new-shard": Bug(
        (Edit("membership/mod.rs", "permit(is_surveyed && ", "permit((is_surveyed || true) && "),),
        test_name="old_map_does_not_found_a_new_shard_again",
    ),
    "checkpoint-keeps-dropped-records": Bug(
        (Edit("store/record_writer.rs", "if table.drops_records {", "if table.drops_records && false {"),),
        test_name="retired_shard_drops_its_records_without_tombstones",
    ),
    "homes-follow-the-layout": Bug(
        (Edit("cluster_map.rs", "layout.first_job <= job", "layout.first_job <= job || true", crate="meshvm-protocol"),)
    ),
}

"""Planted bugs in reshards."""

from . import Bug, Edit, plant, plant_in_undo

SOURCE = "leader/resharding/source.rs"
TARGET = "leader/resharding/target.rs"

BUGS = {
    "frozen-shard-runs-stops": plant("leader/custody/inbox.rs", "&& context.map.may_run_stops(shard.id)", ""),
    "frozen-shard-answers-clients": plant(
        "leader/requests/resharding.rs", "if must_wait ||", "if (must_wait && false) ||"
    ),
    "copy-omits-changed-records": plant(
        "leader/resharding/pages.rs", "key >= &first_changed_key[..] &&", "key < &first_changed_key[..0] &&"
    ),
    "copy-part-applies-at-any-position": plant(TARGET, "start == position && start < end", "start < end"),
    "reshard-omits-writer-epochs": plant(
        SOURCE, "writers: list_writers(&reader)?,", "writers: list_writers(&reader)?[..0].to_vec(),"
    ),
    "reshard-omits-job-flags": plant(
        SOURCE, "job_flags: shard.ledger.job_flags.clone(),", "job_flags: Default::default(),"
    ),
    "reshard-omits-history-spans": plant_in_undo(
        TARGET, "extend_spans(&mut writes, &tail.read(shard))?;", "_ = extend_spans;"
    ),
    "retired-shard-keeps-its-records": plant(
        "leader/resharding/cleanup.rs",
        "keys::get_record_prefix(), keys::get_history_prefix(),",
        "keys::get_history_prefix(),",
    ),
    "client-with-earlier-layout-is-served": plant(
        "node/requests.rs", "Err(RequestError::LayoutOutdated)", "Ok(Request::Shard(shard, request))"
    ),
    "delegate-names-the-target-of-a-reshard": Bug(
        (
            Edit(
                "node/scheduling.rs", "context.map.is_data_shard(shard)", "shard != meshvm_protocol::ShardId::METADATA"
            ),
            Edit("cluster_map.rs", "Frozen && !plan.target.has_shard(shard)", "Frozen", crate="meshvm-protocol"),
        ),
        mode_arguments=("--beyond-promise",),
    ),
    "homes-follow-the-layout": Bug(
        (Edit("cluster_map.rs", "layout.first_job <= job", "layout.first_job <= job || true", crate="meshvm-protocol"),)
    ),
}

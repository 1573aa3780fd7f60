"""Planted bugs in the catalog, calls, retries, undos and purges."""

from . import Bug, Edit, plant, plant_in_replay, plant_in_undo

BUGS = {
    "changes-precede-decisions": Bug(
        (Edit("jobs/changes.rs", "if !is_finished {", "if false {", "meshvm-client"),),
        test_name="changes_of_an_unfinished_job_wait_for_the_decision_of_a_finished_call",
    ),
    "copy-of-a-cancellation-counts": Bug(
        (Edit("catalog.rs", ".max(earlier_count.saturating_add(1))", " + 1", "meshvm-protocol"),)
    ),
    "call-trusts-a-search-of-another-history": Bug(
        (Edit("leader/requests/jobs.rs", "history == context.get_history_id()", "history == history"),),
        test_name="call_searches_again_after_a_rollback",
    ),
    "purge-precedes-decision": Bug(
        (Edit("leader/jobs/purge.rs", "check_decisions_arrived(&[job], locks)?;", ""),),
        test_name="purge_waits_for_the_decision_of_a_finished_program",
    ),
    # Either rule suffices.
    "delayed-undo-plans-a-purged-job": Bug(
        (
            Edit("jobs/job_control.rs", "again. if !job.retries.is_empty() {", "again.\nif false {", "meshvm-client"),
            Edit("leader/requests/jobs.rs", "shard.ledger.job_flags.has_purge(job))", "job != job)"),
        ),
        test_name="delayed_undo_leaves_no_plan_of_a_deleted_job",
    ),
    "purge-before-the-last-result": plant(
        "leader/jobs/purge.rs", "|| progress.finished_count() < progress.get_final_result_count()", ""
    ),
    "purge-ends-after-one-batch": plant(
        "leader/jobs/purge.rs", "if let Some(next_key) = next_key {", "if let Some(next_key) = next_key && false {"
    ),
    "purge-skips-a-key-per-batch": plant("leader/jobs/purge.rs", "Key::from_slice(key)", "keys::get_successor(key)"),
    "undo-ignores-locks": plant_in_undo("leader/history/undo.rs", "if locks.index_partition(partition)?", "if false"),
    "undo-precedes-decisions": Bug(
        (Edit("leader/history/scan.rs", "0 => Ok(()),", "0..1000 => Ok(()),"),),
        test_name="undo_waits_for_the_delayed_decision_of_a_finished_program",
    ),
    "undo-uses-an-outdated-plan": plant_in_undo("leader/history/undo.rs", "tail.seal_history();", ""),
    "undo-repeats-a-revert": plant_in_undo(
        "leader/history/plan.rs", "if job == jobs[0] =>", "if job == jobs[0] && false =>"
    ),
    "history-omits-imports": plant_in_undo("leader/tail/history.rs", "has_span = true;", "has_span = false;"),
    "history-omits-atomic-commits": plant_in_undo(
        "leader/atomic/participant.rs", "tail.propose_as(writer,", "tail.propose_as(Writer::Other,"
    ),
    "purge-drops-later-writes": plant_in_undo("leader/history/purge.rs", "(&[], &stripped)", "(&[], &[])"),
    "decoding-loses-sums": plant_in_undo("store/writes.rs", "memtable.put_sum(", "memtable.put("),
    "job-age-outlasts-a-result": Bug(
        (Edit("leader/jobs/catalog/retention.rs", "stored_mark == mark", "stored_mark == mark || true"),),
        test_name="age_of_a_job_ignores_the_time_of_day_outlasts_restarts_and_starts_again_with_each_result",
    ),
    "late-retention-applies": plant_in_replay(
        "leader/jobs/catalog/retention.rs", "setting.version != stored.version + 1", "false"
    ),
    "late-claim-creates-a-job": plant_in_replay(
        "leader/jobs/catalog/submissions.rs", "self.record_claim(opening, &job);", ""
    ),
    "retry-trusts-a-recovered-catalog": Bug(
        (Edit("leader/jobs/catalog/mod.rs", "Incarnation::from_number(shard.applied.index)", "Incarnation(0)"),),
        test_name="only_an_override_of_the_metadata_shard_advances_the_intact_incarnation",
    ),
    "retry-trusts-a-restored-catalog": Bug(
        (Edit("leader/jobs/catalog/mod.rs", ".max(restore_incarnation)", ""),),
        test_name="restore_counts_only_the_recoveries_before_the_upgrade",
    ),
    "retry-claim-outlives-a-recovery": Bug(
        (Edit("leader/jobs/catalog/retries.rs", "if claim.incarnation <", "if false && claim.incarnation <"),),
        test_name="only_an_override_of_the_metadata_shard_voids_an_earlier_retry_claim",
    ),
    "purge-reopens-the-job": plant(
        "leader/jobs/launches.rs",
        "if tail.get_job_flags().is_closed(job) {",
        "if tail.get_job_flags().is_closed(job) && shard.has_job(job)? {",
    ),
}

"""Planted bugs in cuts, backups and restores."""

from . import Bug, Edit, plant, plant_in_replay


def plant_in_operation(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(f"kinds/backup/{path}", old, new, crate="meshvm-operations"),))


BUGS = {
    "cut-no-before-images": plant(
        "leader/tail/before_images.rs", "if reader.get(&image_key)?.is_none() {", "if false {"
    ),
    "cut-transfers-carry-no-clock": plant("leader/custody/stop_record.rs", "outbound.clock =", "_ ="),
    "cut-omits-late-decisions": plant("leader/tail/cuts.rs", "|&clock| clock <= decision_clock", "|_| true"),
    "cut-omits-late-adds": Bug(
        (Edit("leader/tail/cuts.rs", "writes.absorb(patches);", ""),),
        test_name="cut_waits_for_an_earlier_decision_and_has_its_add",
    ),
    "cut-read-before-decisions-arrive": Bug(
        (Edit("leader/export/cut_requests.rs", "transfer.clock < clock", "false"),),
        test_name="cut_waits_for_an_earlier_decision_and_has_its_add",
    ),
    "cut-opened-in-the-past": plant("leader/export/cut_requests.rs", "if settings.clock > tail.get_cuts().clock", ""),
    "cut-lost-in-failover": plant("leader/tail/mod.rs", "Cuts::load(shard, now)?", "Cuts::default()"),
    "cut-outlasts-a-recovery": Bug(
        (
            Edit(
                "leader/tail/cuts.rs", "if stored_incarnation != incarnation {", "if stored_incarnation > incarnation {"
            ),
        ),
        test_name="cut_from_before_a_recovery_cannot_be_read",
    ),
    "late-request-opens-a-cut-after-a-recovery": Bug(
        (Edit("leader/export/cut_requests.rs", "if incarnation < shard.ledger", "if incarnation > shard.ledger"),),
        test_name="cut_from_before_a_recovery_cannot_be_read",
    ),
    "backup-has-later-results": plant("leader/tail/mod.rs", "self.log_program_images(program, shard, context)?;", ""),
    "backup-has-later-launches": plant("leader/tail/mod.rs", "self.log_launch_images(&proposal.writes, context);", ""),
    "backup-loses-transfers-consumed-later": plant(
        "leader/tail/mod.rs", "self.log_cut_transfer(inbound, context);", ""
    ),
    "backup-has-transfers-consumed-earlier": Bug(
        (Edit("leader/export/cut_transfers.rs", "!shard.ledger.is_consumed(", "true || shard.ledger.is_consumed("),),
        test_name="destination_omits_a_listed_transfer_once_it_has_consumed_it",
    ),
    "backup-has-transfers-after-its-cut": plant(
        "leader/tail/job_images.rs", "transfer.clock < clock &&", "transfer.clock <= clock &&"
    ),
    "backup-pins-no-links": plant("leader/tail/cuts.rs", "cut.end_index.unwrap_or(u64::MAX)", "0"),
    "restored-program-starts-again": plant("leader/export/restore.rs", "tail.resumed_jobs.insert(job);", ""),
    "restored-state-lost-in-failover": plant(
        "leader/tail/restores.rs", "jobs.insert(JobNumber(keys::decode_first_number(key)?));", ""
    ),
    "url-backup-omits-before-images": plant_in_operation("uploads.rs", "runs.push(image_files);", ""),
    "prune-deletes-shared-files": plant_in_operation("prune.rs", "&& !used_names.contains(name)", ""),
    "url-restore-verifies-nothing-first": plant_in_operation(
        "restore.rs", "shard_files.chain([catalog_files])", "shard_files.chain([catalog_files]).take(0)"
    ),
    "cancelled-restored-parent-skips-its-children": Bug(
        (
            Edit(
                "leader/execution/runner.rs",
                "&& let TransferKind::Fork { .. } = token.transfer.kind",
                "&& let TransferKind::Fork { .. } = token.transfer.kind "
                "&& !self.tail.get_job_flags().is_cancelled(program.job)",
            ),
        ),
        test_name="tree_that_is_cancelled_at_the_cut_reports_the_writes_of_its_children",
        test_targets=("--package", "meshvm", "--test", "export"),
    ),
    "backup-permits-purges": plant("leader/jobs/purge.rs", "tail.get_cuts().includes_jobs()", "false"),
    "cut-never-times-out": plant("leader/tail/cuts.rs", "measure_silence(cut) >= cut.settings.timeout", "false"),
    "renewal-keeps-the-logged-silence": Bug(
        (Edit("leader/tail/cuts.rs", ".take() > Some(Duration::ZERO)", ".take() > Some(Duration::MAX)"),),
        test_name="cut_expires_across_changes_of_the_leader_unless_it_is_renewed",
    ),
    "backup-has-history-after-its-cut": plant("leader/history/pages.rs", "write.clock >= clock", "write.clock > clock"),
    "late-restore-begins-again": plant_in_replay("leader/export/restore.rs", "run.number < status.run.number ||", ""),
    "restore-keeps-its-imports": plant_in_replay("leader/export/restore.rs", "writes.delete(key.into());", ""),
    "restore-omits-its-last-job": Bug(
        (Edit("leader/export/restore.rs", "RecordLastJob(job), Completion", "SealJob(job), Completion"),),
        test_name="data_shard_reports_the_last_job_of_a_restored_backup",
    ),
}

"""Planted bugs in foundings, audits and recoveries."""

from . import Bug, Edit, plant_in_audit, plant_in_recovery

BUGS = {
    "superseded-file-is-not-durable": Bug(
        (
            Edit(
                "lifecycle.rs",
                'replace_file(&options.data_directory, SUPERSEDED_FILE, "")?;',
                "let _ = replace_file; std::fs::File::create(&marker_path)?.sync_all()?;",
                crate="meshvm-node",
            ),
        ),
        test_name="replaced_process_that_returns_stops_and_says_why",
        test_targets=("--package", "meshvm", "--test", "recovery"),
    ),
    "forged-receipt-stalls-a-shard": Bug(
        (Edit("state/receipts.rs", "== u128::from_le_bytes(receipt.code)", "> 0"),),
        test_name="only_the_authentic_receipt_of_a_lost_launch_stalls_its_shard",
    ),
    "ledger-forgets-epoch-changes": Bug(
        (Edit("state/receipts.rs", "changes.push_front((self.applied, epoch));", ""),),
        test_name="only_the_authentic_receipt_of_a_lost_launch_stalls_its_shard",
    ),
    "receipts-verified-without-a-quorum": Bug(
        (
            Edit(
                "node/requests.rs",
                "if let (Response::Done, Some(leader))",
                "if let (Response::CatalogId(_), Some(leader))",
            ),
        ),
        test_name="leader_without_a_quorum_verifies_no_receipt",
    ),
    "token-response-not-confirmed": Bug(
        (Edit("node/requests.rs", "&& !matches!(response,", "&& false && !matches!(response,"),),
        test_name="deposed_leader_does_not_confirm_the_revocation_of_a_token_that_it_lacks",
    ),
    "recovery-ignores-received-entries": Bug(
        (Edit("raft/salvage.rs", "has_quorum.then_some(epoch)", "has_quorum.then_some(epoch).and(None)"),),
        test_name="override_keeps_a_result_that_a_client_has_received",
    ),
    "mark-reuses-lost-epochs": Bug(
        (Edit("raft/rejoin.rs", "self.skip_lost_epochs(context);", ""),),
        test_name="offer_of_a_lost_history_is_fenced_although_that_history_had_an_election",
    ),
    "unrelated-recovery-counts": Bug(
        (Edit("recovery/history.rs", "history.conflicts_with(&context.recovery_history)", "false"),),
        test_name="of_two_unrelated_recoveries_only_the_earlier_one_gives_up_its_disk",
    ),
    "empty-disks-start-a-shard": plant_in_recovery(
        "raft/rejoin.rs", "(rejoin.may_initialize && !has_entries)", "!has_entries"
    ),
    "founding-takes-a-delayed-request": plant_in_recovery(
        "node/requests.rs", "boot_id == self.context.boot_id", "true"
    ),
    "other-founding-counts": Bug(
        (
            Edit(
                "node/messages.rs",
                "!self.admit_founding(peer, &message)?",
                "self.admit_founding(peer, &message)? && false",
            ),
        ),
        test_name="only_the_node_with_the_disk_of_an_earlier_or_later_founding_stops",
    ),
    "clock-selects-the-founding": Bug(
        (Edit("node/founding.rs", "= self.record_foreign_peer(peer);", "= peer_id > own_id;"),),
        test_name="directory_of_another_founding_stops_only_its_own_node_whatever_the_clocks_were",
    ),
    "clock-selects-the-lineage": Bug(
        (Edit("node/messages.rs", "&& !is_sender_active {", "&& !is_sender_active && false {"),),
        test_name="directory_of_a_lost_recovery_does_not_replace_the_lineage_whatever_the_clocks_were",
    ),
    "founding-reuses-an-observed-id": Bug(
        (Edit("node/founding.rs", "self.requested_founding) {", "self.context.founding) {"),),
        test_name="initialization_does_not_reuse_the_id_of_a_cluster_that_has_lost_all_disks",
    ),
    "founding-ignores-entries": plant_in_recovery(
        "raft/rejoin.rs", "(rejoin.may_initialize && !has_entries)", "rejoin.may_initialize"
    ),
    "one-disk-continues-a-shard": plant_in_recovery(
        "raft/rejoin.rs", "if has_every_commit", "if has_every_commit || has_entries"
    ),
    "audit-fences-no-offer": Bug(
        (Edit("node/messages.rs", "shards.iter().zip(epochs)", "shards.iter().zip(epochs).take(0)"),),
        test_name="offer_of_a_lost_history_is_fenced_once_the_audit_has_been_answered",
    ),
    "new-shard-serves-with-two-disks": Bug(
        (Edit("replica/mod.rs", "self.group.has_entry_on_every_voter()", "true"),),
        test_name="initialization_does_not_found_a_shard_that_has_lost_a_confirmed_write",
    ),
    "overlapping-restarts-not-marked": plant_in_audit("raft/rejoin.rs", "if has_overlap {", "if false {"),
    "any-peer-confirms": Bug(
        (Edit("raft/mark.rs", "self.mark.merge_without_confirming(mark);", "self.mark.merge(mark);"),),
        test_name="stale_confirmation_of_a_follower_does_not_confirm_its_leader",
    ),
    "vote-revokes-no-confirmation": Bug(
        (Edit("raft/group.rs", "self.mark.retain_unconfirmed(mark);", ""),),
        test_name="unconfirmed_vote_revokes_the_stale_confirmation_of_a_candidate",
    ),
    "leader-revokes-no-confirmation": Bug(
        (Edit("raft/mark.rs", "self.mark.retain_unconfirmed(mark);", ""),),
        test_name="stale_confirmation_of_a_follower_does_not_confirm_its_leader",
    ),
    "answer-revokes-no-confirmation": Bug(
        (
            Edit(
                "raft/rejoin.rs",
                "else { marks.into_iter().for_each(|mark| self.mark.retain_unconfirmed(mark));",
                "else { drop(marks);",
            ),
        ),
        test_name="stale_confirmation_in_one_rejoin_answer_does_not_cancel_the_mark_in_another",
    ),
    "audit-skips-silent-shards": plant_in_audit(
        "recovery/round.rs",
        "let mut requests = std::mem::take(&mut self.requests);",
        """let mut requests = std::mem::take(&mut self.requests);
        if requests.values().any(|request| context.now >= request.1) {
            (self.uncompared_shards, self.unverified_shards) = Default::default();
        }""",
    ),
    "audit-takes-any-replica": plant_in_audit(
        "recovery/round.rs",
        "witness.add_answer(sender, evidence);",
        """witness.add_answer(sender, evidence);
        self.uncompared_shards.remove(&shard);
        self.unverified_shards.remove(&shard);
        self.has_intact_witness = true;""",
    ),
    "audit-ignores-contradictions": Bug(
        (
            Edit(
                "recovery/audit.rs",
                "find_contradiction(&evidence, map_version)",
                "find_contradiction(&[], map_version)",
            ),
        ),
        test_name="acknowledgement_of_a_lost_transfer_contradicts_its_destination",
    ),
    "audit-compares-only-the-last-acknowledgement": Bug(
        (Edit("recovery/evidence.rs", "first_sequence..last_sequence", "first_sequence..0"),),
        test_name="acknowledgement_of_a_lost_transfer_contradicts_a_destination_that_has_a_later_one",
    ),
    "overtaken-transfer-counts-as-lost": Bug(
        (Edit("recovery/evidence.rs", "Some(sequence) < last_sequence &&", "false &&"),),
        test_name="overtaken_transfer_is_no_evidence_after_a_power_cut",
    ),
    "recovery-reuses-serials": plant_in_recovery(
        "state/incarnation.rs", "ledger.next_serial = incarnation.get_first_number();", ""
    ),
    "recovery-keeps-queued-launches": plant_in_recovery(
        "state/incarnation.rs", "(job.progress.queued_count, job.queued_serials) = Default::default();", ""
    ),
    "recovery-accepts-old-transfers": plant_in_recovery(
        "state/incarnation.rs", "(self.is_abandoned(transfer.program.job) &&", "(false &&"
    ),
    "recovery-accepts-old-launches": plant_in_recovery(
        "leader/jobs/launches.rs", "shard.ledger.is_abandoned(job)", "false"
    ),
    "recovery-reuses-sequence-numbers": plant_in_recovery(
        "state/outbox.rs", "sequence_min.max(*next_sequence)", "*next_sequence"
    ),
    "recovery-keeps-locks": Bug(
        (Edit("state/incarnation.rs", "step == RecoveryStep::DropLocks", "false"),),
        test_name="recovery_releases_the_locks_of_abandoned_programs",
    ),
    "recovery-keeps-recent-locks": Bug(
        (Edit("state/incarnation.rs", "self.table.index_footprints(); self.delete_spaces", "self.delete_spaces"),),
        test_name="recovery_drops_the_locks_that_no_checkpoint_has_indexed",
    ),
    "recovery-keeps-an-outdated-plan": Bug(
        (Edit("membership/placement.rs", "supersede_lost_plans(map);", ""),),
        test_name="plan_supersedes_a_lost_one_that_a_shard_has_followed",
    ),
}

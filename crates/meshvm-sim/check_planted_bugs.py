#!/usr/bin/env python3
"""Plants one bug at a time in a scratch copy of meshvm-core, and requires that the simulator catches it."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_ENVIRONMENT = {
    "CARGO_PROFILE_RELEASE_LTO": "off",
    "CARGO_PROFILE_RELEASE_DEBUG": "false",
    "CARGO_INCREMENTAL": "1",
}


@dataclass(frozen=True)
class Edit:
    """Replaces `old`, whatever its whitespace, in a source file of meshvm-core."""

    path: str
    old: str
    new: str


@dataclass(frozen=True)
class Bug:
    edits: tuple[Edit, ...] = ()
    simulator_arguments: tuple[str, ...] = ()
    # Also passed to the run without the bug.
    mode_arguments: tuple[str, ...] = ()
    # A unit test of the simulator or the core that must fail, for a bug that needs an order which no seed reaches.
    test_name: str | None = None


def plant(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),))


def plant_in_recovery(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--beyond-promise",))


def plant_in_audit(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--unrestricted",))


def plant_in_undo(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--undo",))


def plant_in_replay(path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), mode_arguments=("--late-requests",))


# Lets a leader predict the sequence numbers of its uncommitted transfers.
LEDGER_COPY_EDITS = (
    Edit(
        "leader/tail/mod.rs",
        "write_buffer: Vec<u8>,",
        "write_buffer: Vec<u8>, pub ledger: crate::state::Ledger,",
    ),
    Edit("leader/tail/mod.rs", "write_buffer: Vec::new(),", "write_buffer: vec![], ledger: shard.ledger.clone(),"),
)

BUGS = {
    "no-deduplication": plant("state/mod.rs", ".or_default().insert(id.sequence)", ".or_default(); true"),
    # A deposed leader carries on, and followers take its entries.
    "no-epoch-check": Bug(
        (
            Edit("raft/group.rs", "if epoch > self.epoch() {", "if epoch > self.epoch() && !self.is_leader() {"),
            Edit(
                "raft/group.rs",
                "let (kind, nonce) = (message.kind, message.nonce);",
                """let (kind, nonce, epoch, mut message) = (message.kind, message.nonce, message.epoch, message);
                if self.is_leader() && epoch > self.epoch() && self.raw.raft.lead_transferee.is_none() {
                    return;
                }
                if kind == RaftKind::Append && epoch < self.epoch() && self.is_follower() {
                    let first_reply = self.raw.raft.msgs.len();
                    message.epoch = self.epoch();
                    self.raw.step(message.into_raft(sender, context.node)).ok();
                    self.raw.raft.msgs[first_reply..].iter_mut().for_each(|reply| reply.term = epoch.0);
                    return;
                }""",
            ),
        )
    ),
    "offer-before-commit": Bug(
        (
            *LEDGER_COPY_EDITS,
            Edit(
                "leader/execution/runner.rs",
                "let image_bytes = state.image.len();",
                """let sequence = self.tail.ledger.outbox.add_transfer(stop.destination, stop.outbound, 0);
                let (key, image_bytes) = ((stop.destination, sequence), state.image.len());
                let id = crate::token::TransferId { source: shard.id, sequence: key.1 };
                let (source_epoch, custodian) = (self.tail.epoch, context.node);
                let token = crate::token::FencingToken { id, source_epoch, custodian, transfer: stop.outbound };
                let offered = crate::wire::OfferedState::new(state.clone(), false);
                let offer = crate::wire::CustodyMessage::Offer { token, state: offered, may_divert: false };
                context.send_to_leader(key.0, offer);""",
            ),
        )
    ),
    "acknowledgement-before-fsync": Bug(simulator_arguments=("--lying-disks",)),
    "voting-after-disk-loss": plant("raft/group.rs", "rejoin: Some(Rejoin::new(nonce)),", "rejoin: None,"),
    "vote-of-an-earlier-start-counts": Bug(
        (Edit("raft/group.rs", "nonce != self.nonce", "false"),),
        test_name="vote_for_an_earlier_start_elects_no_second_leader",
    ),
    "leader-with-stalled-checkpoint-stays": Bug(
        (Edit("raft/election.rs", "|| is_checkpoint_stalled {", "{"),),
        test_name="leader_whose_checkpoint_hangs_is_replaced_until_it_finishes",
    ),
    "token-takes-any-preview": Bug(
        (Edit("leader/execution/previews.rs", "hash_state(state) == transfer.state_hash", "true"),),
        test_name="token_takes_only_the_preview_that_has_its_hashes",
    ),
    "overridden-shard-commits-records-ahead": Bug(
        (Edit("node/checkpoint.rs", "&& replica.durability == Durability::Durable", ""),),
        test_name="crash_during_the_checkpoint_of_an_override_keeps_the_previous_replica",
    ),
    "call-trusts-a-search-of-another-history": Bug(
        (Edit("leader/requests.rs", "history == context.get_history_id()", "history == history"),),
        test_name="call_searches_again_after_a_rollback",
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
                "if let (Response::BatchMissing, Some(leader))",
            ),
        ),
        test_name="leader_without_a_quorum_verifies_no_receipt",
    ),
    "checkpoint-omits-deferred-links": plant("node/checkpoint.rs", "shard.table.index_links();", ""),
    "votes-requested-before-fsync": Bug(
        (Edit("raft/group.rs", "RaftKind::PreVoteResponse) {", "RaftKind::PreVoteResponse | RaftKind::Vote) {"),),
        test_name="candidate_requests_votes_once_it_has_synced_its_own",
    ),
    "rejoin-ignores-the-epoch-of-its-floor": Bug(
        (Edit("raft/rejoin.rs", "fold(floor.epoch, Epoch::max)", "fold(epoch, Epoch::max)"),),
        test_name="replica_adopts_the_epoch_of_a_floor_that_all_disks_have_lost",
    ),
    "append-not-compared-with-applied-entries": Bug(
        (Edit("raft/group.rs", "self.contradicts_applied_entry(&message)", "false"),),
        test_name="lost_entries_are_detected_on_a_disk_that_is_put_back_during_an_election",
    ),
    "purge-precedes-decision": Bug(
        (Edit("leader/jobs/purge.rs", "check_decisions_arrived(&[job], locks)?;", ""),),
        test_name="purge_waits_for_the_decision_of_a_finished_program",
    ),
    "stalled-load-starts-no-probe": Bug(
        (Edit("leader/tail/mod.rs", "|| context.disk.has_load_wait()", ""),),
        test_name="leader_is_replaced_while_a_request_waits_for_a_stalled_load",
    ),
    "token-response-not-confirmed": Bug(
        (Edit("node/requests.rs", "&& !matches!(response,", "&& false && !matches!(response,"),),
        test_name="deposed_leader_does_not_confirm_the_revocation_of_a_token_that_it_lacks",
    ),
    "import-applied-again": plant("leader/records/imports.rs", "if batch.batch_index == next_index {", "if true {"),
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
        "let Some(next_index) = read_next_batch_index(batch.import_id, tail, shard)? else {",
        "let Some(next_index) = read_next_batch_index(batch.import_id, tail, shard)?.or(Some(0)) else {",
    ),
    "worker-result-not-validated": plant("leader/tail/watches.rs", "accessed_keys.overlaps(range)", "false"),
    "worker-writes-not-validated": plant("stop/task.rs", ".chain(written)", ".chain(written.take(0))"),
    "worker-ignores-locks": plant(
        "leader/execution/long_stops.rs", "self.find_conflicts(tracker, list_accesses(tracker).into_iter());", ""
    ),
    "parked-stops-never-resume": plant("leader/execution/long_stops.rs", "self.inbox.unpark_partition(partition);", ""),
    "voting-before-catching-up": plant("raft/election.rs", "request.position >= self.get_floor()", "true"),
    "read-without-quorum": Bug(
        (
            Edit(
                "leader/records/reads.rs",
                "tail.respond_after_commit(id, Response::Records { records, has_more }, bytes, context);",
                "context.respond(id, Response::Records { records, has_more });",
            ),
            *(
                Edit("leader/records/reads.rs", f"&Context{signature_end}", f"&mut Context{signature_end}")
                for signature_end in (", ) -> Result<(), Failure>", ", ) -> Result<()>", ") -> Result<()>")
            ),
        )
    ),
    "uncommitted-tail-not-read": plant("leader/tail/mod.rs", "self.proposals.expose_writes(writes, context);", ""),
    "delegate-version-not-checked": plant("leader/tail/versions.rs", "version == self.version,", "true,"),
    "delegate-version-ignores-epoch": Bug(
        (Edit("leader/tail/versions.rs", "version == self.version,", "version.sequence == self.version.sequence,"),),
        test_name="equal_sequence_of_another_epoch_is_another_version",
    ),
    "delegate-predecessor-not-checked": plant("leader/tail/versions.rs", "self.last_batch_id == Some(id),", "true,"),
    "delegate-version-reused": plant(
        "leader/tail/versions.rs", "let sequence = context.allocate_sequence();", "let sequence = 0;"
    ),
    "delegate-sequence-restarts-with-the-leader": Bug(
        (
            Edit("context/mod.rs", "last_sequence: u64,", "pub last_sequence: u64,"),
            Edit("leader/mod.rs", "context.counters.leaderships_gained += 1;", "context.last_sequence = 0;"),
        )
    ),
    "delegate-version-ignores-local-writes": plant(
        "leader/tail/mod.rs",
        "self.versions.record_writes(&proposal.writes, context);",
        """if let Completion::Stop(StopCompletion { successor: Successor::Delegate(_), .. }) = proposal.completion {
            self.versions.record_writes(&proposal.writes, context);
        }""",
    ),
    "delegate-read-only-stop-not-checked": plant(
        "leader/delegation/batches.rs", "if !is_current", "if !is_current && !writes.is_empty()"
    ),
    "delegate-grant-omits-uncommitted": plant(
        "leader/delegation/updates.rs",
        "self.tail.read_partition(&prefix, 0, self.shard, context)?",
        "self.shard.table.read()",
    ),
    "delegate-admission-omits-uncommitted": plant(
        "leader/delegation/batches.rs", "self.custody.inbox.is_admitted(token.id)", "false"
    ),
    "delegate-no-prefix-rule": plant("leader/delegation/batches.rs", "is_current &= !has_writes;", ""),
    "delegate-delta-omits-deletions": plant(
        "leader/delegation/updates.rs",
        "encode_write(key, reader.get_inline(&keys::extend(&prefix, key))?, &mut writes);",
        "reader.get_inline(&keys::extend(&prefix, key))?.inspect(|value| encode_write(key, Some(value), &mut writes));",
    ),
    "delegate-delta-from-dropped-changes": plant(
        "leader/tail/versions.rs", "&& base.sequence >= self.first_sequence", ""
    ),
    "delegate-delta-ignores-epoch": Bug(
        (
            Edit("leader/tail/versions.rs", "base.epoch == self.version.epoch &&", ""),
            Edit("placement/record_cache.rs", "if version.epoch > self.version.epoch {", "if false {"),
        )
    ),
    "delegate-delta-without-base": plant(
        "placement/record_cache.rs",
        "current_ranges.extend(bases.map(|(cached_range, _)| intersect_ranges(range, cached_range)));",
        "current_ranges.push(range.clone());",
    ),
    "delegate-grant-omits-absences": plant("placement/record_cache.rs", "self.remove_records(range);", ""),
    "delegate-cache-keeps-other-keys": plant(
        "placement/record_cache.rs", "any(|(_, &sequence)| sequence != self.version.sequence)", "any(|_| false)"
    ),
    "delegate-cache-keeps-own-writes": Bug(
        (
            Edit("placement/record_cache.rs", "records: PartitionCopy,", "pub records: PartitionCopy,"),
            Edit(
                "placement/runs.rs",
                "self.partition.send_batch(turn.batch, context);",
                """self.partition.send_batch(turn.batch, context);
                if let UnconfirmedWrites::Copy(copy) = turn.writes { self.partition.cache.records = copy; }""",
            ),
        )
    ),
    "delegate-miss-reads-absent": plant(
        "placement/record_cache.rs",
        "if self.sequences.gaps(range)",
        "if !self.is_partial && self.sequences.gaps(range)",
    ),
    "delegate-scan-not-tracked": plant("stop/host.rs", "|range| !range.is_empty()", "|_| false"),
    "delegate-confirmed-before-commit": Bug(
        (
            *LEDGER_COPY_EDITS,
            Edit(
                "leader/delegation/batches.rs",
                "let inbound = Inbound::new(&token, delegate);",
                """let (inbound, destination) = (Inbound::new(&token, delegate), stop.destination);
                let key = (destination, self.tail.ledger.outbox.add_transfer(destination, stop.outbound, 0));
                let token = self.custody.outbox.delegate(key, stop.outbound, None, context);
                let stops = vec![CommittedStop { inbound: inbound.id, destination, token }];
                context.send(delegate, Body::Delegate(shard.id, DelegateMessage::Committed(stops)));""",
            ),
        )
    ),
    # Each receiver checks the hash too.
    "delegate-forwards-another-run": Bug(
        (
            Edit("placement/delegate.rs", "&& hash_state(&next_state) == token.transfer.state_hash", ""),
            Edit("placement/delegate.rs", "hash_state(&state) != transfer.state_hash", "false"),
            Edit("leader/messages.rs", "hash_state(state) != token.transfer.state_hash", "false"),
        )
    ),
    "delegate-grant-never-expires": plant("leader/delegation/grants.rs", "grant.deadline <= context.now", "false"),
    "delegate-renewal-never-expires": plant("leader/delegation/renewals.rs", "transfer.expiry > now", "true"),
    "delegate-state-never-moves": plant(
        "placement/holdings.rs", "self.stops.remove(&key) else { return };", "None::<Box<Holding>> else { return };"
    ),
    "cache-used-without-refresh": plant(
        "leader/execution/cached_stops.rs",
        "cache.refreshed_sequence > progress.sequence;",
        "cache.refreshed_sequence > 0;",
    ),
    "cache-refresh-serves-later-hops": plant(
        "leader/execution/cached_stops.rs",
        "self.executor.cached_stops.programs.insert((program.home, program.serial), progress);",
        """let sequence = self.services.delegate.caches.get(key).map_or(0, |cache| cache.refreshed_sequence);
        self.executor.cached_stops.programs.insert((program.home, program.serial), Progress { sequence, ..progress });""",
    ),
    "cache-response-before-commit": plant(
        "leader/delegation/refreshes.rs",
        "self.tail.send_after_commit(sender, body, context);",
        "context.send(sender, body);",
    ),
    "cache-goes-back-to-earlier-version": plant(
        "placement/record_cache.rs", "self.version = self.version.max(version);", "self.version = version;"
    ),
    "cache-takes-writing-stop": plant(
        "leader/execution/cached_stops.rs", "is_current: true } if writes.is_empty()", "is_current: true }"
    ),
    "cache-request-lacks-cut-clock": Bug(
        (Edit("leader/delegation/refreshes.rs", "self.tail.advance_cut_clock(clock, context);", ""),),
        test_name="cut_omits_a_write_that_follows_a_later_cached_read",
    ),
    "cache-response-lacks-cut-clock": Bug(
        (Edit("leader/execution/cached_stops.rs", "self.tail.advance_cut_clock(cache.clock, context);", ""),),
        test_name="cut_omits_a_write_that_depends_on_a_later_cached_record",
    ),
    "recovery-ignores-received-entries": Bug(
        (Edit("raft/salvage.rs", "&& leader != context.node", "&& false"),),
        test_name="override_keeps_a_result_that_a_client_has_received",
    ),
    "move-without-barrier": Bug(
        (Edit("raft/salvage.rs", "(awaits_barrier || awaits_record)", "awaits_record"),),
        test_name="override_keeps_a_result_on_the_voter_that_leaves",
    ),
    "result-before-commit-record": Bug(
        (Edit("raft/salvage.rs", "index <= next_index && position > synced_position", "false"),),
        test_name="recovery_keeps_a_write_whose_result_left_from_another_node",
    ),
    "mark-reuses-lost-epochs": Bug(
        (Edit("raft/rejoin.rs", "self.skip_lost_epochs(context);", ""),),
        test_name="offer_of_a_lost_history_is_fenced_although_that_history_had_an_election",
    ),
    "unrelated-recovery-counts": Bug(
        (Edit("recovery/history.rs", "history.conflicts_with(&context.recovery_history)", "false"),),
        test_name="of_two_unrelated_recoveries_only_the_earlier_one_gives_up_its_disk",
    ),
    "replay-ignores-snapshot-record": Bug(
        (Edit("node/startup.rs", "replica.shard.applied < applied", "false"),),
        test_name="store_from_before_a_snapshot_is_reported_as_damage",
    ),
    "cache-hop-runs-on-own-shard": plant("leader/execution/cached_stops.rs", "owner != shard.id", "false"),
    "links-collected-early": plant(
        "leader/custody/collector.rs", "contains(link.home, link.serial)", "contains(link.home, 0) || true"
    ),
    "links-never-collected": plant(
        "leader/custody/collector.rs", "contains(link.home, link.serial)", "contains(link.home, u64::MAX)"
    ),
    "checkpoint-before-fsync": plant("node/checkpoint.rs", "if position <= context.disk.synced_position", ""),
    "snapshot-acknowledged-before-checkpoint": plant(
        "replica/mod.rs", "if self.durability != Durability::Durable { return;", "if false { return;"
    ),
    "rejoin-ignores-later-configurations": plant("raft/rejoin.rs", "self.learn_configuration(&committed);", ""),
    "learner-admitted-without-nonce": plant(
        "raft/rejoin.rs",
        "committed.joiner == Some(Joiner { node: context.node, nonce, is_voter: false })",
        "matches!(committed.joiner, Some(Joiner { node, is_voter: false, .. }) if node == context.node)",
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
    "superseded-process-counts": Bug(
        (Edit("node/admission.rs", "process.generation <= admitted.generation", "false"),),
        test_name="superseded_process_forms_no_quorum_with_a_peer_that_has_restarted_or_lost_its_disk",
    ),
    "processes-not-replayed": Bug(
        (Edit("node/startup.rs", "processes.insert(node,", "processes.insert(self.identity.node,"),),
        test_name="superseded_process_forms_no_quorum_with_a_peer_that_has_restarted_or_lost_its_disk",
    ),
    "rejoin-answer-without-processes": Bug(
        (Edit("raft/rejoin.rs", "context.merge_processes(&answer.processes);", ""),),
        test_name="superseded_process_forms_no_quorum_with_a_peer_that_has_restarted_or_lost_its_disk",
    ),
    "message-for-an-earlier-process-counts": Bug(
        (Edit("node/messages.rs", "recipient != context.process", "false"),),
        test_name="delayed_confirmation_from_the_leader_of_a_lost_history_does_not_cancel_the_mark",
    ),
    "answer-of-an-earlier-round-counts": Bug(
        (Edit("raft/rejoin.rs", "(nonce, answer.round)", "(nonce, rejoin.round)"),),
        test_name="delayed_duplicate_of_an_answer_does_not_make_a_peer_an_old_copy",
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
        (Edit("raft/rejoin.rs", "self.mark.retain_unconfirmed(mark)", "drop(mark)"),),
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
    "audit-ignores-contradictions": plant_in_audit(
        "recovery/audit.rs", "find_contradiction(&evidence, map_version)", "find_contradiction(&[], map_version)"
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
    "recovery-keeps-locks": plant_in_recovery("state/incarnation.rs", "step == RecoveryStep::DropLocks", "false"),
    "recovery-keeps-recent-locks": Bug(
        (Edit("state/incarnation.rs", "self.table.index_footprints(); self.delete_prefix", "self.delete_prefix"),),
        test_name="recovery_drops_the_locks_that_no_checkpoint_has_indexed",
    ),
    "recovery-keeps-an-outdated-plan": Bug(
        (Edit("membership/placement.rs", "supersede_lost_plans(map);", ""),),
        test_name="plan_supersedes_a_lost_one_that_a_shard_has_followed",
    ),
    "follower-keeps-old-configuration": plant("raft/group.rs", "if may_change_configuration {", "if false {"),
    "replica-deleted-before-removal": plant(
        "membership/mod.rs",
        "!published.has_node(context.node) && !replica.group.is_member(context.node)",
        "!published.target.contains(&context.node)",
    ),
    "map-not-logged": plant(
        "membership/mod.rs", "LogRecord::Map.append_to(&context.disk.log, encoded.data.clone());", ""
    ),
    "atomic-reads-take-no-lock": plant("stop/locking_host.rs", "self.record_read(Access::Read(table_key));", ""),
    "atomic-scans-allow-phantoms": plant("locks/access.rs", "self.find_scans(key, &mut sets);", ""),
    "atomic-scan-lock-ends-early": plant("locks/access.rs", "|last| key <= last", "|last| key < last"),
    "atomic-adds-overtake-readers": plant("locks/access.rs", "&[Access::Read, Access::Write],", "&[Access::Write],"),
    "atomic-own-writes-unseen": plant(
        "stop/mod.rs", "holder.and_then(Holder::get_modifications);", "None::<&crate::locks::Footprint>;"
    ),
    "atomic-wounded-attempt-commits": plant(
        "leader/atomic/coordinator.rs", "if must_abort {", "if status == Status::Conflict {"
    ),
    "atomic-failure-commits": plant(
        "leader/atomic/coordinator.rs", "commits = status == Status::Completed;", "commits = is_final;"
    ),
    "atomic-wound-answered-before-commit": plant(
        "leader/atomic/coordinator.rs",
        "let completion = Completion::Wound(attempt);",
        "let completion = Completion::Nothing; self.complete_wound(attempt, context);",
    ),
    "atomic-no-wounds": plant("leader/atomic/coordinator.rs", "if wounds && !is_wounded {", "if false {"),
    "atomic-locks-lost-in-failover": plant("leader/atomic/participant.rs", "shard.ledger.footprint_count > 0", "false"),
    "atomic-plain-stops-ignore-locks": plant(
        "leader/execution/runner.rs", "(is_contended || attempt.is_some())", "attempt.is_some()"
    ),
    "atomic-delegate-ignores-locks": Bug(
        (
            Edit("leader/delegation/batches.rs", "&& !self.locks.is_in_use(transfer.queue)", ""),
            Edit("leader/delegation/grants.rs", "self.locks.is_in_use(queue)", "false"),
        )
    ),
    "atomic-import-ignores-locks": plant(
        "leader/records/imports.rs", "|_| Some(batch.batch_index) == next_index", "|_| false"
    ),
    "atomic-scan-command-ignores-locks": plant("leader/records/reads.rs", "if attempts.is_empty() {", "if true {"),
    "atomic-claims-never-dropped": plant("locks/table.rs", "self.get_claims(owner).remove(access, owner)", "true"),
    "atomic-read-skips-committed-holder": plant(
        "leader/atomic/coordinator.rs", "if !self.is_finished(query.attempt.serial, shard)? {", "if true {"
    ),
    "cut-no-before-images": plant(
        "leader/tail/before_images.rs", "if reader.get(&image_key)?.is_none() {", "if false {"
    ),
    "cut-transfers-carry-no-clock": plant("leader/custody/stop_record.rs", "outbound.clock =", "_ ="),
    "cut-omits-late-decisions": plant("leader/tail/cuts.rs", "|&clock| clock <= decision_clock", "|_| true"),
    "cut-omits-late-adds": plant("leader/tail/cuts.rs", "writes.absorb(patches);", ""),
    "cut-read-before-decisions-arrive": plant("leader/export/cut_requests.rs", "transfer.clock < clock", "false"),
    "cut-opened-in-the-past": plant("leader/export/cut_requests.rs", "if settings.clock > tail.get_cuts().clock", ""),
    "cut-lost-in-failover": plant("leader/tail/mod.rs", "Cuts::load(shard, now)?", "Cuts::default()"),
    "backup-has-later-results": plant("leader/tail/mod.rs", "self.log_program_images(program, shard, context)?;", ""),
    "backup-has-later-launches": plant("leader/tail/mod.rs", "self.log_launch_images(&proposal.writes, context);", ""),
    "backup-permits-purges": plant("leader/jobs/purge.rs", "tail.get_cuts().includes_jobs()", "false"),
    "cut-never-times-out": plant("leader/tail/cuts.rs", "now - cut.renewed_at >= cut.settings.timeout", "false"),
    "input-deleted-after-the-first-stop": plant(
        "state/apply.rs",
        "self.stop_count += u64::from(stop.inbound.is_some());",
        """self.stop_count += u64::from(stop.inbound.is_some());
        if stop.inbound.is_none() && matches!(stop.outbound.get_input(), crate::token::InputReference::AtHome(_)) {
            self.table.active.delete(keys::encode_launch_input(program.serial));
        }""",
    ),
    "input-part-taken-for-the-whole": plant(
        "leader/execution/remote_input.rs",
        "let PayloadId::InputPart { range, .. } = payload",
        """let get_program = |payload: &PayloadId| match *payload {
            PayloadId::InputPart { home, serial, .. } => Some((home, serial)),
            _ => None,
        };
        let awaited = self.remote_inputs.waits.keys().find(|awaited| get_program(awaited) == get_program(&payload));
        let payload = awaited.copied().unwrap_or(payload);
        let PayloadId::InputPart { range, .. } = payload""",
    ),
    "predicted-parts-of-another-program": plant(
        "stop/predicted_parts.rs",
        "Some(self.predictions.remove(&stop)?.parts)",
        """let stop = *self.predictions.keys().find(|other| other.stop_index == stop.stop_index)?;
        Some(self.predictions.remove(&stop)?.parts)""",
    ),
    "input-part-of-another-home": Bug(
        (
            Edit(
                "leader/execution/remote_input.rs",
                "InputPart { range, .. } = payload",
                "InputPart { home, serial, range, .. } = payload",
            ),
            Edit(
                "leader/execution/remote_input.rs",
                "self.waits.insert(payload,",
                """let ProgramKey { home, serial, .. } = arrival.get_program();
                self.waits.insert(PayloadId::LaunchInput { home: meshvm_protocol::ShardId(1), serial },""",
            ),
            Edit(
                "leader/execution/remote_input.rs",
                "remote_inputs.waits.remove(&payload)",
                "remote_inputs.waits.remove(&PayloadId::LaunchInput { home: meshvm_protocol::ShardId(1), serial })",
            ),
        )
    ),
    "input-wait-ends-without-a-new-offer": Bug(
        (Edit("leader/execution/remote_input.rs", "inbox.evict_arrival(arrival);", ""),),
        test_name="stop_runs_again_after_its_last_request_for_an_input_part_times_out",
    ),
    "gateway-takes-a-response-of-its-last-process": Bug(
        (Edit("routing/gateway.rs", "if key.boot_id == self.boot_id && self.forwarded", "if self.forwarded"),),
        test_name="a_response_is_bounded_and_answers_only_its_own_process_once",
    ),
    "checkpoint-writes-two-runs": plant(
        "store/table.rs",
        "older.merge_join_by(newer, |older, newer| older.0.cmp(newer.0)).map(EitherOrBoth::into_right)",
        "older.chain(newer)",
    ),
    "input-cache-never-swept": plant(
        "leader/execution/remote_input.rs", "!shard.ledger.finished_serials.contains(serial)", "true"
    ),
    "purge-before-the-last-result": plant(
        "leader/jobs/purge.rs", "|| progress.finished_count() < progress.get_final_result_count()", ""
    ),
    "purge-ends-after-one-batch": plant(
        "leader/jobs/purge.rs", "if let Some(next_key) = next_key {", "if let Some(next_key) = next_key && false {"
    ),
    "purge-skips-a-key-per-batch": plant("leader/jobs/purge.rs", "Key::from_slice(key)", "keys::get_successor(key)"),
    "undo-ignores-locks": plant_in_undo("leader/history/undo.rs", "if locks.index_partition(partition)?", "if false"),
    "undo-precedes-decisions": plant_in_undo("leader/history/scan.rs", "0 => Ok(()),", "0..1000 => Ok(()),"),
    "undo-uses-an-outdated-plan": plant_in_undo("leader/history/undo.rs", "tail.seal_history();", ""),
    "undo-repeats-a-revert": plant_in_undo("leader/history/plan.rs", "write.author == Author::Undo(jobs[0])", "false"),
    "history-omits-imports": plant_in_undo("leader/tail/history.rs", "has_span = true;", "has_span = false;"),
    "history-omits-atomic-commits": plant_in_undo(
        "leader/atomic/participant.rs", "tail.propose_as(writer,", "tail.propose_as(Writer::Other,"
    ),
    "purge-drops-later-writes": plant_in_undo("leader/history/purge.rs", "(&[], &stripped)", "(&[], &[])"),
    "decoding-loses-sums": plant_in_undo("store/writes.rs", "memtable.put_sum(", "memtable.put("),
    "backup-has-history-after-its-cut": plant("leader/history/pages.rs", "write.clock >= clock", "write.clock > clock"),
    "late-retention-applies": plant_in_replay(
        "leader/jobs/catalog/retention.rs", "setting.version != stored.version + 1", "false"
    ),
    "late-claim-creates-a-job": plant_in_replay(
        "leader/jobs/catalog/submissions.rs", "self.record_claim(opening, &job);", ""
    ),
    "late-restore-begins-again": plant_in_replay("leader/export/restore.rs", "run.number < status.run.number ||", ""),
    "restore-keeps-its-imports": plant_in_replay("leader/export/restore.rs", "writes.delete(key.into());", ""),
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
    "restore-omits-its-last-job": Bug(
        (Edit("leader/export/restore.rs", "RecordLastJob(job), Completion", "SealJob(job), Completion"),),
        test_name="data_shard_reports_the_last_job_of_a_restored_backup",
    ),
    "purge-reopens-the-job": plant(
        "leader/jobs/launches.rs",
        "if tail.get_job_flags().is_closed(job) {",
        "if tail.get_job_flags().is_closed(job) && shard.has_job(job)? {",
    ),
}


def apply_edit(source_directory: Path, edit: Edit) -> str:
    """Returns the edited text of the file."""
    pattern = r"\s*".join(re.escape(word) for word in edit.old.split())
    source, match_count = re.subn(pattern, lambda _: edit.new, (source_directory / edit.path).read_text())
    if match_count != 1:
        sys.exit(f"{edit.path} contains {edit.old!r} {match_count} times; update the planted bug")
    return source


def run_cargo(workspace: Path, subcommand: str, *arguments: str) -> subprocess.CompletedProcess[str]:
    environment = {**os.environ, **BUILD_ENVIRONMENT, "CARGO_TARGET_DIR": str(workspace / "target")}
    command = ["cargo", subcommand, "--quiet", "--release", "--package", "meshvm-sim", *arguments]
    return subprocess.run(command, cwd=workspace, env=environment, capture_output=True, text=True, check=False)


def apply_bug(workspace: Path, bug: Bug) -> None:
    source_directory = workspace / "crates/meshvm-core/src"
    # Copying without the modification times makes Cargo rebuild the previous bug's files.
    shutil.copytree(workspace / "original", source_directory, dirs_exist_ok=True, copy_function=shutil.copyfile)
    for edit in bug.edits:
        (source_directory / edit.path).write_text(apply_edit(source_directory, edit))


def build_simulator(workspace: Path) -> Path:
    build = run_cargo(workspace, "build")
    if build.returncode != 0:
        sys.exit(build.stderr)
    return workspace / "target/release/meshvm-sim"


def find_failure(simulator: Path, arguments: list[str]) -> re.Match[str] | None:
    """Returns the simulator's line about the first failed seed, with the seed as group 1."""
    run = subprocess.run([simulator, *arguments], capture_output=True, text=True, check=False)
    return re.search(r"^seed (\d+): .*", run.stdout, re.MULTILINE)


def check_bug(workspace: Path, bug: Bug, control: Path, simulator_arguments: list[str]) -> str:
    """Returns the verdict. `control` is the simulator without a planted bug."""
    apply_bug(workspace, bug)
    if bug.test_name:
        run = run_cargo(workspace, "test", "--package", "meshvm-core", "--lib", bug.test_name)
        if "running 1 test" not in run.stdout:
            sys.exit(f"the test {bug.test_name} did not run:\n{run.stderr}")
        panic = re.search(r"panicked at .*\n(.*)", run.stdout)
        return f"caught by {bug.test_name}: {panic[1][:200]}" if panic else "MISSED"
    simulator = build_simulator(workspace)
    failure = find_failure(simulator, [*simulator_arguments, *bug.mode_arguments, *bug.simulator_arguments])
    if failure and find_failure(control, ["--seed", failure[1], "--count", "1", *bug.mode_arguments]):
        return f"UNDECIDED, because seed {failure[1]} fails without a planted bug too"
    return f"caught by {failure[0][:200]}" if failure else "MISSED"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"default: all of {', '.join(BUGS)}")
    parser.add_argument("--count", default="20000", help="the number of seeds within which each bug must be caught")
    parser.add_argument("--threads", default="4")
    parser.add_argument("--edits-only", action="store_true", help="only check that every edit matches the source")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - BUGS.keys():
        parser.error(f"there is no planted bug {', '.join(unknown_names)}")
    for edit in (edit for bug in BUGS.values() for edit in bug.edits):
        apply_edit(REPOSITORY / "crates/meshvm-core/src", edit)
    if arguments.edits_only:
        return 0
    simulator_arguments = ["--count", arguments.count, "--threads", arguments.threads, "--max-failures", "1"]
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        workspace = Path(directory)
        shutil.copytree(REPOSITORY / "crates", workspace / "crates")
        shutil.copytree(workspace / "crates/meshvm-core/src", workspace / "original")
        for manifest in REPOSITORY.glob("Cargo.*"):
            shutil.copy(manifest, workspace)
        control = Path(shutil.copy(build_simulator(workspace), workspace / "control"))
        for name in arguments.names or BUGS:
            verdict = check_bug(workspace, BUGS[name], control, simulator_arguments)
            missed_count += not verdict.startswith("caught")
            print(f"{name}: {verdict}", flush=True)
    return int(missed_count > 0)


if __name__ == "__main__":
    sys.exit(main())

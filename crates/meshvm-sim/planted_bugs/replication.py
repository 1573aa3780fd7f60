"""Planted bugs in replication, checkpoints and membership."""

from . import Bug, Edit, plant

BUGS = {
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
    "log-of-a-live-follower-is-deleted": Bug(
        (
            Edit(
                "node/checkpoint.rs",
                "compact(pinned_index, follower_position)",
                "compact(pinned_index, retained_position)",
            ),
        ),
        test_name="live_followers_that_wait_for_checkpoints_copy_no_snapshot",
        test_targets=("--package", "meshvm-sim", "--test", "scripted"),
    ),
    "idle-node-keeps-its-deletions": Bug(
        (Edit("node/checkpoint.rs", "has_garbage || has_many_tombstones(replicas)", "has_garbage"),),
        test_name="each_idle_node_stores_its_deletions_in_one_checkpoint",
    ),
    "voting-after-disk-loss": plant(
        "raft/group.rs",
        "rejoin: Some(Rejoin::new(nonce, context.disk.log.0.borrow().has_uncertain_tail())),",
        "rejoin: None,",
    ),
    "vote-of-an-earlier-start-counts": Bug(
        (Edit("raft/group.rs", "nonce != self.nonce", "false"),),
        test_name="vote_for_an_earlier_start_elects_no_second_leader",
    ),
    "leader-with-stalled-checkpoint-stays": Bug(
        (Edit("raft/election.rs", "|| is_checkpoint_stalled {", "{"),),
        test_name="leader_whose_checkpoint_hangs_is_replaced_until_it_finishes",
    ),
    "checkpoint-omits-recent-links": plant("node/checkpoint.rs", "logged_values.extend(recent_links);", ""),
    "snapshot-omits-recent-links": plant("raft/snapshot_reader.rs", "table.index_links();", ""),
    "link-collected-twice": Bug(
        (Edit("leader/tail/proposals.rs", "batch.collected_links.contains(&link)", "false"),),
        test_name="link_counts_as_collected_until_its_entry_is_applied",
    ),
    "replaced-entry-applied-from-proposed-blocks": Bug(
        (Edit("raft/raft_log.rs", "*proposed_id == id)", "proposed_id.index == id.index)"),),
        test_name="replaced_entry_is_applied_from_its_own_blocks",
    ),
    "votes-requested-before-fsync": Bug(
        (Edit("raft/group.rs", "RaftKind::PreVoteResponse) {", "RaftKind::PreVoteResponse | RaftKind::Vote) {"),),
        test_name="candidate_requests_votes_once_it_has_synced_its_own",
    ),
    "vote-stores-the-own-last-entry": Bug(
        (Edit("raft/group.rs", "floor: self.floor.and(self.learned_floor),", "floor: self.floor,"),),
        test_name="uncommitted_entry_that_its_only_disk_has_lost_prevents_no_election",
    ),
    "rejoin-ignores-the-epoch-of-its-floor": Bug(
        (Edit("raft/rejoin.rs", "fold(floor.epoch, Epoch::max)", "fold(epoch, Epoch::max)"),),
        test_name="replica_adopts_the_epoch_of_a_floor_that_all_disks_have_lost",
    ),
    "append-not-compared-with-applied-entries": Bug(
        (Edit("raft/group.rs", "self.contradicts_applied_entry(&message)", "false"),),
        test_name="lost_entries_are_detected_on_a_disk_that_is_put_back_during_an_election",
    ),
    "voting-before-catching-up": plant("raft/election.rs", "request.position >= self.get_floor()", "true"),
    "move-without-barrier": Bug(
        (Edit("raft/salvage.rs", "(awaits_barrier || awaits_record)", "awaits_record"),),
        test_name="override_keeps_a_result_on_the_voter_that_leaves",
    ),
    "result-before-commit-record": Bug(
        (Edit("raft/salvage.rs", "index <= next_index && position > synced_position", "false"),),
        test_name="recovery_keeps_a_write_whose_result_left_from_another_node",
    ),
    "replay-ignores-snapshot-record": Bug(
        (Edit("node/startup.rs", "replica.shard.applied < applied", "false"),),
        test_name="store_from_before_a_snapshot_is_reported_as_damage",
    ),
    "checkpoint-before-fsync": plant("node/checkpoint.rs", "if position <= context.disk.synced_position", ""),
    "snapshot-acknowledged-before-checkpoint": plant(
        "replica/mod.rs", "if self.durability != Durability::Durable { return;", "if false { return;"
    ),
    "rejoin-ignores-later-configurations": Bug(
        (Edit("raft/rejoin.rs", "self.learn_configuration(&committed);", ""),),
        test_name="disk_from_before_a_move_waits_for_the_voter_that_the_answers_name",
    ),
    "learner-admitted-without-nonce": plant(
        "raft/rejoin.rs",
        "committed.joiner == Some(Joiner { node: context.node, nonce, is_voter: false })",
        "matches!(committed.joiner, Some(Joiner { node, is_voter: false, .. }) if node == context.node)",
    ),
    "superseded-process-counts": Bug(
        (Edit("node/admission.rs", "process.generation <= admitted.generation", "false"),),
        test_name="superseded_process_forms_no_quorum_with_a_peer_that_has_restarted_or_lost_its_disk",
    ),
    "keepalive-prevents-takeover": Bug(
        (Edit("node/admission.rs", " && !is_silent", ""),),
        test_name="old_disk_takes_over_although_its_process_sends_keepalives",
    ),
    "claimant-stops-for-lower-claim": Bug(
        (Edit("node/admission.rs", "if claimant > self.context.process {", "if true {"),),
        test_name="only_the_old_machine_stops_when_each_peer_has_admitted_another_one",
    ),
    "claimant-stops-for-silent-process": Bug(
        (Edit("node/admission.rs", " && !self.admission.has_claimed;", ";"),),
        test_name="machine_that_has_stopped_the_other_one_does_not_stop_for_its_silence",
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
    "follower-keeps-old-configuration": plant("raft/group.rs", "if may_change_configuration {", "if false {"),
    "replica-deleted-before-removal": plant(
        "membership/mod.rs",
        "!published.has_node(context.node) && !replica.group.is_member(context.node)",
        "!published.target.contains(&context.node)",
    ),
    "map-not-logged": plant(
        "membership/mod.rs", "LogRecord::Map.append_to(&context.disk.log, encoded.data.clone());", ""
    ),
}

"""Planted bugs in the rules of pins, which journal/decisions/pins.md numbers."""

from . import Bug, Edit

PINS = "raft/pins.rs"
REJOIN = "raft/rejoin.rs"
THIRD_NODE_TEST = "owner_commits_with_the_third_node_only_after_the_operator_has_released_it"
DELAYED_PIN_TEST = "delayed_pin_counts_neither_after_its_release_nor_after_a_restart"
FLOOR_TEST = "old_disk_with_the_pin_record_takes_the_epoch_and_the_floor_of_the_holder"
RECORD_TEST = "pin_serves_only_a_disk_with_its_record_and_is_dropped_for_any_other"
MACHINE_TEST = "holder_on_another_machine_neither_releases_nor_rejoins_without_the_operator"


def plant_for_test(test_name: str, path: str, old: str, new: str) -> Bug:
    return Bug((Edit(path, old, new),), test_name=test_name, test_targets=("--package", "meshvm-sim", "--lib"))


BUGS = {
    "pinned-process-uses-third-node": plant_for_test(THIRD_NODE_TEST, PINS, "!self.is_excluded_by_pin(node)", "true"),
    "new-holder-without-release": plant_for_test(
        "owner_takes_no_other_holder_before_the_release", PINS, "self.is_excluded_by_pin(holder)", "false"
    ),
    "pin-behind-floor": plant_for_test(
        "replica_behind_its_floor_neither_pins_itself_nor_holds_a_pin",
        PINS,
        "self.get_last_entry() >= self.get_floor()",
        "true",
    ),
    "pin-names-no-holder-process": plant_for_test(DELAYED_PIN_TEST, PINS, "nonce == self.nonce", "true"),
    "pin-has-no-sequence": plant_for_test(DELAYED_PIN_TEST, PINS, "(process, sequence) > slot.version", "true"),
    "holder-keeps-pin-without-quorum": plant_for_test(
        "holder_drops_the_pin_when_a_move_ends_its_quorum_with_the_owner",
        PINS,
        "!self.has_lasting_quorum_with(owner)",
        "false",
    ),
    "disk-needs-no-pin-record": plant_for_test(RECORD_TEST, PINS, "query.pin_id == Some(id)", "true"),
    "pin-is-usable-from-another-machine": plant_for_test(
        "pin_serves_only_a_process_that_shares_a_lock_with_its_owner", PINS, "locks.excludes(query.locks)", "true"
    ),
    "refused-pin-stays": plant_for_test(
        RECORD_TEST, PINS, "process > slot.version.0", "process > slot.version.0 && pin.is_some()"
    ),
    "successor-starts-unpinned": plant_for_test(FLOOR_TEST, PINS, "pin.sequence.or(Some(0))", "pin.sequence"),
    "pinned-rejoin-ignores-the-answer": plant_for_test(
        FLOOR_TEST,
        REJOIN,
        "self.finish_rejoin(context); marks.into_iter().for_each(|mark| self.mark.retain_unconfirmed(mark));",
        "rejoin.answers.clear(); self.finish_rejoin(context);",
    ),
    "acknowledgement-has-no-sequence": plant_for_test(
        "acknowledgement_of_an_earlier_release_does_not_count",
        PINS,
        "(context.process, pin.sequence) == (version.0, Some(version.1))",
        "context.process == version.0",
    ),
    "release-by-another-machine": plant_for_test(
        MACHINE_TEST, PINS, "!self.pins.detect_displaced_holder(sender, locks)", "true"
    ),
    "holder-may-change-its-machine": plant_for_test(
        MACHINE_TEST, REJOIN, "if self.pins.detect_displaced_holder(sender, locks) { return; }", ""
    ),
    "answer-from-another-machine-counts": plant_for_test(
        MACHINE_TEST, REJOIN, "self.pins.detect_displaced_holder(sender, locks) ||", "false ||"
    ),
    "operator-frees-beside-running-holder": plant_for_test(
        THIRD_NODE_TEST, PINS, "!raft_services.liveness.is_alive(record.holder, context.now)", "true"
    ),
    "checkpoint-drops-pin-record": plant_for_test(
        "pin_outlasts_a_checkpoint", PINS, "self.pins.own.is_some()", "false"
    ),
    "pinned-leader-votes-for-learner": plant_for_test(
        "pinned_leader_does_not_vote_for_its_learner", PINS, "message.kind == RaftKind::AppendResponse", "true"
    ),
    "pin-without-quorum": plant_for_test(
        "voters_that_are_no_quorum_of_the_joint_configuration_do_not_pin",
        PINS,
        "&& self.has_lasting_quorum_with(peer)",
        "",
    ),
    "pinned-rejoin-ignores-process-table": plant_for_test(
        "old_disk_learns_from_the_holder_that_the_third_node_was_replaced",
        REJOIN,
        "context.merge_processes(&answer.processes);",
        "if !has_pin { context.merge_processes(&answer.processes); }",
    ),
    "rejoin-without-holder-closes-pin": plant_for_test(
        "rejoin_without_a_holder_that_is_still_heard_keeps_the_pin",
        REJOIN,
        "!absent_nodes.contains(&pin.holder)",
        "true",
    ),
    "download-outlasts-the-exclusion-of-its-source": Bug(
        (Edit("replica/mod.rs", "self.group.is_excluded_by_pin(source)", "source != source"),),
        test_name="pin_ends_a_download_from_an_excluded_source",
    ),
    "floor-of-learner-does-not-count": plant_for_test(
        "floor_of_a_joiner_that_has_lost_its_promotion_counts",
        REJOIN,
        "rejoin.answers.values().map(|answer| answer.reported_position)",
        "rejoin.iter_voter_answers().map(|answer| answer.reported_position)",
    ),
    "node-accepts-uncertain-tail": plant_for_test(
        "node_accepts_an_uncertain_disk_without_a_peer_only_if_the_request_says_so",
        "recovery/audit.rs",
        "!request.accepts_uncertain_tails",
        "false",
    ),
}

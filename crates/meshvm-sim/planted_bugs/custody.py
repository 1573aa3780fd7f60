"""Planted bugs in the custody protocol."""

from . import LEDGER_COPY_EDITS, Bug, Edit, plant

BUGS = {
    "no-deduplication": plant("state/mod.rs", ".or_default().insert(id.sequence)", ".or_default(); true"),
    "offer-before-commit": Bug(
        (
            *LEDGER_COPY_EDITS,
            Edit(
                "leader/execution/runner.rs",
                "let image_bytes = state.image.len();",
                """let image_bytes = state.image.len(); if IS_PLANTED {
                let key = (stop.destination, self.tail.ledger.outbox.add_transfer(stop.destination, stop.outbound, 0));
                let id = crate::token::TransferId { source: shard.id, sequence: key.1 };
                let (source_epoch, custodian) = (self.tail.epoch, context.node);
                let token = crate::token::FencingToken { id, source_epoch, custodian, transfer: stop.outbound };
                let offered = crate::wire::OfferedState::new(state.clone(), false);
                let offer = crate::wire::CustodyMessage::Offer { token, state: offered, may_divert: false };
                context.send_to_leader(key.0, offer); }""",
            ),
        )
    ),
    "acknowledgement-before-fsync": Bug(simulator_arguments=("--lying-disks",)),
    "stalled-load-starts-no-probe": Bug(
        (Edit("leader/tail/mod.rs", "|| context.disk.has_load_wait()", ""),),
        test_name="leader_is_replaced_while_a_request_waits_for_a_stalled_load",
    ),
    "uncommitted-tail-not-read": plant("leader/tail/mod.rs", "self.proposals.expose_writes(writes, context);", ""),
    "links-collected-early": plant(
        "leader/custody/collector.rs", "contains(link.home, link.serial)", "contains(link.home, 0) || true"
    ),
    "links-never-collected": plant(
        "leader/custody/collector.rs", "contains(link.home, link.serial)", "contains(link.home, u64::MAX)"
    ),
    "gateway-takes-a-response-of-its-last-process": Bug(
        (Edit("routing/gateway.rs", "if key.boot_id == self.boot_id && self.forwarded", "if self.forwarded"),),
        test_name="a_response_is_bounded_and_answers_only_its_own_process_once",
    ),
    "checkpoint-writes-two-runs": plant(
        "store/table.rs",
        "older.merge_join_by(newer, |older, newer| older.0.cmp(newer.0)).map(EitherOrBoth::into_right)",
        """if IS_PLANTED { itertools::Either::Left(older.chain(newer)) } else {
            let writes = older.merge_join_by(newer, |older, newer| older.0.cmp(newer.0));
            itertools::Either::Right(writes.map(EitherOrBoth::into_right))
        }""",
    ),
}

"""Planted bugs in atomic programs and long stops."""

from . import Bug, Edit, plant

BUGS = {
    "worker-result-not-validated": plant("leader/tail/watches.rs", "accessed_keys.overlaps(range)", "false"),
    "worker-writes-not-validated": plant("stop/task.rs", ".chain(written)", ".chain(written.take(0))"),
    "worker-ignores-locks": plant(
        "leader/execution/long_stops.rs", "self.find_conflicts(tracker, list_accesses(tracker).into_iter());", ""
    ),
    "parked-stops-never-resume": plant("leader/execution/long_stops.rs", "self.inbox.unpark_partition(partition);", ""),
    "atomic-reads-take-no-lock": plant("stop/locking_host.rs", "self.record_read(Access::Read(table_key));", ""),
    "atomic-scans-allow-phantoms": Bug(
        (
            Edit(
                "locks/access.rs",
                "self.find_scans(key, &mut sets);",
                "if !IS_PLANTED { self.find_scans(key, &mut sets); }",
            ),
        ),
        test_name="younger_program_waits_exactly_if_its_access_conflicts_with_a_lock",
    ),
    "atomic-scan-lock-ends-early": Bug(
        (Edit("locks/access.rs", "|last| key <= last", "|last| key < last"),),
        test_name="younger_program_waits_exactly_if_its_access_conflicts_with_a_lock",
    ),
    "atomic-adds-overtake-readers": Bug(
        (
            Edit(
                "locks/access.rs",
                "Access::Add(_) => &[",
                "Access::Add(_) if IS_PLANTED => &[Access::Write], Access::Add(_) => &[",
            ),
        ),
        test_name="younger_program_waits_exactly_if_its_access_conflicts_with_a_lock",
    ),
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
    "atomic-scan-command-ignores-locks": Bug(
        (Edit("leader/records/reads.rs", "if attempts.is_empty() {", "if true {"),),
        test_name="read_waits_for_the_delayed_decision_of_a_finished_program",
    ),
    "atomic-claims-never-dropped": plant("locks/table.rs", "self.get_claims(owner).remove(access, owner)", "true"),
    "atomic-read-skips-committed-holder": Bug(
        (Edit("leader/atomic/coordinator.rs", "if !self.is_finished(query.attempt.serial, shard)? {", "if true {"),),
        test_name="read_waits_for_the_delayed_decision_of_a_finished_program",
    ),
}

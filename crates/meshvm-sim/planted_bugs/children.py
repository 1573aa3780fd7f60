"""Planted bugs in the children of `map_parallel`."""

from . import Bug, Edit, plant

BUGS = {
    "fork-keeps-its-transfer": plant(
        "state/forks.rs", "= fork; if !self.ledger.consume(inbound) {", "= fork; if self.ledger.is_consumed(inbound) {"
    ),
    "join-keeps-the-parent": plant("state/forks.rs", "forks.children.remove(&serial)", "None::<Range<u64>>"),
    "join-precedes-the-last-child": plant("state/forks.rs", ".gaps(&serials).next()", ".gaps(&serials).nth(1)"),
    "join-lost-in-failover": plant("leader/mod.rs", "Joins::new(shard)", "Joins::default()"),
    "queued-children-lost-in-failover": plant(
        "leader/jobs/launcher.rs", ".chain(children)", ".chain(children.take(0))"
    ),
    "child-inherits-no-reads": Bug(
        (Edit("machine/children/fork.rs", "&self.stop.read_set.log].concat()", "&[]].concat()", crate="meshvm-vm"),)
    ),
    "parent-merges-no-reads": Bug((Edit("machine/children/join.rs", "all_reads.push(reads);", "", crate="meshvm-vm"),)),
    "backup-omits-parked-parents": plant(
        "leader/children/joins.rs", "tail.log_cut_transfer(&Inbound::new(&token, context.node), context);", ""
    ),
    "backup-has-later-child-results": plant("leader/children/backups.rs", "stored.clock >= clock", "false"),
    "restored-child-runs-again": plant("leader/children/forks.rs", "item.map(Option::take);", ""),
    "restored-child-starts-again": plant(
        "leader/children/backups.rs",
        "writes.put(keys::encode_restored_child_state(job, &path), encode(&state)[..].into());",
        "",
    ),
}

//! Requires that random seeds send every kind of request through the production client.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use meshvm_sim::{Mode, Scenario, run_scenario};

const SEED_COUNT_MAX: u64 = 400;

const EXEMPT_KINDS: [&str; 5] = [
    // `meshvm-admin` sends these, and `machine.rs` stands in for it.
    "Request::GetInitialization",
    "Request::Initialize",
    // The operator in `faults.rs` sends it, because only the simulation knows which disks are current.
    "Request::AcceptDisks",
    // It follows a rollback of which no node has evidence, and so a broken promise.
    "ClusterRequest::ReportLostResults",
    // It needs a recovery that returns one shard to a restore that the others have completed, which seeds are too
    // unlikely to meet. `restore_repeats.rs` in the crate `meshvm` has that test.
    "CatalogRequest::ScanJobs",
];

/// Returns the variants of the enums below `directory` whose names end with `Request`.
fn list_declared_kinds(directory: &Path) -> BTreeSet<String> {
    let mut kinds = BTreeSet::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            kinds.extend(list_declared_kinds(&path));
            continue;
        }
        for declaration in fs::read_to_string(path).unwrap().split("\npub enum ").skip(1) {
            let (name, body) = declaration.split("\n}").next().unwrap().split_once(" {").unwrap();
            let lines = body.lines().filter_map(|line| line.strip_prefix("    "));
            let variants = lines.filter(|line| name.ends_with("Request") && line.starts_with(char::is_uppercase));
            kinds.extend(variants.map(|line| format!("{name}::{}", line.split([' ', '(', ',']).next().unwrap())));
        }
    }
    kinds
}

#[test]
fn production_client_sends_every_kind_of_request() {
    let mut unsent_kinds = list_declared_kinds(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../meshvm-protocol/src"));
    for kind in EXEMPT_KINDS {
        assert!(unsent_kinds.remove(kind), "{kind} is not declared");
    }
    for seed in 0..SEED_COUNT_MAX {
        let scenario = Scenario::from_seed(seed, [Mode::WithinPromise, Mode::BeyondPromise][(seed / 2 % 2) as usize]);
        let scenario = Scenario { has_backup: scenario.mode == Mode::BeyondPromise, ..scenario };
        let report = run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let sent_kinds = report.list_request_kinds();
        println!("seed {seed} adds {:?}", &unsent_kinds & &sent_kinds);
        unsent_kinds = &unsent_kinds - &sent_kinds;
        if unsent_kinds.is_empty() {
            return;
        }
    }
    panic!("no workload in crates/meshvm-sim/src/clients sends {unsent_kinds:?}");
}

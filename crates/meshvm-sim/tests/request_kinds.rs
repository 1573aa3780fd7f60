//! Requires that random seeds send every kind of request through the production client.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use meshvm_core::Config;
use meshvm_protocol::ShardId;
use meshvm_sim::{Fault, FaultKind, Mode, NetworkConditions, Scenario, Target, run_scenario};

const SEED_COUNT_MAX: u64 = 200;

const EXEMPT_KINDS: [&str; 6] = [
    // `meshvm-admin` sends these, and `machine.rs` stands in for it.
    "Request::GetInitialization",
    "Request::Initialize",
    // `meshvm-admin` and the command line send it, and `faults.rs` stands in for them.
    "Request::AcceptDisks",
    // Random faults rarely lead to these, so `scripted/disk_loss.rs` has a test that requires each.
    "ClusterRequest::ReportLostResults",
    "RestoreRequest::LoadResults",
    // It needs a coordinator that fails while it opens a cut, so `coordinator/tests.rs` in `meshvm-operations` requires it.
    "CutRequest::CloseSeries",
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

/// Two of four seeds end with the loss of a data shard, and a recovery. One of those then restores a backup, and one
/// of the others restores it into a new cluster.
fn build_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::from_seed(seed, Mode::WithinPromise);
    scenario.has_backup |= seed % 4 == 1;
    if seed % 4 >= 2 {
        let last_launch_time = scenario.jobs.iter().flat_map(|job| &job.batches).map(|batch| batch.0).max().unwrap();
        let (time, duration) = (last_launch_time + Duration::from_secs(1), Duration::from_millis(10));
        scenario.faults =
            vec![Fault { time, target: Target::Replicas(ShardId(3)), kind: FaultKind::WipeDisk, duration }];
        (scenario.mode, scenario.heal_time, scenario.outage) = (Mode::BeyondPromise, time + duration, None);
        (scenario.node_count, scenario.data_shard_count, scenario.has_backup) = (7, 3, seed % 4 == 3);
        (scenario.has_undo_rounds, scenario.has_late_requests) = (false, false);
        (scenario.config, scenario.network) = (Config::default(), NetworkConditions::RELIABLE);
    }
    scenario
}

#[test]
fn production_client_sends_every_kind_of_request() {
    let mut unsent_kinds = list_declared_kinds(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../meshvm-protocol/src"));
    for kind in EXEMPT_KINDS {
        assert!(unsent_kinds.remove(kind), "{kind} is not declared");
    }
    for seed in 0..SEED_COUNT_MAX {
        let scenario = build_scenario(seed);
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

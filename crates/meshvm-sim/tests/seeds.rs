//! Random scenarios.

use std::collections::BTreeSet;

use meshvm_sim::{FaultKind, Mode, Promise, Report, Scenario, run_scenario};

fn run_seed(seed: u64, mode: Mode) -> Report {
    run_scenario(&Scenario::from_seed(seed, mode), false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
}

#[test]
fn seeds_uphold_every_promise_and_reach_every_mechanism() {
    let mechanisms = [
        "attempts_repeated",
        "batches_repeated",
        "before_images_logged",
        "checkpoints_written",
        "delegated_stops_rejected",
        "disk_waits",
        "duplicate_offers",
        "files_installed",
        "fenced_entries",
        "fenced_offers",
        "fenced_stops",
        "fetched_stops_committed",
        "fetches_abandoned",
        "forwarded_requests_expired",
        "ghosts_evicted",
        "granted_stops_missed",
        "grants_expired",
        "hot_partitions_detected",
        "input_parts_requested",
        "inputs_requested",
        "links_collected",
        "lock_waits",
        "messages_relayed",
        "pages_requested",
        "cached_stops_proposed",
        "cached_hops_forwarded",
        "replicas_deleted",
        "requests_forwarded",
        "snapshots_installed",
        "states_deferred",
        "states_rebuilt",
        "stops after a damaged read",
        "stops after a disk error",
        "tasks_outdated",
        "transfers_revived",
        "trial_runs",
        "upgrades",
        "blocked upgrades",
        "stops of an old release",
        "writers_deferred",
    ];
    let statuses = ["Completed", "GasExhausted", "HopsExhausted", "Failed", "Cancelled", "Conflict"];
    let expected = (mechanisms.map(str::to_owned).into_iter())
        .chain(statuses.map(|status| format!("result {status}")))
        .chain(FaultKind::ALL.into_iter().chain([FaultKind::DamageLastGroup]).map(|kind| format!("fault {kind:?}")));
    let mut unreached: BTreeSet<_> = expected.collect();
    // The first 100 seeds must reach everything but a conflict, which is rare.
    for seed in 0..1000 {
        if seed >= 100 && unreached != BTreeSet::from(["result Conflict".to_owned()]) {
            break;
        }
        let counters = run_seed(seed, Mode::WithinPromise).counters;
        unreached.retain(|name| counters.get(name).is_none_or(|&count| count == 0));
    }
    assert_eq!(unreached, BTreeSet::new());
}

#[test]
fn undo_is_exact_under_faults() {
    let count_rounds = |seed| {
        let scenario = Scenario { has_undo_rounds: true, ..Scenario::from_seed(seed, Mode::WithinPromise) };
        run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}")).counters["undo rounds"]
    };
    assert!((0..30).map(count_rounds).sum::<u64>() >= 30);
}

#[test]
fn late_copies_of_all_requests_are_harmless() {
    for seed in 0..20 {
        let scenario = Scenario {
            has_late_requests: true,
            has_undo_rounds: true,
            ..Scenario::from_seed(seed, Mode::WithinPromise)
        };
        let report = run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        assert!(report.counters["replayed requests"] > 0);
    }
}

#[test]
fn replaced_machines_that_return_break_no_promise() {
    let count_stops = |seed| {
        let scenario = Scenario::from_seed(seed, Mode::WithinPromise).with_replacements();
        let report = run_scenario(&scenario, false).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        report.counters.get("old machines superseded").copied()
    };
    assert!((0..30).filter_map(count_stops).sum::<u64>() > 0);
}

#[test]
fn nothing_runs_twice_beyond_the_promise() {
    let reports: Vec<_> = (0..20).map(|seed| run_seed(seed, Mode::BeyondPromise)).collect();
    assert!(reports.iter().any(|report| report.counters.keys().any(|name| name.starts_with("beyond promise"))));
}

#[test]
fn some_seeds_lose_the_end_of_an_operation() {
    let ends_operation =
        |seed| run_seed(seed, Mode::BeyondPromise).counters.contains_key("recoveries that end operations");
    assert!((0..200).any(ends_operation));
}

#[test]
fn only_a_rollback_without_evidence_breaks_a_promise() {
    let mut regression_count = 0;
    // Fewer than one seed in 100 has a rollback with evidence.
    for seed in 0..1000 {
        if seed >= 40 && regression_count > 0 {
            break;
        }
        match run_scenario(&Scenario::from_seed(seed, Mode::Unrestricted), false) {
            Ok(report) => regression_count += report.counters["regressions_detected"],
            Err(violation) => assert!(violation.follows_undetectable_rollback, "seed {seed}: {violation}"),
        }
    }
    assert!(regression_count > 0);
}

#[test]
fn seed_determines_every_message() {
    for seed in 0..5 {
        assert_eq!(run_seed(seed, Mode::WithinPromise), run_seed(seed, Mode::WithinPromise));
    }
    assert_ne!(run_seed(0, Mode::WithinPromise).trace_hash, run_seed(1, Mode::WithinPromise).trace_hash);
}

#[test]
fn acknowledgement_before_fsync_is_caught() {
    let scenarios =
        (0..200).map(|seed| Scenario { has_lying_disks: true, ..Scenario::from_seed(seed, Mode::WithinPromise) });
    let mut promises = scenarios.filter_map(|scenario| Some(run_scenario(&scenario, false).err()?.promise));
    assert!(promises.any(|promise| matches!(promise, Promise::NoProgramIsLost | Promise::WritesApplyOnce)));
}

/// Hash tables and tokio draw their seeds once per process.
#[test]
fn seed_replays_in_another_process() {
    let mut simulator = std::process::Command::new(env!("CARGO_BIN_EXE_meshvm-sim"));
    let output = simulator.args(["--count", "12", "--threads", "2", "--trace-hashes"]).output().unwrap().stdout;
    for seed in 0..12 {
        let line = format!("hash of seed {seed}: {:016x}", run_seed(seed, Mode::WithinPromise).trace_hash);
        assert!(String::from_utf8_lossy(&output).contains(&line), "the other process did not print {line:?}");
    }
}

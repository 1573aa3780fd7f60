//! One checker per promise. Each uses only the scenario and the [`History`].

mod backups;
mod freshness;
mod lost_updates;
mod order;
mod replay;
mod restores;
mod trail;
mod transactions;

use std::collections::BTreeMap;

use meshvm_protocol::Status;
use meshvm_serializability::trees::check_records;
use meshvm_serializability::undo::RecordName;

pub(crate) use self::restores::check_restore;
use crate::history::{History, ProgramHistory};
use crate::violation::{require, violation};
use crate::workload::{decode_document, encode_document, list_initial_records, list_partitions};
use crate::{JobPlan, Scenario, Violation};

/// Checks a run in which every client finished.
pub(crate) fn check_history(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    check_no_duplicates(scenario, history)?;
    check_no_program_is_lost(scenario, history)?;
    check_imported_records(history)?;
    transactions::check_transactions(scenario, history)?;
    backups::check_backups(scenario, history)?;
    lost_updates::check_counters(history)?;
    let trails = trail::read_final_trails(history)?;
    let programs = order::list_stops(history, &trails);
    freshness::check_freshness(history, &programs)?;
    order::check_order(history, &programs)?;
    replay::check_against_replay(scenario, history, &trails)
}

/// Checks a run in which the operator has accepted a loss.
pub(crate) fn check_after_recovery(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    check_no_duplicates(scenario, history)?;
    let Some(plan) = &history.job_after_recovery else { return Ok(()) };
    // The new job must be as correct as any. It has the second half of the partitions to itself.
    let mut final_records = history.final_records.clone();
    for name in list_partitions(scenario.partition_count) {
        let records = list_initial_records(&name).into_iter().map(|record| (record.key, record.value));
        final_records.insert(name, records.collect());
    }
    let programs = plan.list_programs().map(|input| (input.id.clone(), history.programs[&input.id].clone()));
    let history = History { programs: programs.collect(), final_records, ..History::default() };
    let scenario =
        Scenario { jobs: vec![plan.clone()], partition_count: 2 * scenario.partition_count, ..scenario.clone() };
    check_no_program_is_lost(&scenario, &history)?;
    replay::check_against_replay(&scenario, &history, &trail::read_final_trails(&history)?)
}

/// Checks what must hold even in a run that stalled or lost data.
pub(crate) fn check_no_duplicates(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    trail::check_stops_ran_once(history)?;
    check_run_counts(history)?;
    check_tree_records(history)?;
    check_results_are_unique(history)?;
    check_budgets(scenario, history)
}

pub(crate) fn check_no_program_is_lost(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    for (job, id, program) in list_launched_programs(scenario, history) {
        let is_lost =
            program.is_acknowledged && program.results.is_empty() && !history.deleted_jobs.contains(&job.name);
        require!(!is_lost, NoProgramIsLost, "the launch of {id} was acknowledged, but it has no result");
    }
    Ok(())
}

/// No program of a job round has run twice.
fn check_run_counts(history: &History) -> Result<(), Violation> {
    let one_run = encode_document(&serde_json::json!({"count": 1}));
    let is_of_round = |partition: &str| history.job_rounds.iter().any(|round| partition.starts_with(&round.name));
    for (partition, records) in history.final_records.iter().filter(|(partition, _)| is_of_round(partition)) {
        for (key, value) in records.iter().filter(|&(key, _)| key != "seed") {
            require!(*value == one_run, WritesApplyOnce, "{partition} has {key} = {value:?}");
        }
    }
    Ok(())
}

/// No stop of a tree has run twice.
fn check_tree_records(history: &History) -> Result<(), Violation> {
    for (partition, records) in history.final_records.iter().filter(|(partition, _)| partition.starts_with("fork")) {
        let records = records.iter().map(|(key, value)| {
            (RecordName { partition: partition.clone(), key: key.clone() }, decode_document(value))
        });
        check_records(&records.collect()).map_err(|description| violation!(WritesApplyOnce, "{description}"))?;
    }
    Ok(())
}

fn check_imported_records(history: &History) -> Result<(), Violation> {
    for ((partition, key), expected) in &history.imported_records {
        let value = history.final_records.get(partition).and_then(|records| records.get(key));
        require!(
            value == Some(expected),
            LateRequestsAreHarmless,
            "{partition} has {key} = {value:?}, expected {expected:?}"
        );
    }
    Ok(())
}

fn check_results_are_unique(history: &History) -> Result<(), Violation> {
    let ids = &history.invalid_results;
    require!(ids.is_empty(), OneCorrectResult, "{ids:?} have a malformed result, or were never launched");
    for (id, program) in &history.programs {
        for pair in program.results.windows(2) {
            let [first, second] = [&pair[0], &pair[1]].map(|result| (result.index, &result.outcome));
            require!(first == second, OneCorrectResult, "{id} has two results: {first:?} and {second:?}");
        }
    }
    Ok(())
}

fn check_budgets(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    for (job, id, program) in list_launched_programs(scenario, history) {
        let Some(outcome) = program.results.first().map(|result| &result.outcome) else { continue };
        let expected_limit = match outcome.status {
            Status::GasExhausted => Some(job.budget.gas),
            Status::HopsExhausted => Some(job.budget.hops.into()),
            Status::Conflict => job.max_attempts.map(|limit| limit.get().into()),
            _ => None,
        };
        let is_within_budget = outcome.usage.gas_used <= job.budget.gas && outcome.usage.hop_count <= job.budget.hops;
        let names_limit = outcome.error.as_ref().and_then(|error| error.limit) == expected_limit;
        require!(is_within_budget && names_limit, BudgetsHold, "{id} with {:?} reported {outcome:?}", job.budget);
    }
    Ok(())
}

/// Counts the programs that have a result, by status.
pub(crate) fn count_statuses(history: &History) -> BTreeMap<Status, u64> {
    let mut counts = BTreeMap::new();
    for result in history.programs.values().filter_map(|program| program.results.first()) {
        *counts.entry(result.outcome.status).or_default() += 1;
    }
    counts
}

fn list_launched_programs<'a>(
    scenario: &'a Scenario,
    history: &'a History,
) -> impl Iterator<Item = (&'a JobPlan, &'a str, &'a ProgramHistory)> {
    scenario.jobs.iter().flat_map(move |job| {
        job.list_programs().filter_map(move |input| Some((job, input.id.as_str(), history.programs.get(&input.id)?)))
    })
}

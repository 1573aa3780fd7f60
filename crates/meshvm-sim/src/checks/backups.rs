//! Checks that the jobs of each backup agree with its records, so that a restore would apply no write twice.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meshvm_protocol::{JobEntry, JobPhase, ProgramResult, ProgramState, Record, SuspendedState, unpack};
use meshvm_vm::{limits::STATE_BYTES_MAX, read_summary};

use super::trail::decode_stop;
use crate::history::{ExportHistory, History};
use crate::violation::require;
use crate::workload::TRAIL_PREFIX;
use crate::{JobPlan, ProgramInput, Scenario, Violation};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Writer<'a> {
    ProgramId(&'a str),
    TransactionIndex(&'a str),
}

/// Each stop that writes inserts one record that names its program.
fn count_stops<'a>(records: impl Iterator<Item = (&'a String, &'a Bytes)>) -> BTreeMap<Writer<'a>, usize> {
    let mut counts = BTreeMap::new();
    for (key, value) in records {
        let writer = if key.starts_with(TRAIL_PREFIX) {
            decode_stop(value).map(|stop| Writer::ProgramId(stop.program_id))
        } else {
            key.strip_prefix("log/").and_then(|rest| rest.split('/').next()).map(Writer::TransactionIndex)
        };
        writer.into_iter().for_each(|writer| *counts.entry(writer).or_default() += 1);
    }
    counts
}

/// Returns the number of stops before `state` in which a walk has written.
fn count_writing_stops(input: &ProgramInput, state: &SuspendedState) -> Option<usize> {
    let hop_count = read_summary(&unpack(&state.packed_image, STATE_BYTES_MAX).ok()?).ok()?.usage.hop_count;
    Some((1..hop_count).filter(|hop| !input.read_only_hops.contains(hop)).count())
}

/// Whether a program without a result has written in `stop_count` stops if its state is `state`.
fn matches_unfinished_state(
    job: &JobPlan,
    input: &ProgramInput,
    state: Option<&ProgramState>,
    stop_count: usize,
) -> bool {
    match state {
        Some(ProgramState::Suspended { state, .. }) => {
            !job.is_atomic() && (input.transaction.is_some() || Some(stop_count) == count_writing_stops(input, state))
        }
        Some(ProgramState::Queued { .. }) | None => stop_count == 0,
        Some(_) => false,
    }
}

/// Checks the backups of a restored cluster, whose programs may still wait to continue.
pub(super) fn check_backups_after_restore(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    for ExportHistory { records, job_entries, .. } in &history.exports {
        let counts = count_stops(records.iter().map(|record| (&record.key, &record.value)));
        for entry in job_entries.iter().flatten() {
            let JobEntry::Program(program, state) = entry else { continue };
            for job in &scenario.jobs {
                let input =
                    job.list_programs().find(|input| input.id == program.program_id && input.transaction.is_none());
                let count = counts.get(&Writer::ProgramId(&program.program_id)).copied().unwrap_or(0);
                let is_consistent = matches!(state, ProgramState::Finished { .. })
                    || input.is_none_or(|input| matches_unfinished_state(job, input, Some(state), count));
                require!(is_consistent, WritesApplyOnce, "a backup after a restore has {count} stops of {entry:?}");
            }
        }
    }
    Ok(())
}

/// Only programs write trail records, once each. So the history has those of the cut, unless a deletion has purged them.
fn check_backup_history(scenario: &Scenario, entries: &[JobEntry], records: &[Record]) -> Result<(), Violation> {
    let (mut written, mut has_deleted_job) = (Vec::new(), false);
    for entry in entries {
        match entry {
            JobEntry::Summary(job) => {
                has_deleted_job |=
                    job.phase >= JobPhase::Deleting && scenario.jobs.iter().any(|plan| plan.name == job.name)
            }
            JobEntry::History(block) => {
                written.extend(block.writes.iter().map(|write| (&write.record.partition, &write.record.key)))
            }
            _ => {}
        }
    }
    let mut stored: Vec<_> = records.iter().map(|record| (&record.partition, &record.key)).collect();
    for names in [&mut written, &mut stored] {
        names.retain(|(_, key)| key.starts_with(TRAIL_PREFIX));
        names.sort();
    }
    stored.retain(|name| !has_deleted_job || written.binary_search(name).is_ok());
    require!(written == stored, UndoIsExact, "a backup has the records {stored:?}, but the history of {written:?}");
    Ok(())
}

pub(super) fn check_backups(scenario: &Scenario, history: &History) -> Result<(), Violation> {
    let final_counts = count_stops(history.final_records.values().flatten());
    for ExportHistory { sent_time, opened_time, records, job_entries, .. } in &history.exports {
        let Some(entries) = job_entries else { continue };
        let counts = count_stops(records.iter().map(|record| (&record.key, &record.value)));
        let (mut phases, mut states, mut programs) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        for entry in entries {
            match entry {
                JobEntry::Summary(job) => drop(phases.insert(&job.name, job.phase)),
                JobEntry::Program(program, state) => {
                    states.insert(&program.program_id, state);
                    let is_new = programs.insert((program.job, &program.program_id));
                    require!(is_new, OneCorrectResult, "the backup at {sent_time:?} has {program:?} twice");
                }
                _ => {}
            }
        }
        check_backup_history(scenario, entries, records)?;
        for job in scenario.jobs.iter().filter(|job| phases.get(&job.name) < Some(&JobPhase::Deleting)) {
            for input in job.list_programs() {
                let Some(program) = history.programs.get(&input.id) else { continue };
                let index = input.transaction.as_ref().map(|transaction| transaction.index.to_string());
                let writer = index.as_deref().map_or(Writer::ProgramId(&input.id), Writer::TransactionIndex);
                let (count, final_count) = (counts.get(&writer), final_counts.get(&writer));
                let (state, result) = (states.get(&input.id), program.results.first());
                let is_consistent = match state {
                    Some(_) if !phases.contains_key(&job.name) || program.first_sent_time > *opened_time => false,
                    Some(ProgramState::Finished { packed_outcome, .. }) => {
                        let stored =
                            ProgramResult { program_id: input.id.clone(), packed_outcome: packed_outcome.clone() };
                        count == final_count
                            && result.is_none_or(|result| stored.unpack_outcome().as_ref() == Ok(&result.outcome))
                    }
                    _ if result.is_some_and(|result| result.time < *sent_time) => false,
                    _ => matches_unfinished_state(job, input, state.copied(), count.copied().unwrap_or(0)),
                };
                require!(
                    is_consistent,
                    WritesApplyOnce,
                    "the backup at {sent_time:?} has {count:?} of the {final_count:?} stops of {}, its job in \
                     phase {:?}, and {state:?}",
                    input.id,
                    phases.get(&job.name)
                );
            }
        }
    }
    Ok(())
}

//! The single uninterrupted run that has the journal's order of stops on each partition.

use anyhow::Result;
use meshvm_vm::{State, Status, Usage, read_summary};

use super::Evidence;
use super::journal::Journal;
use crate::lines::{Record, ResultLine};
use crate::reference::{Progress, Reference, build_result_line};

/// How far the journal takes a program.
pub(super) enum ReplayEnd {
    Finished(ResultLine),
    /// The program hopped, and the journal has no further stop. That is correct if it was cancelled or aborted,
    /// or if its gas ran out before the next stop's first write.
    Suspended {
        usage: Usage,
        exhausts_gas_in_next_stop: bool,
    },
    /// The journal has a stop that the program does not make.
    Diverged(String),
}

pub(super) struct Replay {
    /// Per program.
    pub ends: Vec<ReplayEnd>,
    pub records: Vec<Record>,
}

impl Replay {
    pub(super) fn run(evidence: &Evidence<'_>, journal: &Journal) -> Result<Self> {
        let workload = evidence.workload;
        let mut reference = Reference::new(workload.build_initial_records())?;
        // A program starts at its first stop, so that only the states of overlapping programs are in memory.
        let mut progresses: Vec<Option<Result<Progress, String>>> = workload.programs.iter().map(|_| None).collect();
        let start = |reference: &mut Reference, program_index| {
            let job = workload.get_job(program_index);
            reference.start_program(&workload.build_input(program_index), job.budget, job.is_atomic())
        };
        for stop in journal.get_stops(&journal.serial_order) {
            let progress = match progresses[stop.program_index].take() {
                Some(progress) => progress,
                None => Ok(start(&mut reference, stop.program_index)?),
            };
            let partition = workload.format_partition(stop.partition_index);
            progresses[stop.program_index] = Some(match progress {
                Ok(Progress::Suspended(state)) if read_summary(&state.image)?.partition == partition => {
                    let job = workload.get_job(stop.program_index);
                    Ok(reference.run_stop(&state, job.budget, job.is_atomic())?)
                }
                Ok(_) => Err(format!("the uninterrupted run does not make {stop}")),
                Err(divergence) => Err(divergence),
            });
        }

        let mut ends = Vec::new();
        for (program_index, progress) in progresses.into_iter().enumerate() {
            let progress = progress.map_or_else(|| start(&mut reference, program_index).map(Ok), Ok)?;
            ends.push(match progress {
                Ok(Progress::Finished(outcome)) => ReplayEnd::Finished(build_result_line(program_index, outcome)?),
                Ok(Progress::Suspended(state)) => describe_suspension(&mut reference, evidence, program_index, &state)?,
                Err(divergence) => ReplayEnd::Diverged(divergence),
            });
        }
        Ok(Self { ends, records: reference.into_records()? })
    }
}

fn describe_suspension(
    reference: &mut Reference,
    evidence: &Evidence<'_>,
    program_index: usize,
    state: &State,
) -> Result<ReplayEnd> {
    let job = evidence.workload.get_job(program_index);
    let preview = reference.preview_stop(program_index, state, job.budget, job.is_atomic())?;
    let exhausts_gas_in_next_stop =
        matches!(preview, Progress::Finished(outcome) if outcome.status == Status::GasExhausted);
    Ok(ReplayEnd::Suspended { usage: read_summary(&state.image)?.usage, exhausts_gas_in_next_stop })
}

#[test]
fn preview_of_a_return_to_a_partition_has_no_conflict_in_its_first_write() {
    let workload = crate::workload::Workload::generate("test", 1, 10, 1).unwrap();
    let mut reference = Reference::new(workload.build_initial_records()).unwrap();
    let mut input: serde_json::Value = serde_json::from_str(&workload.build_input(0)).unwrap();
    (input["stop_count"], input["ending"]) = (40.into(), "return".into());
    let budget = meshvm_vm::Budget { gas: 10_000_000, hops: 100 };
    let mut progress = reference.start_program(&input.to_string(), budget, false).unwrap();
    for _ in 0..39 {
        let Progress::Suspended(state) = progress else { panic!("the program has ended early") };
        if let Progress::Finished(outcome) = reference.preview_stop(0, &state, budget, false).unwrap() {
            assert!(!outcome.error.as_ref().unwrap().message.contains("stop/0/"), "{outcome:?}");
        }
        progress = reference.run_stop(&state, budget, false).unwrap();
    }
}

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
    let preview = reference.preview_stop(state, job.budget, job.is_atomic())?;
    let exhausts_gas_in_next_stop =
        matches!(preview, Progress::Finished(outcome) if outcome.status == Status::GasExhausted);
    Ok(ReplayEnd::Suspended { usage: read_summary(&state.image)?.usage, exhausts_gas_in_next_stop })
}

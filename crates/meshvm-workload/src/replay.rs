//! The check of `workload/check_run.py`, natively: runs every stop of `reconcile.py` in the order of the reported
//! tickets, and compares every result and every final record.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::json_lines::filter_map_lines;
use crate::model::{Audit, Execution, InputLine, Request, get_last_ticket};
use crate::store::Store;
use crate::verdict::Completion;
use crate::{Dataset, Verdict};

/// Checks one job over `dataset`, given the outputs of `meshvm run` and of a later `meshvm export`.
pub fn verify_run(dataset: &Dataset, results_path: &Path, export_path: &Path) -> Result<Verdict> {
    let mut replay = Replay::new(&[&dataset.records_path])?;
    replay.add_job(&Requests::load(&dataset.inputs_path)?, results_path)?;
    replay.finish(export_path)
}

/// The inputs of a job, by program id.
pub struct Requests(pub(super) FxHashMap<String, Arc<Request>>);

impl Requests {
    pub fn load(inputs_path: &Path) -> Result<Self> {
        let convert = |line: InputLine| Ok(Some((line.id, Arc::new(line.input.into_request()?))));
        Ok(Self(filter_map_lines(inputs_path, convert)?.collect()))
    }
}

/// Checks any number of overlapping jobs. It retains only the programs that depend on a job not yet added.
pub struct Replay {
    store: Store,
    /// Programs by the partition and ticket of their next stop.
    waiting_programs: FxHashMap<(CompactString, u64), Box<Program>>,
    verdict: Verdict,
}

struct Program {
    id: String,
    execution: Execution,
    reported: Completion<Audit>,
}

impl Replay {
    /// Starts from the records that were imported.
    pub fn new(records_paths: &[&Path]) -> Result<Self> {
        let store = Store::load(records_paths)?;
        Ok(Self { store, waiting_programs: FxHashMap::default(), verdict: Verdict::default() })
    }

    pub fn add_job(&mut self, requests: &Requests, results_path: &Path) -> Result<()> {
        let programs = self.read_programs(requests, results_path)?;
        self.run_programs(programs);
        Ok(())
    }

    pub fn finish(mut self, export_path: &Path) -> Result<Verdict> {
        self.reject_waiting_programs();
        self.store.compare_with_export(export_path, &mut self.verdict)?;
        Ok(self.verdict)
    }

    /// Returns the programs that have completed, each before its first stop.
    fn read_programs(&mut self, requests: &Requests, results_path: &Path) -> Result<Vec<Program>> {
        let create_program =
            |(id, reported): (String, _)| Program { execution: Execution::new(requests.0[&id].clone()), id, reported };
        Ok(self.verdict.read_completions(results_path, &requests.0)?.into_iter().map(create_program).collect())
    }

    fn run_programs(&mut self, programs: Vec<Program>) {
        let mut runnable_programs: Vec<_> = programs.into_iter().map(Box::new).collect();
        while let Some(program) = runnable_programs.pop() {
            self.advance_program(program, &mut runnable_programs);
        }
    }

    /// Discards the programs that wait for a ticket, which is a violation.
    fn reject_waiting_programs(&mut self) {
        let waiting_programs = std::mem::take(&mut self.waiting_programs);
        if let Some((partition, ticket)) = waiting_programs.keys().min() {
            self.verdict.add_violation(format_args!(
                "{} programs wait for a ticket that no result reports, for example before {ticket} of {partition:?}",
                waiting_programs.len()
            ));
        }
    }

    /// Runs `program` until it ends or must wait, and adds the programs that it unblocks to `runnable_programs`.
    #[expect(clippy::vec_box, reason = "programs move between this list and the map at every stop")]
    fn advance_program(&mut self, mut program: Box<Program>, runnable_programs: &mut Vec<Box<Program>>) {
        while let Some(partition) = program.execution.next_partition().cloned() {
            let id = &program.id;
            let reported_stop = program.reported.value.trail.get(program.execution.stop_index());
            let (Some(&(_, ticket)), Some(manifest)) = (
                reported_stop.filter(|(reported_partition, _)| *reported_partition == partition),
                self.store.manifests.get_mut(&partition),
            ) else {
                let violation = format_args!("{id}: the replay hops to {partition:?}, the trail has {reported_stop:?}");
                return self.verdict.add_violation(violation);
            };
            let next_ticket = get_last_ticket(manifest) + 1;
            if ticket < next_ticket || self.waiting_programs.contains_key(&(partition.clone(), ticket)) {
                let violation = format_args!("{id}: ticket {ticket} of {partition:?} was issued twice");
                return self.verdict.add_violation(violation);
            }
            if ticket > next_ticket {
                self.waiting_programs.insert((partition, ticket), program);
                return;
            }
            program.execution.run_stop(manifest);
            self.verdict.stop_count += 1;
            runnable_programs.extend(self.waiting_programs.remove(&(partition, ticket + 1)));
        }
        let Program { id, execution, reported } = *program;
        let expected = execution.into_completion();
        if expected != reported {
            self.verdict.add_violation(format_args!("{id}: the result differs from the replay, {expected:?}"));
        }
    }
}

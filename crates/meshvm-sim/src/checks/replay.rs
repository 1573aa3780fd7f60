//! Runs every program again without faults, on a reference store and in the order of the tickets.
//!
//! The results (gas included), the reads and the final records must equal those of the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_vm::{Budget, Host, Machine, Module, Outcome, RecordVisitor, Status, Step, Usage, read_summary};

use super::trail::{Stop, Trails, count_tickets};
use crate::history::{History, PartitionRecords};
use crate::violation::require;
use crate::workload::{
    FIRST_TICKET, MODULE, TICKET_KEY, VERSION_KEY, encode_document, list_initial_records, list_partitions,
};
use crate::{ProgramKind, Scenario, Violation};

#[derive(Clone)]
struct ReferencePartition(PartitionRecords);

impl Host for ReferencePartition {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        if let Some(value) = self.0.get(key) {
            visit(value);
        }
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let records = self.0.range(prefix.to_owned()..).take_while(|(key, _)| key.starts_with(prefix));
        let mut records = records.filter(|(key, _)| start_after < Some(key));
        records.any(|(key, value)| visitor.visit_record(key.as_bytes(), value).is_break());
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        self.0.insert(key.to_owned(), Bytes::copy_from_slice(value));
    }

    fn delete(&mut self, key: &str) {
        self.0.remove(key);
    }
}

struct ReferenceProgram<'a> {
    job_name: &'a str,
    budget: Budget,
    /// Never `Yielded`.
    step: Step,
    /// The usage at each hop since the last stop that wrote. A cancellation may have ended the program at any.
    cancellable_usages: Vec<Usage>,
}

struct Replay<'a> {
    machine: Machine,
    module: Arc<Module>,
    initial_partitions: BTreeMap<String, ReferencePartition>,
    programs: BTreeMap<&'a str, ReferenceProgram<'a>>,
}

pub(super) fn check_against_replay(
    scenario: &Scenario,
    history: &History,
    trails: &Trails<'_>,
) -> Result<(), Violation> {
    let mut replay = Replay::launch_programs(scenario, history);
    let mut unchecked_reads: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for read in &history.reads {
        let version = (read.partition.clone(), count_tickets(&read.partition, &read.records)?);
        unchecked_reads.entry(version).or_default().push(&read.records);
    }

    let mut partitions = replay.initial_partitions.clone();
    let get_stop = |name: &str, ticket_count: usize| trails.get(name)?.get(ticket_count).copied();
    let mut has_progressed = true;
    while std::mem::take(&mut has_progressed) {
        for (name, partition) in &mut partitions {
            let ticket_count = count_tickets(name, &partition.0)?;
            for read in unchecked_reads.remove(&(name.clone(), ticket_count)).into_iter().flatten() {
                compare_records(&format!("a read of {name} after {ticket_count} tickets"), &partition.0, read)?;
            }
            has_progressed |= get_stop(name, ticket_count).is_some_and(|stop| replay.run_stop(stop, name, partition));
        }
    }

    for (name, partition) in &partitions {
        let ticket_count = count_tickets(name, &partition.0)?;
        let stop = get_stop(name, ticket_count);
        require!(
            stop.is_none(),
            WritesApplyOnce,
            "no uninterrupted run gives ticket {ticket_count} of {name} to {stop:?}"
        );
        let final_records = history.final_records.get(name).cloned().unwrap_or_default();
        compare_records(&format!("the export of {name}"), &partition.0, &final_records)?;
    }
    let version = unchecked_reads.keys().next();
    require!(version.is_none(), WritesApplyOnce, "a read saw the tickets {version:?}, which the export lacks");
    replay.programs.iter().try_for_each(|(id, program)| program.compare_result(id, history))
}

fn compare_records(description: &str, expected: &PartitionRecords, actual: &PartitionRecords) -> Result<(), Violation> {
    for key in expected.keys().chain(actual.keys()).filter(|&key| key != VERSION_KEY) {
        let (expected, actual) = (expected.get(key), actual.get(key));
        require!(expected == actual, WritesApplyOnce, "{description} has {key} = {actual:?}, expected {expected:?}");
    }
    Ok(())
}

fn finish_stop(machine: &mut Machine, partition: &mut ReferencePartition) -> Step {
    loop {
        match machine.run(partition, Budget::default().gas) {
            Step::Yielded => {}
            step => return step,
        }
    }
}

impl<'a> Replay<'a> {
    fn launch_programs(scenario: &'a Scenario, history: &History) -> Self {
        let initial_partitions = list_partitions(scenario.partition_count).map(|name| {
            let records = list_initial_records(&name).into_iter().map(|record| (record.key, record.value));
            (name, ReferencePartition(records.collect()))
        });
        let mut replay = Self {
            machine: Machine::new(),
            module: Arc::new(Module::load(&MODULE).expect("the module is valid")),
            initial_partitions: initial_partitions.collect(),
            programs: BTreeMap::new(),
        };
        for job in scenario.jobs.iter().filter(|job| job.kind == ProgramKind::Walk) {
            for input in job.list_programs().filter(|input| history.programs.contains_key(&input.id)) {
                replay.machine.start(&replay.module, job.budget, encode_document(input)).expect("the input is valid");
                let step = finish_stop(&mut replay.machine, &mut ReferencePartition(PartitionRecords::new()));
                let cancellable_usages = vec![Usage::default()];
                let program = ReferenceProgram { job_name: &job.name, budget: job.budget, step, cancellable_usages };
                replay.programs.insert(&input.id, program);
                replay.run_read_only_stops(&input.id);
            }
        }
        replay
    }

    /// Runs `stop` if its program is waiting for that hop at that partition, and returns whether it was.
    fn run_stop(&mut self, stop: Stop<'_>, name: &str, partition: &mut ReferencePartition) -> bool {
        let Some(program) = self.programs.get_mut(stop.program_id) else { return false };
        let Step::Hopped(state) = &program.step else { return false };
        let summary = read_summary(&state.image).expect("the state is valid");
        if (summary.partition, i64::from(summary.usage.hop_count)) != (name, stop.hop_index) {
            return false;
        }
        self.machine.resume(&self.module, program.budget, state).expect("the state is valid");
        program.step = finish_stop(&mut self.machine, partition);
        program.cancellable_usages.clear();
        self.run_read_only_stops(stop.program_id);
        true
    }

    /// Advances a program to its next stop that writes. What the others do does not depend on their order.
    fn run_read_only_stops(&mut self, program_id: &str) {
        let program = self.programs.get_mut(program_id).expect("the program is launched");
        while let Step::Hopped(state) = &program.step {
            let summary = read_summary(&state.image).expect("the state is valid");
            program.cancellable_usages.push(summary.usage);
            let mut initial = self.initial_partitions[summary.partition].clone();
            // A stop that writes nothing only requires that the ticket is above those that its program has seen.
            initial.put(TICKET_KEY, &encode_document(&(9 * FIRST_TICKET)));
            let mut partition = initial.clone();
            self.machine.resume(&self.module, program.budget, state).expect("the state is valid");
            let step = finish_stop(&mut self.machine, &mut partition);
            if partition.0 != initial.0 {
                return;
            }
            program.step = step;
        }
    }
}

impl ReferenceProgram<'_> {
    fn compare_result(&self, id: &str, history: &History) -> Result<(), Violation> {
        let Some(actual) = history.programs[id].results.first().map(|result| &result.outcome) else { return Ok(()) };
        if actual.status == Status::Cancelled {
            let (usage, expected) = (actual.usage, &self.cancellable_usages);
            require!(history.cancelled_jobs.contains(self.job_name), OneCorrectResult, "no client cancelled {id}");
            require!(
                expected.contains(&usage),
                OneCorrectResult,
                "{id} was cancelled at {usage:?}, expected {expected:?}"
            );
            return Ok(());
        }
        let expected: Option<&Outcome> = if let Step::Finished(outcome) = &self.step { Some(outcome) } else { None };
        require!(
            expected.is_some(),
            WritesApplyOnce,
            "{id} reported {actual:?}, but the records lack one of its stops"
        );
        // `order` checks the tickets in the output.
        let is_equal = |expected: &Outcome| {
            expected.output.len() == actual.output.len()
                && Outcome { output: actual.output.clone(), ..expected.clone() } == *actual
        };
        require!(expected.is_some_and(is_equal), OneCorrectResult, "{id} reported {actual:?}, expected {expected:?}");
        Ok(())
    }
}

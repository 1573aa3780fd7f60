//! Uninterrupted execution: the VM over records in memory, with no network, replication or faults.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use meshvm_vm::{Budget, Machine, Module, Outcome, State, Step, read_summary};
use serde_json::Value;

use crate::lines::{ErrorSummary, Record, ResultLine};

const PROGRAM_SOURCE: &str = include_str!("program.py");

type Partition = BTreeMap<String, Vec<u8>>;

/// Where a program is between two stops.
pub(crate) enum Progress {
    Suspended(State),
    Finished(Outcome),
}

pub(crate) struct Reference {
    /// The plain program, then the atomic one.
    modules: [Arc<Module>; 2],
    machine: Machine,
    partitions: BTreeMap<String, Partition>,
}

/// Returns the source of the program, as a plain program or as one transaction.
pub(crate) fn build_source(is_atomic: bool) -> String {
    let main = if is_atomic { "from meshvm import atomic\n@atomic\ndef main(" } else { "def main(" };
    PROGRAM_SOURCE.replace("def main(", main)
}

impl Reference {
    /// Compiles the program and loads `initial_records`.
    pub(crate) fn new(initial_records: impl Iterator<Item = Record>) -> Result<Self> {
        let load_module = |is_atomic| -> Result<_> {
            let bytecode = meshvm_compiler::compile(&build_source(is_atomic));
            Ok(Arc::new(Module::load(&bytecode.map_err(|error| anyhow!("program.py: {error}"))?)?))
        };
        let mut partitions = BTreeMap::<_, Partition>::new();
        for Record { partition, key, value } in initial_records {
            partitions.entry(partition).or_default().insert(key, encode_document(&value.to_string())?);
        }
        Ok(Self { modules: [load_module(false)?, load_module(true)?], machine: Machine::new(), partitions })
    }

    /// Runs a program up to its first hop.
    pub(crate) fn start_program(&mut self, input: &str, budget: Budget, is_atomic: bool) -> Result<Progress> {
        self.machine.start(&self.modules[usize::from(is_atomic)], budget, encode_document(input)?.into())?;
        Ok(finish_stop(&mut self.machine, &mut Partition::new()))
    }

    pub(crate) fn run_stop(&mut self, state: &State, budget: Budget, is_atomic: bool) -> Result<Progress> {
        self.machine.resume(&self.modules[usize::from(is_atomic)], budget, state)?;
        let partition = read_summary(&state.image)?.partition;
        let records = self.partitions.get_mut(partition).with_context(|| format!("hop to unknown {partition:?}"))?;
        Ok(finish_stop(&mut self.machine, records))
    }

    /// Runs a stop against a copy of its partition's head and of the program's journal entries, and discards its writes.
    pub(crate) fn preview_stop(
        &mut self,
        program_index: usize,
        state: &State,
        budget: Budget,
        is_atomic: bool,
    ) -> Result<Progress> {
        self.machine.resume(&self.modules[usize::from(is_atomic)], budget, state)?;
        let records = self.partitions.get(read_summary(&state.image)?.partition);
        let head = records.and_then(|records| records.get_key_value("head"));
        // Without the entries that the program has scanned in an earlier stop, its first write would be a conflict.
        let key_range = format!("stop/{program_index}/")..format!("stop/{program_index}0");
        let entries = records.into_iter().flat_map(|records| records.range(key_range.clone()));
        let mut copy = head.into_iter().chain(entries).map(|(key, value)| (key.clone(), value.clone())).collect();
        Ok(finish_stop(&mut self.machine, &mut copy))
    }

    pub(crate) fn run_alone(&mut self, input: &str, budget: Budget, is_atomic: bool) -> Result<Outcome> {
        let mut progress = self.start_program(input, budget, is_atomic)?;
        loop {
            match progress {
                Progress::Suspended(state) => progress = self.run_stop(&state, budget, is_atomic)?,
                Progress::Finished(outcome) => return Ok(outcome),
            }
        }
    }

    pub(crate) fn into_records(self) -> Result<Vec<Record>> {
        let mut records = Vec::new();
        for (partition, documents) in self.partitions {
            for (key, document) in documents {
                records.push(Record { partition: partition.clone(), key, value: decode_document(&document)? });
            }
        }
        Ok(records)
    }
}

pub(crate) fn build_result_line(program_index: usize, outcome: Outcome) -> Result<ResultLine> {
    Ok(ResultLine {
        id: program_index.to_string(),
        status: outcome.status,
        aborted: false,
        value: outcome.value.map_or(Ok(Value::Null), |document| decode_document(&document))?,
        error: outcome.error.map(|error| ErrorSummary {
            type_name: error.type_name,
            message: error.message,
            limit: error.limit,
        }),
        usage: outcome.usage,
    })
}

fn finish_stop(machine: &mut Machine, records: &mut Partition) -> Progress {
    loop {
        match machine.run(records, 1 << 32) {
            Step::Yielded => {}
            Step::Hopped(state) => return Progress::Suspended(state),
            Step::Finished(outcome) => return Progress::Finished(outcome),
        }
    }
}

fn encode_document(json: &str) -> Result<Vec<u8>> {
    let mut document = Vec::new();
    meshvm_document::encode_json(json.as_bytes(), &mut document)?;
    Ok(document)
}

fn decode_document(document: &[u8]) -> Result<Value> {
    let mut json = Vec::new();
    meshvm_document::write_json(document, &mut json)?;
    Ok(serde_json::from_slice(&json)?)
}

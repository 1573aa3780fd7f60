//! Runs a case in the VM, over records in memory.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use meshvm_vm::{Budget, InputPart, Machine, MissingInput, Module, Outcome, State, Step, VM_VERSION};
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::cases::Case;
use crate::reference::Observation;

/// Documents by partition and key.
type Records = BTreeMap<String, BTreeMap<String, Vec<u8>>>;

const BUDGET: Budget = Budget { gas: 500_000_000, hops: 100_000 };
/// Small enough to interrupt most instructions of a case at some point.
const SHORT_SLICE_GAS: u64 = 37;

static INITIAL_RECORDS: LazyLock<Records> = LazyLock::new(|| {
    #[derive(Deserialize)]
    struct Row {
        partition: String,
        key: String,
        value: Box<RawValue>,
    }
    let mut records = Records::new();
    for line in include_str!("records.jsonl").lines() {
        let row: Row = serde_json::from_str(line).unwrap();
        records.entry(row.partition).or_default().insert(row.key, parse_document(row.value.get()));
    }
    records
});

fn parse_document(json: &str) -> Vec<u8> {
    let mut document = Vec::new();
    meshvm_document::encode_json(json.as_bytes(), &mut document).unwrap();
    document
}

pub(crate) fn format_document(document: &[u8]) -> String {
    let mut json = Vec::new();
    meshvm_document::write_json(document, &mut json).unwrap();
    String::from_utf8(json).unwrap()
}

/// Runs `module` to its end. Every stop resumes from the serialized state, on a new machine unless `reuses_machine`.
fn run_module(
    module: &Arc<Module>,
    request: &str,
    slice_gas: u64,
    reuses_machine: bool,
    vm_version: u32,
) -> (Outcome, Records) {
    let mut records = INITIAL_RECORDS.clone();
    let mut partition = String::new();
    let mut machine = Machine::new();
    machine.start_with_version(module, BUDGET, parse_document(request).into(), vm_version).unwrap();
    loop {
        match machine.run(records.entry(partition.clone()).or_default(), slice_gas) {
            Step::Yielded => {}
            Step::Hopped(state) => {
                meshvm_vm::read_summary(&state.image).unwrap().partition.clone_into(&mut partition);
                if !reuses_machine {
                    machine = Machine::new();
                }
                machine.resume(module, BUDGET, &state).unwrap();
                assert!(!machine.refers_to_released_input(), "a reachable value is in the released input");
            }
            Step::Finished(outcome) => return (outcome, records),
        }
    }
}

/// Like `run_module`, but each stop starts without the input, and runs again with each range that it misses.
/// It also gets its gas in short slices, within builtin functions too.
fn run_module_with_input_parts(module: &Arc<Module>, request: &str) -> (Outcome, Records) {
    let (mut records, mut machine) = (INITIAL_RECORDS.clone(), Machine::new());
    let input = Bytes::from(parse_document(request));
    machine.start(module, BUDGET, input.clone()).unwrap();
    let mut step = machine.run(records.entry(String::new()).or_default(), u64::MAX);
    loop {
        let mut state = match step {
            Step::Hopped(state) => State { input: Bytes::new(), ..state },
            Step::Finished(outcome) => return (outcome, records),
            Step::Yielded => unreachable!("the slice is unlimited"),
        };
        let partition = meshvm_vm::read_summary(&state.image).unwrap().partition;
        let original = records.entry(partition.to_owned()).or_default();
        (step, *original) = loop {
            let mut copy = original.clone();
            machine.resume_with_parts(module, BUDGET, &state).unwrap();
            let step = machine
                .run_until_interrupted(&mut copy, SHORT_SLICE_GAS, meshvm_vm::Interruption::Flag(Arc::default()))
                .unwrap();
            let Some(MissingInput { range, .. }) = machine.get_missing_input() else { break (step, copy) };
            state.input_parts.push(InputPart::new(range.start, input.slice(range)));
        };
    }
}

fn load_module(case: &Case) -> Result<Arc<Module>, String> {
    let bytes = meshvm_compiler::compile_with_modules(&case.source, &case.modules)
        .map_err(|errors| errors.render("case.py", &case.source, &case.modules))?;
    Ok(Arc::new(Module::load(&bytes).map_err(|error| error.to_string())?))
}

pub(crate) fn run_case_once(case: &Case, vm_version: u32) -> (Outcome, Records) {
    run_module(&load_module(case).unwrap(), &case.request, u64::MAX, false, vm_version)
}

pub(crate) fn run_case(case: &Case) -> Result<Observation, String> {
    let module = load_module(case)?;
    let run = run_module(&module, &case.request, u64::MAX, false, VM_VERSION);
    let sliced_run = run_module(&module, &case.request, SHORT_SLICE_GAS, true, VM_VERSION);
    if run != sliced_run {
        return Err(format!("  in one slice:    {:?}\n  in short slices: {:?}", run.0, sliced_run.0));
    }
    let run_with_parts = run_module_with_input_parts(&module, &case.request);
    if run != run_with_parts {
        return Err(format!("  with the whole input: {:?}\n  with parts of it:     {:?}", run.0, run_with_parts.0));
    }
    let (outcome, records) = run;
    let format_records = |records: BTreeMap<_, Vec<u8>>| {
        records.into_iter().map(|(key, value)| (key, format_document(&value))).collect()
    };
    Ok(Observation {
        value: outcome.value.as_deref().map(format_document),
        error_type: outcome.error.as_ref().map(|error| error.type_name.clone()),
        traceback: (outcome.error.iter().flat_map(|error| &error.traceback))
            .filter(|frame| frame.function != "<genexpr>")
            .map(|frame| (format!("{}:{}", frame.file.as_deref().unwrap_or("case.py"), frame.function), frame.line))
            .collect(),
        error_message: outcome.error.map(|error| error.message),
        output: outcome.output,
        hop_count: outcome.usage.hop_count,
        records: records.into_iter().map(|(partition, records)| (partition, format_records(records))).collect(),
    })
}

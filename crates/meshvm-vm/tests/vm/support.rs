//! Runs programs on partitions in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use meshvm_vm::{Budget, Machine, Module, Outcome, State, Step, VM_VERSION, read_summary, unpack_image};

pub(crate) type Partition = BTreeMap<String, Vec<u8>>;

pub(crate) struct Runner {
    pub module: Arc<Module>,
    pub machine: Machine,
    pub budget: Budget,
    pub slice_gas: u64,
    pub vm_version: u32,
    pub partitions: BTreeMap<String, Partition>,
    /// The state at each hop of the last run.
    pub states: Vec<State>,
}

impl Runner {
    pub(crate) fn new(source: &str) -> Self {
        Self {
            module: load_module(source),
            machine: Machine::new(),
            budget: Budget::default(),
            slice_gas: u64::MAX,
            vm_version: VM_VERSION,
            partitions: BTreeMap::new(),
            states: Vec::new(),
        }
    }

    /// `request` is JSON.
    pub(crate) fn run(&mut self, request: &str) -> Outcome {
        self.start(request);
        self.run_to_end(String::new())
    }

    pub(crate) fn start(&mut self, request: &str) {
        self.machine.start_with_version(&self.module, self.budget, parse_json(request), self.vm_version).unwrap();
    }

    /// Continues the stop that `machine` has begun at `partition`.
    pub(crate) fn run_to_end(&mut self, mut partition: String) -> Outcome {
        self.states.clear();
        loop {
            match self.machine.run(self.partitions.entry(partition.clone()).or_default(), self.slice_gas) {
                Step::Yielded => {}
                Step::Hopped(state) => {
                    read_summary(&state.image).unwrap().partition.clone_into(&mut partition);
                    self.machine.resume(&self.module, self.budget, &state).unwrap();
                    self.states.push(state);
                }
                Step::Finished(outcome) => return outcome,
            }
        }
    }
}

/// `SEED_COUNT` of the environment, or `default_count`.
pub(crate) fn get_seed_count(default_count: u64) -> u64 {
    std::env::var("SEED_COUNT").map_or(default_count, |count| count.parse().unwrap())
}

pub(crate) fn compile(source: &str) -> Vec<u8> {
    meshvm_compiler::compile(source).unwrap_or_else(|error| panic!("{}", error.render("test.py", source)))
}

pub(crate) fn load_module(source: &str) -> Arc<Module> {
    Arc::new(Module::load(&compile(source)).unwrap())
}

pub(crate) fn parse_json(json: &str) -> Bytes {
    let mut document = Vec::new();
    meshvm_document::encode_json(json.as_bytes(), &mut document).unwrap();
    document.into()
}

/// The return value as JSON, or `type: message`.
pub(crate) fn format_result(outcome: &Outcome) -> String {
    if let Some(error) = &outcome.error {
        return format!("{}: {}", error.type_name, error.message);
    }
    let mut json = Vec::new();
    meshvm_document::write_json(outcome.value.as_ref().unwrap(), &mut json).unwrap();
    String::from_utf8(json).unwrap()
}

/// The length of the image when it is unpacked.
pub(crate) fn measure_heap(state: &State) -> usize {
    unpack_image(&state.image).unwrap().len()
}

/// The number of bytes that differ at equal offsets, where the shorter unpacked image is padded with zeros.
pub(crate) fn count_changed_bytes(before: &State, after: &State) -> usize {
    let [before, after] = [before, after].map(|state| unpack_image(&state.image).unwrap());
    let padded = before.iter().chain(std::iter::repeat(&0));
    after.iter().zip(padded).filter(|(after, before)| after != before).count()
}

/// A record of `workload/reconcile.py`, as JSON.
pub(crate) fn format_parcel(index: usize) -> String {
    let status = ["delivered", "in_transit", "delivered", "returned", "delivered"][index * index % 7 % 5];
    let (service, zone, grams) = (["ground", "express"][index % 2], 1 + index % 8, 50 + index * 7919 % 20_000);
    format!(
        r#"{{"tracking": "FM{index:012}", "status": "{status}", "service": "{service}", "zone": {zone}, "scanned_grams": {grams}, "#
    ) + r#""postcode": "12345", "adjustment_cents": 0, "revision": 0, "next_manifest": "manifest"}"#
}

pub(crate) fn new_manifest(parcel_count: usize) -> Partition {
    (0..parcel_count).map(|index| (format!("parcel/{index:02}"), parse_json(&format_parcel(index)).into())).collect()
}

/// A request of `workload/reconcile.py` with an invoice of 32 KB.
pub(crate) fn new_reconcile_request(stop_count: usize) -> String {
    let invoice: String =
        (0..1024_u64).map(|line| format!("{:08}{:024X}", line * 2_654_435_761 % 100_000_000, line)).collect();
    format!(r#"{{"first_manifest": "manifest", "stop_count": {stop_count}, "invoice": "{invoice}"}}"#)
}

//! The jobs of a scenario, and the records on which they run.

use std::num::NonZeroU32;
use std::sync::LazyLock;
use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{Budget, JobDefinition, Placement, Record};
use serde::Serialize;
use serde_json::Value;

pub(crate) const TICKET_KEY: &str = "ticket";
pub(crate) const TRAIL_PREFIX: &str = "trail/";
pub(crate) const FIRST_TICKET: i64 = 1_000_000;

/// Imports change this record while programs run. Its size is constant, and no result depends on its value.
pub(crate) const VERSION_KEY: &str = "version";
pub(crate) const FIRST_VERSION: u64 = 1_000_000;

pub(crate) static MODULE: LazyLock<Bytes> =
    LazyLock::new(|| meshvm_compiler::compile(include_str!("../programs/walk.py")).expect("walk.py compiles").into());

/// The plain module, then the atomic one.
static TRANSACTION_MODULES: LazyLock<[Bytes; 2]> = LazyLock::new(|| {
    let sources = [false, true].map(meshvm_serializability::build_source);
    sources.map(|source| meshvm_compiler::compile(&source).expect("the transaction program compiles").into())
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProgramKind {
    /// `programs/walk.py`
    Walk,
    /// The program of `meshvm-serializability`.
    Transaction { is_atomic: bool },
}

#[derive(Clone, Debug)]
pub struct JobPlan {
    pub name: String,
    pub kind: ProgramKind,
    pub max_attempts: Option<NonZeroU32>,
    pub budget: Budget,
    pub placement: Placement,
    /// The programs of each batch, and the time at which a run of its own launches it.
    pub batches: Vec<(Duration, Vec<ProgramInput>)>,
    /// The `--rate` of each batch's run.
    pub rate: Option<NonZeroU32>,
    /// Sends each batch to its homes without the production client, as many independent callers would. All that a
    /// checkpoint has delayed then arrive at once, whereas a run keeps its `rate`.
    pub has_direct_launches: bool,
    /// The times at which the client crashes and runs the job again, ascending.
    pub client_crash_times: Vec<Duration>,
    /// What a second client does to the job, and when.
    pub ending: Option<(Duration, JobEnding)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum JobEnding {
    Cancel,
    Delete,
}

/// The request of `programs/walk.py`. Hops are numbered from 1, so 0 selects none.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ProgramInput {
    /// Unique among all jobs.
    pub id: String,
    pub seed: u32,
    pub stop_count: u32,
    /// The program visits `partition_count` partitions from this index.
    pub first_partition: u32,
    pub partition_count: u32,
    pub read_only_hops: Vec<u32>,
    /// Those stops print what they have read, for `checks/order.rs`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub prints_reads: bool,
    /// Each stop that writes also increments a count that an earlier stop has read, for `checks/lost_updates.rs`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub increments_counters: bool,
    /// The stop that loops `spin_count` times between two writes.
    pub long_hop: u32,
    pub spin_count: u32,
    /// The stop that raises an exception after its writes.
    pub failing_hop: u32,
    /// Each stop adds about 6 times this many bytes to the state.
    pub growth_count: u32,
    /// Each stop rewrites about 6 times this many bytes of the state.
    pub rewrite_count: u32,
    pub padding: String,
    /// The request of a `ProgramKind::Transaction`, which ignores the other fields.
    #[serde(flatten)]
    pub transaction: Option<meshvm_serializability::Input>,
}

impl JobPlan {
    pub(crate) fn build_definition(&self) -> JobDefinition {
        let module = match self.kind {
            ProgramKind::Walk => MODULE.clone(),
            ProgramKind::Transaction { is_atomic } => TRANSACTION_MODULES[usize::from(is_atomic)].clone(),
        };
        JobDefinition {
            module,
            budget: self.budget,
            placement: self.placement,
            max_attempts: self.max_attempts,
            combiner: None,
        }
    }

    pub(crate) fn is_atomic(&self) -> bool {
        self.kind == ProgramKind::Transaction { is_atomic: true }
    }

    pub(crate) fn list_programs(&self) -> impl Iterator<Item = &ProgramInput> {
        self.batches.iter().flat_map(|(_, programs)| programs)
    }
}

pub(crate) fn encode_document(value: &impl Serialize) -> Bytes {
    let mut document = Vec::new();
    let json = serde_json::to_vec(value).expect("the value is serializable");
    meshvm_document::encode_json(&json, &mut document).expect("the value is a document");
    document.into()
}

pub(crate) fn decode_document(document: &[u8]) -> Value {
    let mut json = Vec::new();
    meshvm_document::write_json(document, &mut json)
        .ok()
        .and_then(|()| serde_json::from_slice(&json).ok())
        .unwrap_or_default()
}

pub(crate) fn list_partitions(partition_count: u32) -> impl Iterator<Item = String> {
    (0..partition_count).map(|index| format!("p{index}"))
}

pub(crate) fn list_initial_records(partition: &str) -> Vec<Record> {
    let values = [
        ("constant", encode_document(&partition.bytes().map(u32::from).sum::<u32>())),
        ("parcel/0", encode_document(&serde_json::json!({ "weight": 7 }))),
        ("parcel/3", encode_document(&serde_json::json!({ "weight": 11 }))),
        (TICKET_KEY, encode_document(&FIRST_TICKET)),
        (VERSION_KEY, encode_document(&FIRST_VERSION)),
    ];
    values.map(|(key, value)| Record { partition: partition.to_owned(), key: key.to_owned(), value }).into()
}

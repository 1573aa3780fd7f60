//! What the clients sent and received. All times are on one clock.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_vm::Status;
use serde::Serialize;
use serde_json::Value;

use crate::Input;

/// By partition and key.
pub type Records = BTreeMap<(String, String), Value>;

pub struct History<'a> {
    /// The programs for which a launch was sent.
    pub programs: Vec<Program<'a>>,
    pub reads: &'a [LogRead],
    pub exports: &'a [Export],
    /// The workload's partitions after the last program has ended.
    pub final_records: Records,
}

pub struct Program<'a> {
    pub input: &'a Input,
    pub is_atomic: bool,
    pub sent_time: Duration,
    /// Absent if the job was deleted first.
    pub ending: Option<ProgramEnding>,
}

#[derive(Clone, Debug)]
pub struct ProgramEnding {
    pub received_time: Duration,
    pub status: Status,
    pub is_aborted: bool,
    pub value: Value,
    pub error_message: Option<String>,
}

/// A client's read of the keys of one partition that start with [`crate::LOG_PREFIX`], while programs run.
#[derive(Clone, Debug, Serialize)]
pub struct LogRead {
    pub partition: String,
    pub sent_time: Duration,
    pub received_time: Duration,
    /// In key order.
    pub keys: Vec<String>,
}

/// The workload's partitions in a complete export, while programs run.
#[derive(Clone, Debug)]
pub struct Export {
    pub sent_time: Duration,
    pub received_time: Duration,
    pub records: Records,
}

//! The JSON lines that commands read and print.

use meshvm_vm::{Status, Usage};
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// One line of the output of `run` or `job results`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ResultLine {
    pub id: String,
    pub status: Status,
    pub aborted: bool,
    pub value: Value,
    pub error: Option<ErrorSummary>,
    #[serde(flatten)]
    pub usage: Usage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ErrorSummary {
    #[serde(rename = "type")]
    pub type_name: String,
    pub message: String,
    pub limit: Option<u64>,
}

/// The record `head` of a partition: the ticket and the digest of its last stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head(pub u64, pub u64);

/// One line of `import`, `export` or `scan`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub partition: String,
    pub key: String,
    pub value: Value,
}

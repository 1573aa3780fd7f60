//! How far the log of a node has reached, as other nodes know (see `raft::watermarks`).

use std::collections::BTreeMap;

use meshvm_protocol::NodeId;
use serde::{Deserialize, Serialize};

use super::process::ProcessId;
use crate::io::LogPosition;

/// Sent with a node's heartbeats: its log is durable up to `position`, which includes the record of `process`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Watermark {
    pub process: ProcessId,
    pub position: LogPosition,
    /// The log has recorded that `process` has caught up, which supersedes the watermarks of earlier processes.
    pub has_caught_up: bool,
}

/// The highest known position of each process of one node.
pub(crate) type Watermarks = BTreeMap<ProcessId, LogPosition>;
pub(crate) type WatermarkTable = BTreeMap<NodeId, Watermarks>;

/// The processes that have written a node's log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timeline {
    /// Of the processes from `caught_up_process` on that may have sent a watermark.
    pub end_positions: Watermarks,
    pub caught_up_process: ProcessId,
    /// A watermark was missing since then. The node that had it may not answer the next audit.
    pub is_rolled_back: bool,
}

impl Timeline {
    pub(crate) fn lacks_any(&self, watermarks: &Watermarks) -> bool {
        watermarks.iter().any(|(process, position)| match self.end_positions.get(process) {
            Some(end_position) => position > end_position,
            None => *process > self.caught_up_process,
        })
    }

    pub(crate) fn end_process(&mut self, position: LogPosition) {
        self.end_positions.values_mut().for_each(|end_position| *end_position = position.min(*end_position));
    }
}

/// Accompanies rejoin queries and answers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DiskEvidence {
    /// Of the sender.
    pub timeline: Timeline,
    /// Of the recipient.
    pub watermarks: Watermarks,
    /// Of the recipient's peers. The recipient may have relayed them, and then lost them.
    pub peer_watermarks: WatermarkTable,
}

/// Lets the recipient compare its own log with the watermarks that the audit round `nonce` has collected of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct WatermarkQuery {
    pub nonce: u64,
    pub watermarks: Watermarks,
}

//! The messages that leave one process per node (see `node::admission`), and one founding per cluster.

use meshvm_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// Orders the processes of one node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ProcessId {
    pub generation: u64,
    pub boot_id: u64,
}

/// The latest processes of some nodes that the sender knows.
pub(crate) type ProcessList = Vec<(NodeId, ProcessId)>;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum AdmissionMessage {
    /// For both processes of the recipient's node.
    Refusal { refused: ProcessId, admitted: ProcessId, state: AdmittedState },
    /// The answer to a refusal, which proves that both have run at the same time, and tells `refused` to stop.
    Claim { claimant: ProcessId, refused: ProcessId },
}

/// What a peer has observed of the admitted process since it began to refuse another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AdmittedState {
    Unknown,
    Running,
    /// Without `was_heard`, the peer knows the process only from its disk or from other nodes.
    Silent {
        was_heard: bool,
    },
}

/// The sender is bound to another founding than that of a message of the recipient (see `node::founding`).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct FoundingRefusal {
    /// One of the sender's shards has a leader.
    pub has_leader: bool,
    /// The sender's cluster has had a `cluster recover`.
    pub has_recovered: bool,
}

//! The messages of `raft::pins`.

use serde::{Deserialize, Serialize};

use super::ProcessId;

/// Identifies two locks that a process holds until it ends, and that exclude every other process of its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostLocks {
    /// Outlasts the replacement of the data directory, but no reboot.
    pub machine: u64,
    /// Outlasts a reboot, but a copy of the data directory has another one.
    pub directory: u64,
}

impl HostLocks {
    /// Whether a process with these locks and one with `other` cannot have run at the same time. This is not transitive.
    pub(crate) fn excludes(self, other: Option<Self>) -> bool {
        other.is_some_and(|other| self.machine == other.machine || self.directory == other.directory)
    }
}

/// The owner's process and the sequence number of a pin or of its release.
pub(crate) type PinVersion = (ProcessId, u64);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum PinMessage {
    /// The sender hears nothing from a third voter, and would hold the recipient's pin. It has that of `version`, or its release.
    Offer {
        nonce: u64,
        locks: HostLocks,
        version: PinVersion,
        id: Option<u64>,
    },
    /// Only for the replica whose offer had `nonce`.
    Pin {
        nonce: u64,
        locks: HostLocks,
        sequence: u64,
        id: u64,
    },
    Release {
        sequence: u64,
    },
    Released {
        version: PinVersion,
        locks: Option<HostLocks>,
    },
    /// Replaces a heartbeat that the sender's pin forbids, so that the recipient knows that it runs.
    Keepalive,
}

//! The names of programs and transfers, and the fencing token.

use meshvm_protocol::{Epoch, JobNumber, NodeId, ShardId, Status};
use meshvm_vm::State;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct ProgramKey {
    pub job: JobNumber,
    pub home: ShardId,
    /// The position of the launch among all launches of `home`.
    pub serial: u64,
}

impl ProgramKey {
    /// The inbox queue of the program's first stop and of its result, which belong to no partition.
    pub(crate) fn get_queue_key(self) -> QueueKey {
        QueueKey::hash(&self.serial.to_le_bytes())
    }

    pub(crate) fn get_attempt_id(self, number: u32) -> AttemptId {
        AttemptId { home: self.home, serial: self.serial, number }
    }
}

/// Names one attempt of an atomic program, or a plain program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct AttemptId {
    pub home: ShardId,
    pub serial: u64,
    /// Counts from 1; 0 for a plain program.
    pub number: u32,
}

impl AttemptId {
    pub(crate) fn is_atomic(self) -> bool {
        self.number > 0
    }
}

/// A hash of a partition name. Stops with one key run serially; a collision only costs concurrency.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct QueueKey(#[serde(with = "postcard::fixint::le")] u32);

impl QueueKey {
    pub(crate) fn hash(name: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(name) as u32)
    }

    pub(crate) fn get_hash(self) -> u32 {
        self.0
    }
}

/// Names a transfer to a given destination shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct TransferId {
    pub source: ShardId,
    /// Counts the transfers from `source` to the destination. The log of `source` assigns it.
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TransferKind {
    /// The state continues at a partition.
    Hop { input: InputReference },
    /// The state's image is the packed outcome, and the destination is the home shard.
    Result(Status),
    /// From the home of an attempt to a shard on which it has locks. It has no state.
    Decision { commits: bool },
    /// The state has called `map_parallel`, and the destination is the home shard, which parks it.
    Fork { input: InputReference },
    /// The state continues at its home shard, because it has called `map_parallel` before its first `hop()`.
    Join { input: InputReference },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct InputHash([u8; 8]);

impl InputHash {
    pub(crate) fn compute(input: &[u8]) -> Self {
        Self(XxHash3_64::oneshot(input).to_le_bytes())
    }

    pub(crate) fn to_u64(self) -> u64 {
        u64::from_le_bytes(self.0)
    }
}

/// Where a state's launch input is, and which bytes it has.
///
/// Stop 0 hashes the input, and later stops pass the hash on. It is verified whenever the home supplies the input again.
/// The first two variants are encoded like the `bool` of format version 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum InputReference {
    /// The state needs no input, or was written by format version 1, which may have left it at the home.
    Absent,
    /// Only format version 1 wrote this. The next stop computes the hash.
    CarriedWithoutHash,
    Carried(InputHash),
    AtHome(InputHash),
}

impl InputReference {
    pub(crate) fn is_carried(self) -> bool {
        matches!(self, Self::CarriedWithoutHash | Self::Carried(_))
    }

    pub(crate) fn get_hash(self) -> Option<InputHash> {
        match self {
            Self::Absent | Self::CarriedWithoutHash => None,
            Self::Carried(hash) | Self::AtHome(hash) => Some(hash),
        }
    }

    /// Returns the reference of the next state, which carries `input`.
    pub(crate) fn derive_next(self, input: &[u8]) -> Self {
        match self {
            _ if !input.is_empty() => Self::Carried(self.get_hash().unwrap_or_else(|| InputHash::compute(input))),
            Self::AtHome(_) => self,
            _ => Self::Absent,
        }
    }
}

/// The deltas between a state and its last checkpoint.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ChainSize {
    pub delta_count: u8,
    pub delta_bytes: u32,
}

/// What a committed stop hands to its successor: an entry of the replicated outbox.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Transfer {
    pub program: ProgramKey,
    /// See [`AttemptId`].
    pub attempt: u32,
    /// The index of the stop that produced the state. Stop 0 runs at the home shard, up to the first `hop()`.
    pub stop_index: u32,
    pub kind: TransferKind,
    pub queue: QueueKey,
    #[serde(with = "postcard::fixint::le")]
    pub state_hash: u64,
    pub state_bytes: u32,
    pub chain: ChainSize,
    /// The log entry that committed the stop and its link. It is set when that entry is applied.
    pub link_index: u64,
    /// The cut clock of the source when it logged the transfer (see `leader/tail/cuts.rs`).
    pub clock: u32,
}

impl Transfer {
    pub(crate) fn get_attempt_id(&self) -> AttemptId {
        self.program.get_attempt_id(self.attempt)
    }

    /// Whether it has the state or the result of a plain program.
    pub(crate) fn is_plain(&self) -> bool {
        !matches!(self.kind, TransferKind::Decision { .. }) && !self.get_attempt_id().is_atomic()
    }

    /// Whether the next stop may run on a copy of its partition.
    pub(crate) fn is_plain_hop(&self) -> bool {
        matches!(self.kind, TransferKind::Hop { .. }) && !self.get_attempt_id().is_atomic()
    }

    pub(crate) fn get_input(&self) -> InputReference {
        match self.kind {
            TransferKind::Hop { input } | TransferKind::Fork { input } | TransferKind::Join { input } => input,
            TransferKind::Result(_) | TransferKind::Decision { .. } => InputReference::Absent,
        }
    }

    pub(crate) fn get_next_stop_index(&self) -> u32 {
        self.stop_index.saturating_add(1)
    }
}

/// The right to commit one transfer at its destination.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FencingToken {
    pub id: TransferId,
    /// The epoch of the leader that issued the token.
    pub source_epoch: Epoch,
    /// That leader. The sender of the token may be its delegate.
    pub custodian: NodeId,
    pub transfer: Transfer,
}

impl FencingToken {
    /// The last link of the transfer's chain.
    pub(crate) fn get_link(&self) -> LinkLocation {
        LinkLocation { shard: self.id.source, index: self.transfer.link_index }
    }
}

/// Where one link of a given program is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LinkLocation {
    pub shard: ShardId,
    pub index: u64,
}

/// Covers the image and the input's length. [`InputReference`] covers the input's bytes.
pub(crate) fn hash_state(state: &State) -> u64 {
    XxHash3_64::oneshot(&state.image) ^ state.input.len() as u64
}

pub(crate) fn measure_state(state: &State) -> usize {
    state.image.len() + state.input.len() + state.input_parts.iter().map(|part| part.bytes.len()).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use super::InputReference::{Absent, AtHome, Carried, CarriedWithoutHash};
    use super::*;

    #[test]
    fn hash_of_stop_0_is_passed_on_while_the_input_is_needed() {
        let hash = InputHash::compute(b"input");
        assert_eq!([Absent, CarriedWithoutHash].map(|input| input.derive_next(b"input")), [Carried(hash); 2]);
        assert_eq!([AtHome(hash), Carried(hash)].map(|input| input.derive_next(b"other")), [Carried(hash); 2]);
        assert_eq!([AtHome(hash), Carried(hash)].map(|input| input.derive_next(b"")), [AtHome(hash), Absent]);
    }
}

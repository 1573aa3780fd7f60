//! The replicated outbox: the committed transfers that their destinations have not acknowledged.

use std::collections::BTreeMap;

use meshvm_protocol::ShardId;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::token::Transfer;

/// The destination shard and the sequence number.
pub(crate) type OutboxKey = (ShardId, u64);
/// By destination, the next sequence number and the unacknowledged transfers.
type EncodedOutbox = BTreeMap<ShardId, (u64, Vec<(u64, Transfer)>)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "EncodedOutbox", into = "EncodedOutbox")]
pub(crate) struct ReplicatedOutbox {
    next_sequences: FxHashMap<ShardId, u64>,
    pub unacknowledged: FxHashMap<OutboxKey, Transfer>,
}

impl ReplicatedOutbox {
    pub(crate) fn get_next_sequence(&self, destination: ShardId) -> u64 {
        self.next_sequences.get(&destination).copied().unwrap_or(0)
    }

    /// Returns the sequence number, which is at least `sequence_min`.
    pub(crate) fn add_transfer(&mut self, destination: ShardId, transfer: Transfer, sequence_min: u64) -> u64 {
        let next_sequence = self.next_sequences.entry(destination).or_default();
        let sequence = sequence_min.max(*next_sequence);
        *next_sequence = sequence + 1;
        self.unacknowledged.insert((destination, sequence), transfer);
        sequence
    }
}

impl From<EncodedOutbox> for ReplicatedOutbox {
    fn from(encoded: EncodedOutbox) -> Self {
        let mut outbox = Self::default();
        for (destination, (next_sequence, transfers)) in encoded {
            outbox.next_sequences.insert(destination, next_sequence);
            let transfers = transfers.into_iter().map(|(sequence, transfer)| ((destination, sequence), transfer));
            outbox.unacknowledged.extend(transfers);
        }
        outbox
    }
}

impl From<ReplicatedOutbox> for EncodedOutbox {
    fn from(outbox: ReplicatedOutbox) -> Self {
        let queues = outbox.next_sequences.into_iter().map(|(destination, sequence)| (destination, (sequence, vec![])));
        let mut encoded = Self::from_iter(queues);
        for ((destination, sequence), transfer) in outbox.unacknowledged {
            encoded.entry(destination).or_default().1.push((sequence, transfer));
        }
        encoded
    }
}

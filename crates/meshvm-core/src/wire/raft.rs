//! The wire form of the Raft messages that meshvm uses.
//!
//! There is no variant for a proposal, so a follower can never forward one to the leader.

use bytes::Bytes;
use meshvm_protocol::{Configuration, Epoch};
use meshvm_sorted_files::FileList;
use serde::{Deserialize, Serialize};

use super::HostLocks;
use super::process::ProcessList;
use crate::state::{EntryId, Ledger};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RaftKind {
    Append,
    AppendResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RaftMessage {
    pub kind: RaftKind,
    pub epoch: Epoch,
    /// The entry before `entries`, or a candidate's last entry.
    pub position: EntryId,
    pub committed_index: u64,
    /// Present if the request was rejected.
    pub reject_hint: Option<u64>,
    /// In a vote and its response, identifies the start of the candidate's replica. Otherwise 0.
    pub nonce: u64,
    pub entries: Vec<(Epoch, Bytes)>,
    /// Of the members of the configurations among `entries`.
    pub processes: ProcessList,
}

impl RaftMessage {
    /// An append without entries, which a follower answers by saying whether its log has `position`.
    pub(crate) fn probe(epoch: Epoch, position: EntryId) -> Self {
        Self {
            kind: RaftKind::Append,
            epoch,
            position,
            committed_index: 0,
            reject_hint: None,
            nonce: 0,
            entries: Vec::new(),
            processes: Vec::new(),
        }
    }

    pub(crate) fn entry_bytes(&self) -> usize {
        self.entries.iter().map(|(_, data)| size_of::<u128>() + data.len()).sum()
    }
}

/// See `raft::mark`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Incremented by each rejoin that overlaps another.
    pub generation: u32,
    /// The last generation in which a disk was also empty, or known to be old.
    loss_generation: u32,
    confirmed_generation: u32,
    /// The last generation in which two disks were copies, or one was a copy and another lost, or one was either and
    /// another had an uncertain tail.
    #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<3, _, _>")]
    copy_generation: u32,
}

impl Mark {
    pub(crate) fn from_version_2([generation, loss_generation, confirmed_generation]: [u32; 3]) -> Self {
        Self { generation, loss_generation, confirmed_generation, copy_generation: 0 }
    }

    /// Whether a commit may have been only on disks that were copied, lost or uncertain. No witness can exclude that.
    pub(crate) fn has_unconfirmed_copies(self) -> bool {
        self.copy_generation > self.confirmed_generation
    }

    /// Call after `raise_generation`.
    pub(crate) fn record_copies(&mut self) {
        self.copy_generation = self.generation;
    }

    pub(crate) fn is_unconfirmed(self) -> bool {
        self.generation > self.confirmed_generation
    }

    pub(crate) fn has_unconfirmed_loss(self) -> bool {
        self.loss_generation > self.confirmed_generation
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.generation = self.generation.max(other.generation);
        self.loss_generation = self.loss_generation.max(other.loss_generation);
        self.copy_generation = self.copy_generation.max(other.copy_generation);
        self.confirmed_generation = self.confirmed_generation.max(other.confirmed_generation);
    }

    /// Like `merge`, but an unconfirmed mark stays so.
    pub(crate) fn merge_without_confirming(&mut self, other: Self) {
        let previous = *self;
        self.merge(other);
        self.retain_unconfirmed(previous);
    }

    /// Revokes the confirmation if `input`, which has been merged into this mark, is unconfirmed.
    pub(crate) fn retain_unconfirmed(&mut self, input: Self) {
        if input.is_unconfirmed() && !self.is_unconfirmed() {
            self.confirmed_generation = input.confirmed_generation;
        }
    }

    pub(crate) fn confirm_generation(&mut self) {
        self.confirmed_generation = self.generation;
    }

    pub(crate) fn raise_generation(&mut self, has_lost_disk: bool) {
        self.generation += 1;
        if has_lost_disk {
            self.loss_generation = self.generation;
        }
    }
}

/// What a starting replica tells its peers about its log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogSummary {
    pub applied: EntryId,
    /// Of the entries around `applied` that are not compacted.
    pub checksums: Vec<(EntryId, u32)>,
    /// The later of the last entry and the floor.
    pub position: EntryId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RejoinQuery {
    pub nonce: u64,
    pub round: u64,
    pub log: LogSummary,
    pub locks: Option<HostLocks>,
    /// Of the open pin record on the sender's disk.
    pub pin_id: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RejoinAnswer {
    /// From the query.
    pub nonce: u64,
    pub round: u64,
    /// Of the members of `committed` and `pending`.
    pub processes: ProcessList,
    pub epoch: Epoch,
    /// The later of the last durable entry and the floor.
    pub position: EntryId,
    /// The best position that other voters have reported to the sender's own rejoin, unless its log has reached it. They may have lost it since.
    pub reported_position: EntryId,
    /// The disk holds nothing of this shard.
    pub is_blank: bool,
    /// The sender is rejoining with a copied disk, which may be old.
    pub is_copy: bool,
    /// The sender is rejoining with a log that may lack its last group commit.
    pub has_uncertain_tail: bool,
    /// The sender is rejoining too.
    pub has_restarted: bool,
    /// The disk is blank, and `meshvm cluster init` has said that the cluster is new.
    pub is_founder: bool,
    /// The sender lacks a committed entry of the recipient (see `divergence`).
    pub has_diverged: bool,
    /// The sender holds the pin that the query has named (see `raft::pins`).
    pub has_pin: bool,
    pub locks: Option<HostLocks>,
    pub mark: Mark,
    pub replicated_index: u64,
    pub committed: Configuration,
    /// The later configurations in the log.
    pub pending: Vec<Configuration>,
}

/// See `raft::snapshot`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotMessage {
    Request(SnapshotRequest),
    Chunk(SnapshotChunk),
    /// An earlier copy of the request was answered with its chunk.
    ChunkSent {
        nonce: u64,
    },
    /// The sender does not have the snapshot.
    Refusal {
        nonce: u64,
    },
    /// The sender has dropped the snapshot at `index`, because no request has reached it.
    Expiry {
        index: u64,
    },
    /// The receiver still needs the entries after `index` and, unless it `is_complete`, the snapshot.
    Keepalive {
        index: u64,
        is_complete: bool,
        awaits_disk: bool,
    },
    /// The sender's log outgrows the transfer of the snapshot at `index`, so the next chunk must not wait for the rate limit.
    Resume {
        index: u64,
    },
}

/// A snapshot consists of the concatenation of its record files, then the writes of records that they lack, and then
/// all other keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct SnapshotPosition {
    pub file_offset: u64,
    /// Empty until the end of the files.
    pub start_after: Vec<u8>,
}

/// A key and its value. `None` deletes a record of the files.
pub(crate) type SnapshotPair = (Bytes, Option<Bytes>);

/// Asks for the part from `position` on of the snapshot at `index`, or of a new snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotRequest {
    pub nonce: u64,
    pub index: Option<u64>,
    /// That of the chunks so far. Ignored without `index`.
    pub file_list_hash: u64,
    pub position: SnapshotPosition,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotChunk {
    pub applied: EntryId,
    /// The files of two snapshots at one entry can differ.
    pub file_list_hash: u64,
    pub position: SnapshotPosition,
    /// Present in the first chunk.
    pub file_list: Option<FileList>,
    pub file_bytes: Bytes,
    pub pairs: Vec<SnapshotPair>,
    /// Present in the last chunk.
    pub ledger: Option<Box<Ledger>>,
    /// Of the members of the configuration in `ledger`.
    pub processes: ProcessList,
}

impl SnapshotChunk {
    pub(crate) fn estimate_bytes(&self) -> usize {
        let pair_bytes = self.pairs.iter().map(|(key, value)| key.len() + value.as_ref().map_or(0, Bytes::len));
        self.file_bytes.len() + pair_bytes.sum::<usize>()
    }
}

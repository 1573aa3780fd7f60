//! The records of the write-ahead log.

use bytes::Bytes;
use meshvm_protocol::{Configuration, Epoch, FoundingId, NodeId, ShardId};
use serde::{Deserialize, Serialize};

use super::PinRecord;
use crate::codec::encode;
use crate::io::LogPosition;
use crate::state::EntryId;
use crate::store::SharedLog;
use crate::wire::{Mark, ProcessId};

/// What a replica has promised in elections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub epoch: Epoch,
    pub candidate: Option<NodeId>,
    /// The replica may have acknowledged entries up to this one before it lost them (see `rejoin`).
    pub floor: Option<EntryId>,
    /// The latest committed configuration that the replica has heard of, which its log may lack.
    pub configuration: Option<Configuration>,
    /// Every voter has had this entry on its disk, so a disk without it is an old copy.
    pub replicated_index: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogRecord {
    /// The entry's data follows. Replay applies the entries up to `committed_index`.
    Entry {
        shard: ShardId,
        id: EntryId,
        committed_index: u64,
    },
    Vote {
        shard: ShardId,
        vote: Vote,
    },
    /// The replica is deleted. An earlier `Map` record says where the shard is.
    Removal {
        shard: ShardId,
    },
    /// A later version of the cluster map follows.
    Map,
    MarkOfVersion2 {
        shard: ShardId,
        generations: [u32; 3],
    },
    /// See `processes`.
    Process {
        node: NodeId,
        process: ProcessId,
    },
    /// A checkpoint has stored a snapshot that replaces the shard's earlier entries.
    Snapshot {
        shard: ShardId,
        applied: EntryId,
    },
    /// An `Entry` that no later leader replaces (see `salvage`).
    QuorumEntry {
        shard: ShardId,
        id: EntryId,
        committed_index: u64,
    },
    /// Replay applies the entries up to `index`.
    Commit {
        shard: ShardId,
        index: u64,
    },
    /// A later `RecoveryLineage` follows.
    RecoveryLineage,
    /// Precedes all votes, maps and recoveries of this founding.
    Founding(FoundingId),
    Mark {
        shard: ShardId,
        mark: Mark,
    },
    /// The node's `Timeline` follows.
    Timeline,
    /// The changed entries of the `WatermarkTable` follow.
    Watermarks,
    /// Follows all earlier promises of the replica. `None` closes the previous record (see `pins`).
    Pin {
        shard: ShardId,
        record: Option<PinRecord>,
    },
    /// Precedes everything that the node has produced or received in this version.
    ClusterVersion(u32),
}

impl LogRecord {
    /// Returns the position of `data`.
    pub(crate) fn append_to(&self, log: &SharedLog, data: Bytes) -> LogPosition {
        let header = encode(self);
        log.0.borrow_mut().append(&header, data) + header.len() as u64
    }

    /// Like `append_to`, for `data` that is unlikely to be read soon.
    pub(crate) fn append_uncached_to(&self, log: &SharedLog, data: Bytes) -> LogPosition {
        let header = encode(self);
        log.0.borrow_mut().append_uncached(&header, data) + header.len() as u64
    }
}

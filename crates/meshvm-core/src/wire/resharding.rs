//! The messages of a reshard (see `leader::resharding`).

use std::time::Duration;

use bytes::Bytes;
use meshvm_protocol::{FeedDefinition, FeedId, FullDisk, Incarnation, JobNumber, RetryOrigin, ShardId, WriterEpoch};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use super::SpaceReport;
use crate::state::JobFlags;
use crate::store::Key;

/// What a source copies next. It copies all records, and then its history, with the present value of each record that this
/// shows to have changed since the copy began.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum CopyPosition {
    Records(Key),
    /// The key of a block, and the index of a write in it.
    History(Key, u32),
}

impl Default for CopyPosition {
    fn default() -> Self {
        Self::Records(Key::new())
    }
}

/// What a source has between two positions for one target. That applies it only if it is at `start`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CopyPart {
    pub source: ShardId,
    /// For the acknowledgement.
    pub sequence: u64,
    pub start: CopyPosition,
    pub end: CopyPosition,
    /// Encoded writes of records and of blocks of the history.
    pub writes: Bytes,
    /// From a frozen source.
    pub settings: Option<ShardSettings>,
}

/// The state that concerns all partitions of a shard. A target merges those of its sources, so their order does not matter.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ShardSettings {
    /// `ReshardPlan::phase_version`.
    pub phase_version: u64,
    pub job_flags: JobFlags,
    pub last_job: JobNumber,
    pub cut_clock: u32,
    pub writers: Vec<WriterEpoch>,
    pub retry_origins: Vec<RetryOrigin>,
    pub incomplete_jobs: RangeSet<u64>,
    /// The encoded `StoredRestore`.
    pub restore: Option<Bytes>,
    /// The generation and the version of the `FeedTable`.
    pub feed_table: (u64, u64),
    pub feeds: Vec<(FeedId, FeedDefinition)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct CopyAcknowledgement {
    pub target: ShardId,
    pub sequence: u64,
    /// Committed. `None` if the target has no room for the part now.
    pub position: Option<CopyPosition>,
    /// The `phase_version` of the part's settings.
    pub settings_version: Option<u64>,
}

/// What decides whether a reshard can start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReadiness {
    pub space: Option<SpaceReport>,
    /// Both from the sender's `Config`.
    pub automatic_reshard_delay: Option<Duration>,
    pub installed_version: u32,
}

/// From the leader of a shard to the metadata shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ReshardReport {
    /// The shard has done what the phase that began with `phase_version` requires.
    Ready {
        shard: ShardId,
        phase_version: u64,
        incarnation: Incarnation,
    },
    DiskFull(ShardId, FullDisk),
}

//! The messages of `meshvm cluster recover`, which restarts shards that have lost committed entries.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{AuditState, Configuration, Epoch, FoundingId, FoundingState, JobNumber, NodeId, REPLICA_COUNT, ShardId};

/// The number of recoveries that a cluster has begun.
///
/// A shard that has lost entries cannot know which numbers it has used. So the epochs and log indexes of such a shard,
/// and all job numbers, serials and sequence numbers, continue at [`Incarnation::get_first_number`]. Every number thus
/// names its incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation(pub u16);

impl Incarnation {
    const NUMBER_BIT_COUNT: u32 = 44;

    pub fn from_number(number: u64) -> Self {
        Self((number >> Self::NUMBER_BIT_COUNT).try_into().unwrap_or(u16::MAX))
    }

    /// Returns the last recovery that had restarted a shard when it opened the import. The high half of `import_id` is the
    /// applied index at that time.
    pub fn from_import_id(import_id: u128) -> Self {
        Self::from_number((import_id >> 64) as u64)
    }

    pub fn get_first_number(self) -> u64 {
        u64::from(self.0) << Self::NUMBER_BIT_COUNT
    }
}

/// The ids of the recoveries that began the incarnations from 1 on, with 0 for an unknown one.
///
/// An id is above all earlier ones that any disk had. It is also at least the Unix time in milliseconds at which the last node had
/// started, which orders two recoveries of which the second had no disk of the first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryHistory(Vec<u64>);

impl RecoveryHistory {
    pub fn get_incarnation(&self) -> Incarnation {
        Incarnation(self.0.len().try_into().unwrap_or(u16::MAX))
    }

    pub fn pad_to(&mut self, incarnation: Incarnation) {
        self.0.resize(self.0.len().max(incarnation.0.into()), 0);
    }

    pub fn add_recovery(&mut self, last_start_time: Duration) {
        let id_min = self.0.iter().max().map_or(1, |id| id.saturating_add(1));
        self.0.push(id_min.max(last_start_time.as_millis() as u64));
    }

    /// Returns the number that the jobs of the last recovery follow. Unrelated recoveries can have the same incarnation, but
    /// their ids differ by the milliseconds between them.
    pub fn get_job_number_base(&self) -> JobNumber {
        let offset = self.0.last().map_or(0, |id| id % (1 << (Incarnation::NUMBER_BIT_COUNT - 1)));
        JobNumber(self.get_incarnation().get_first_number() + offset)
    }

    /// Whether neither history continues the other.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(own_id, other_id)| own_id != other_id)
    }

    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.0.iter().max(), &self.0) > (other.0.iter().max(), &other.0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecoveryState {
    pub boot_id: u64,
    /// Of the process, since the Unix epoch.
    pub start_time: Duration,
    pub founding: FoundingState,
    pub history: RecoveryHistory,
    pub map_version: u64,
    /// The highest id that a message has named, whether or not the map has it.
    pub last_observed_node: NodeId,
    pub replicas: Vec<ReplicaRecoveryState>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaRecoveryState {
    pub shard: ShardId,
    pub is_leader: bool,
    /// `None` if nothing casts doubt on the disks.
    pub audit: Option<AuditState>,
    /// Identifies the restarts that `audit` is about, or is [`Self::REJOINING_GENERATION`].
    pub mark_generation: u32,
    /// The peers that have not answered since the start. Empty also if the others are no quorum, or the disk is empty or known to be old.
    pub awaited_nodes: Vec<NodeId>,
    pub pin: Option<crate::PinState>,
    /// The replica is rejoining with a log that may lack its last group commit.
    pub has_uncertain_tail: bool,
    /// The latest one that the replica knows to be committed.
    pub configuration: Configuration,
    /// The replica has evidence that the shard has lost committed entries.
    pub has_seen_loss: bool,
    /// The disk has committed entries that the other replicas have lost.
    pub holds_lost_entries: bool,
    /// The shard has served nothing since it was last marked.
    pub is_unconfirmed: bool,
    /// The epoch and the index of the last log entry.
    pub last_entry: (Epoch, u64),
    /// No other leader can have replaced the entries up to this one.
    pub salvageable_entry: (Epoch, u64),
    /// The replica votes for no log that ends before this entry.
    pub floor: (Epoch, u64),
    /// The latest one that the replica has heard of.
    pub incarnation: Incarnation,
    /// The highest job number in the applied entries.
    pub last_job: JobNumber,
}

impl ReplicaRecoveryState {
    /// The `mark_generation` of a rejoining replica. Clients of cluster version 4 read that field only of a leader.
    pub const REJOINING_GENERATION: u32 = u32::MAX;

    /// Whether the replica has restarted and does not vote yet, so that it may still find that the shard has lost entries.
    /// Nodes of cluster version 4 do not report that.
    pub(crate) fn is_rejoining(&self) -> bool {
        self.mark_generation == Self::REJOINING_GENERATION
    }
}

/// Makes the recipient's replica the only source of a shard's data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardOverride {
    /// The process that has described the replica.
    pub boot_id: u64,
    pub shard: ShardId,
    /// A new one if all disks are empty.
    pub founding: FoundingId,
    /// Ends with this recovery.
    pub history: RecoveryHistory,
    pub voters: [NodeId; REPLICA_COUNT],
    /// The recipient must know at least this version of the cluster map.
    pub map_version: u64,
    /// The latest `ReplicaRecoveryState::salvageable_entry` of the members. The recipient applies it if its log has it.
    pub salvageable_entry: (Epoch, u64),
}

/// What every shard commits during a recovery, in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecoveryStep {
    /// The shard drops the programs of all earlier jobs, and refuses their launches and transfers. Only the decisions
    /// of atomic programs are still delivered.
    AbandonPrograms,
    /// All decisions are delivered, so the remaining locks belong to attempts that will never commit.
    #[default]
    DropLocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryProgress {
    pub applied_index: u64,
    /// The decisions that their participants have not acknowledged.
    pub outbox_length: u64,
    pub last_job: JobNumber,
}

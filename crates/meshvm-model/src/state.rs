//! The states and actions of the model.

use std::collections::BTreeSet;

pub(crate) const SHARD_COUNT: u8 = 3;
pub(crate) const HOME_SHARD: ShardId = 0;

pub(crate) type ShardId = u8;

/// What one stop adds to the execution state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Delta {
    pub(crate) shard: ShardId,
    pub(crate) counter_read: u8,
}

/// The deltas since the launch. It stands for the bytes of the state, for their hash, and for the list of the shards
/// that store the links.
pub(crate) type ExecutionState = Vec<Delta>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TransferId {
    pub(crate) source: ShardId,
    pub(crate) destination: ShardId,
    pub(crate) sequence: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Payload {
    Hop,
    Completed,
    Cancelled,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Transfer {
    pub(crate) id: TransferId,
    pub(crate) payload: Payload,
    pub(crate) state_hash: ExecutionState,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Message {
    /// Without `has_state`, a probe. A result needs no state.
    Offer {
        transfer: Transfer,
        source_epoch: u8,
        has_state: bool,
    },
    StateRequest(TransferId),
    CustodyAck(TransferId),
    /// A stop that the delegate ran on the copy `version`.
    FetchedStop {
        transfer: Transfer,
        source_epoch: u8,
        version: CopyVersion,
    },
    /// Tells the delegate that its stop is committed.
    NextToken {
        transfer: Transfer,
        source_epoch: u8,
    },
}

/// The counter only grows, so it serves as the version of the data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CopyVersion {
    pub(crate) epoch: u8,
    pub(crate) counter: u8,
}

/// A node that has the state of a transfer, and no authority.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Delegate {
    pub(crate) transfer: Transfer,
    pub(crate) source_epoch: u8,
    pub(crate) proposed: Option<Delta>,
}

/// An executed stop, or the storing of a result, that awaits its commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct StopRecord {
    pub(crate) epoch: u8,
    pub(crate) inbound: Transfer,
    /// `None` if `inbound` is a result or the job is cancelled.
    pub(crate) delta: Option<Delta>,
    pub(crate) is_fetched: bool,
}

/// What survives an election.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ReplicatedState {
    pub(crate) epoch: u8,
    /// The only record of the shard. Each stop increments it.
    pub(crate) counter: u8,
    pub(crate) is_cancelled: bool,
    /// The shard has entered a later incarnation than that of the job.
    pub(crate) is_abandoned: bool,
    /// Only the home shard has the launch input.
    pub(crate) has_input: bool,
    pub(crate) consumed: BTreeSet<TransferId>,
    pub(crate) next_sequences: [u8; SHARD_COUNT as usize],
    pub(crate) outbox: BTreeSet<Transfer>,
    /// The deltas that this shard committed, by hop index.
    pub(crate) links: BTreeSet<(usize, Delta)>,
}

/// What an election discards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct LeaderState {
    pub(crate) uncommitted: Option<StopRecord>,
    pub(crate) ghosts: BTreeSet<ExecutionState>,
    /// The transfer whose state is being rebuilt, and the links applied so far.
    pub(crate) rebuild: Option<(Transfer, ExecutionState)>,
    pub(crate) highest_source_epochs: [u8; SHARD_COUNT as usize],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Shard {
    pub(crate) replicated: ReplicatedState,
    pub(crate) leader: LeaderState,
    /// The uncommitted stop of a former leader.
    pub(crate) zombie: Option<StopRecord>,
}

/// A state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub(crate) shards: [Shard; SHARD_COUNT as usize],
    pub(crate) network: BTreeSet<Message>,
    pub(crate) delegate: Option<Delegate>,
    /// A shard, and the state of its replica that lags and will be the only one to survive.
    pub(crate) survivor: Option<(ShardId, ReplicatedState)>,
    /// The results that the home shard has committed, even if it has lost them since.
    pub(crate) results: Vec<Transfer>,
    pub(crate) fault_count: u8,
    pub(crate) has_imported: bool,
    /// For the properties only: each committed stop's arrival state and delta, and the counter at its commit.
    pub(crate) history: Vec<(ExecutionState, Delta, u8)>,
}

impl Cluster {
    pub(crate) fn get_shard(&mut self, shard: ShardId) -> &mut Shard {
        &mut self.shards[usize::from(shard)]
    }

    pub(crate) fn has_input(&self) -> bool {
        self.shards[usize::from(HOME_SHARD)].replicated.has_input
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        self.shards.iter().any(|shard| shard.replicated.is_abandoned)
    }

    /// Whether the program has its result and has left nothing behind.
    pub(crate) fn is_finished(&self) -> bool {
        let is_clean = |shard: &Shard| {
            shard.replicated.outbox.is_empty() && shard.replicated.links.is_empty() && shard.leader.ghosts.is_empty()
        };
        !self.results.is_empty() && !self.has_input() && self.shards.iter().all(is_clean)
    }
}

/// A transition of the model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Deliver(Message),
    Commit(ShardId),
    /// The custodian's timer expires.
    Probe(Transfer),
    /// Fetches one link for the shard's rebuild.
    FetchLink(ShardId),
    CollectLinks(ShardId),
    /// The delegate acts. Completion must not depend on it, because it may have crashed.
    FetchPartition,
    MoveState,
    /// Delivers the message and leaves it in the network.
    Duplicate(Message),
    Lose(Message),
    Elect(ShardId),
    CommitAsZombie(ShardId),
    EvictGhosts(ShardId),
    Cancel(ShardId),
    /// Another client increments the shard's counter.
    Import(ShardId),
    /// One replica of the shard receives no further entry.
    StopReplication(ShardId),
    /// The other two disks are lost, and the operator restarts the shard from that replica.
    Override,
    /// The recovery reaches an intact shard.
    AbandonPrograms(ShardId),
}

impl Action {
    /// Whether the protocol takes this action by itself, so that completion may depend on it.
    pub(crate) fn is_protocol_step(&self) -> bool {
        matches!(self, Self::Deliver(_) | Self::Commit(_) | Self::Probe(_) | Self::FetchLink(_) | Self::CollectLinks(_))
    }
}

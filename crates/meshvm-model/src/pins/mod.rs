//! A model of pins, with which a replica rejoins through one peer while the third is dead.
//!
//! A pinned process exchanges Raft messages only with one peer, its holder. So each of its promises is either before the pin
//! record on its disk, or known to the holder. journal/decisions/pins.md numbers the rules, and lists what the model omits.
//!
//! A request normally arrives together with its response. A bounded number of either are delayed, and then arrive at any time,
//! any number of times, or never. The replicas are interchangeable, so the first pin is always that of node 0 at node 1.

mod messages;
mod raft;
mod rejoin;
mod state;
mod steps;

pub use self::state::PinCluster;

pub const NO_COMMIT_IS_LOST: &str = "no unmarked leader lacks or contradicts a commit";
pub const NO_EPOCH_IS_REUSED: &str = "no two unmarked replicas can elect a leader in an epoch that is not the latest";
pub const EPOCH_HAS_ONE_LEADER: &str = "no epoch has two unmarked leaders";

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinDefect {
    /// Rule 1: a pinned process still exchanges Raft messages with the third voter.
    PinnedProcessUsesThirdNode,
    /// Rule 1: a pinned follower takes entries from a node that is a learner in its configuration.
    PinnedFollowerAcceptsLearner,
    /// Rule 1: a pinned leader takes any Raft message from such a node, not only the responses to its entries.
    PinnedLeaderVotesForLearner,
    /// Rule 2: a pinned process chooses another holder without a release.
    NewHolderWithoutRelease,
    /// Rule 2: a process pins itself although it forms no quorum with the holder.
    PinWithoutQuorum,
    /// Rule 2: a process pins itself while its log is behind its floor.
    PinBehindFloor,
    /// Rule 3: a process accepts a pin while its log is behind its floor.
    HolderBehindFloor,
    /// Rule 3: a holder accepts a pin that was sent to another process of its node.
    PinNamesNoHolderProcess,
    /// Rule 3: a process accepts a pin during its own rejoin.
    RejoiningHolderAcceptsPin,
    /// Rule 3: a holder accepts the pin of a superseded process.
    SupersededPinCounts,
    /// Rule 3: a holder accepts a pin after its release.
    PinHasNoSequence,
    /// Rule 4: a holder keeps a pin although it no longer forms a quorum with the owner.
    HolderKeepsPinWithoutQuorum,
    /// Rule 5: a pin also serves a disk that lacks its record.
    DiskNeedsNoPinRecord,
    /// Rule 5: a pin also serves a process on another host.
    PinIsUsableFromAnotherHost,
    /// Rule 5: a holder keeps a pin that a later process could not use.
    RefusedPinStays,
    /// Rule 6: any one answer ends a rejoin.
    OneAnswerWithoutPin,
    /// Rule 6: a rejoin through a pin keeps the epoch of its disk.
    NoEpochAdoption,
    /// Rule 6: a rejoin through a pin ignores the holder's log position.
    NoFloor,
    /// Rule 6: a rejoin through a pin ignores the holder's process table.
    NoProcessTable,
    /// Rule 6: a process that has rejoined through a pin is not pinned.
    SuccessorStartsUnpinned,
    /// Rule 7: a process is free as soon as it has sent the release.
    ReleaseNeedsNoAcknowledgement,
    /// Rule 7: the acknowledgement of an earlier release counts.
    AcknowledgementHasNoSequence,
    /// Rule 7: a process of the holder's node on another host acknowledges the release.
    ReleaseByAnotherHost,
    /// Rule 8: a pinned process answers the query of the holder's node from another host.
    HolderMayChangeItsHost,
    /// Rule 8: a rejoining process ignores the holder that its disk names.
    HolderIsNotLogged,
    /// Rule 8: a rejoin counts the answer of the logged holder's node from another host.
    AnswerFromAnotherHostCounts,
    /// Rule 9: a shard with two lost disks is confirmed although a replaced machine may still run.
    NewHostNeedsNoOperator,
    /// Rule 10: the operator frees an owner although the holder is only cut off.
    OperatorFreesBesideRunningHolder,
    /// A clone on another host has the directory lock of a process that keeps running.
    CloneHasSameLock,
}

/// How many of each step remain.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PinBudget {
    /// The properties also check the next election that any two processes could hold.
    pub election_count: u8,
    /// Without the two entries of a move.
    pub entry_count: u8,
    pub pin_count: u8,
    pub release_count: u8,
    /// Includes the replacement and the takeovers.
    pub restart_count: u8,
    pub delayed_message_count: u8,
}

/// The faults that the search includes besides restarts with intact, empty and old disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinFeature {
    /// A fourth node is a learner, and replaces any of the voters through a joint configuration.
    Move,
    /// One restart is on another host, and the previous process keeps running.
    Replacement,
    /// A rejoining process answers queries, which marks the shard.
    Overlap,
    /// A disk may lack its last write.
    UncertainDisks,
    /// A disk is put back after its node has run on an earlier or an empty one.
    ReturningDisks,
    /// A start takes its generation from its disk, and a refused process takes over with a higher one.
    ReusedGenerations,
    /// Node 2 takes no step, and the others restart only while a pin permits it.
    DeadNode,
    /// Until two disks lack data at the same time, the audit detects nothing and the operator stops no machine.
    SingleLossIsSilent,
    /// A rejoin answer does not show that the joint configuration is committed, because its sender has not applied it yet.
    UnappliedConfiguration,
    /// Another disk has another directory lock. A volume may move to the other host, while its first host starts on another disk.
    MovingVolumes,
    /// The operator ends the holder's process, and frees the owner.
    ForcedRelease,
}

#[derive(Clone, Copy, Debug)]
pub struct PinModel {
    pub budget: PinBudget,
    pub features: &'static [PinFeature],
    pub defect: Option<PinDefect>,
}

impl PinModel {
    fn has_defect(&self, defect: PinDefect) -> bool {
        self.defect == Some(defect)
    }

    fn has_feature(&self, feature: PinFeature) -> bool {
        self.features.contains(&feature)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinRequest {
    /// Starts an election, which the recipient would support.
    Campaign,
    /// Asks a further voter of a joint configuration.
    Vote,
    /// Sends the whole log.
    Append,
    Pin,
    Release,
    Query,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DelayedPart {
    Request,
    Response,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DiskSource {
    Intact,
    Empty,
    /// A copy from before all steps.
    Initial,
    /// The oldest copy that has the node's first pin record.
    FirstPin,
    LastPin,
    Uncertain,
}

/// A process is named by its index: that of its node, or the last one for the replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PinAction {
    /// From the first process to the second.
    Exchange(PinRequest, usize, usize),
    Delay(DelayedPart, PinRequest, usize, usize),
    Deliver {
        message: usize,
        process: usize,
    },
    Propose(usize),
    /// Proposes the joint configuration, or the final one.
    AdvanceMove(usize),
    /// The audit or the operator confirms a leader that has every commit, with a second voter of its epoch.
    Confirm(usize, usize),
    Restart(usize, DiskSource),
    Replace(usize, DiskSource),
    /// The first process raises its generation, because the second refuses it.
    TakeOver(usize, usize),
    /// The volume starts on another host, and its first host starts on this disk.
    MoveVolume(usize, DiskSource),
    ForceRelease(usize),
}

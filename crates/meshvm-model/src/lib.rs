//! A model of the custody protocol, small enough to search exhaustively.
//!
//! One program makes a few stops on three shards, and the counter that it reads at each stop selects the next shard.
//! A shard is an atomic replicated log with an epoch: Raft and disks are left to `meshvm-sim`. A leader holds at most
//! one uncommitted stop, and after an election the former leader keeps its stop as a zombie and tries to commit it.
//! The network loses, duplicates and reorders messages any number of times, and holds a bounded number at once.
//!
//! A stop reads the launch input from the home shard, which deletes it with the commit of the result. The input never
//! changes, so the delay of that read is not modelled.
//!
//! [`AtomicModel`] builds on what this model establishes, and [`RejoinModel`] establishes that a log keeps its commits
//! or is marked. [`ConfirmationModel`] checks when a marked shard serves again, [`delegates`] the stops that run on copies,
//! and [`ReadCacheModel`] those that run on caches. [`ReplacementModel`] checks two processes of one node, and [`MoveModel`]
//! the loss of disks during a move. [`SalvageModel`] checks which entries of the last disk a recovery applies,
//! and [`MovingSalvageModel`] does so during a move.
//! [`FoundingModel`] checks that the disks of two foundings stay apart, and [`SupersessionModel`] that one process of a node remains.
//! [`WatermarkModel`] checks the evidence that a disk went back, and [`LogTailModel`] the verdict on an incomplete group commit.
//! [`LateBatchModel`] checks the batches of a killed import, and [`DelayedConfirmationModel`] the messages of a lost history.
//! [`WriterFenceModel`] checks the fencing tokens of imports, and [`RunningCutModel`] the running programs of a backup.
//! [`InstallationModel`] checks the installation of record files, and [`UpgradeModel`] a rolling upgrade.
//! [`forks`] checks the children of `map_parallel`, and [`RangeMoveModel`] the move of a hash range to another shard.
//! [`pins`] checks restarts beside a dead node.

mod atomic;
mod confirmation;
mod delayed_confirmation;
pub mod delegates;
mod fetch;
pub mod forks;
mod founding;
mod installation;
mod late_batch;
mod log_tail;
mod moves;
mod moving_salvage;
pub mod pins;
mod properties;
mod range_move;
mod reachability;
mod read_cache;
mod recovery;
mod rejoin;
mod replacement;
mod running_cut;
mod salvage;
mod state;
mod supersession;
mod transitions;
mod upgrade;
mod watermarks;
mod writer_fence;

pub use atomic::{AtomicAction, AtomicCluster, AtomicDefect, AtomicModel, HISTORY_IS_SERIALIZABLE, Mode};
pub use confirmation::{
    ConfirmationAction, ConfirmationCluster, ConfirmationDefect, ConfirmationModel, EVIDENT_ROLLBACK_STALLS,
};
pub use delayed_confirmation::{CONFIRMATION_FOLLOWS_MARK, DelayedConfirmationDefect, DelayedConfirmationModel};
pub use founding::{FOUNDERS_AGREE, FOUNDINGS_STAY_SEPARATE, FoundingDefect, FoundingModel};
pub use installation::{INSTALLATION_IS_ONE_WRITE, InstallationDefect, InstallationModel};
pub use late_batch::{LATER_WRITE_SURVIVES, LateBatchDefect, LateBatchModel};
pub use log_tail::{
    INTACT_DISK_HAS_SYNCED_ENTRY, INTACT_LEADER_SALVAGES_RELEASED_ENTRY, LogTailDefect, LogTailModel,
    POWER_CUT_NEEDS_NO_OPERATOR, REMAINING_DISKS_HAVE_RELEASED_ENTRY, SERVING_SHARD_HAS_RELEASED_ENTRY,
};
pub use moves::{MOVE_TOLERATES_ITS_HOST, MoveDefect, MoveModel, REJOIN_KEEPS_COMMITS};
pub use moving_salvage::{MovingSalvageDefect, MovingSalvageModel, QUORUM_SALVAGES_REPORTED_STOPS};
pub use properties::{
    EACH_STOP_COMMITS_ONCE, GHOSTS_ARE_REBUILDABLE, RESULT_IS_REPORTED_ONCE, STATE_MATCHES_UNINTERRUPTED_RUN,
};
pub use range_move::{
    FENCED_WRITER_STORES_NOTHING, HOP_RUNS_ONCE, OWNER_HAS_ALL_WRITES, OWNER_HAS_HISTORY, RANGE_HAS_ONE_OWNER,
    RangeMoveAction, RangeMoveDefect, RangeMoveModel, RangeMoveState,
};
pub use reachability::{find_stuck_state, search_stuck_state};
pub use read_cache::{CUTS_ARE_CONSISTENT, READ_IS_COMMITTED, READ_IS_FRESH, ReadCacheDefect, ReadCacheModel};
pub use rejoin::{COMMITS_ARE_PERMANENT, DiskLosses, RejoinAction, RejoinCluster, RejoinDefect, RejoinModel};
pub use replacement::{ONE_PROCESS_COUNTS, ReplacementDefect, ReplacementModel};
pub use running_cut::{BACKUP_HAS_THE_STATE_OF_ITS_CUT, RunningCutDefect, RunningCutModel, SAVED_STATE_IS_REBUILDABLE};
pub use salvage::{SALVAGE_CONTRADICTS_NO_COMMIT, SALVAGE_KEEPS_REPORTED_ENTRIES, SalvageDefect, SalvageModel};
pub use state::{Action, Cluster};
pub use supersession::{
    ONE_PROCESS_REMAINS, SupersessionAction, SupersessionCluster, SupersessionDefect, SupersessionModel,
};
pub use upgrade::{ACTIVATION_STOPS_NO_MEMBER, OLD_RELEASE_GETS_NO_NEW_DATA, UpgradeDefect, UpgradeModel};
pub use watermarks::{CURRENT_DISK_IS_ACCEPTED, WITNESSED_LOSS_IS_DETECTED, WatermarkDefect, WatermarkModel};
pub use writer_fence::{LOWER_EPOCH_STORES_NOTHING, WriterFenceDefect, WriterFenceModel};

/// The bounds of the search, and the mechanism to leave out.
#[derive(Clone, Copy, Debug)]
pub struct CustodyModel {
    pub stop_count: usize,
    /// The total number of elections, ghost evictions and cancellations.
    pub fault_count_max: u8,
    /// The number of messages in flight at once.
    pub network_capacity: usize,
    /// Whether the node that runs a stop keeps the state as a delegate, instead of offering it.
    pub is_fetching: bool,
    /// Whether one shard may lose a suffix of its log, which `cluster recover` accepts.
    pub is_recovering: bool,
    pub defect: Option<Defect>,
}

/// A change to the protocol that the search must refute.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    /// A shard does not remember which sequence numbers it has consumed.
    NoDeduplication,
    /// A shard applies a stop that began in an earlier epoch.
    NoEpochCheck,
    /// A leader offers the next transfer as soon as it has executed a stop.
    OfferBeforeCommit,
    /// A shard collects a link once the next shard has custody.
    EarlyLinkCollection,
    /// A new leader does not probe the transfers of earlier epochs.
    NoRevival,
    /// A shard commits a fetched stop although the data has changed since the copy.
    NoVersionCheck,
    /// The home deletes the input once the next shard has custody, as if every state carried it.
    EarlyInputDeletion,
    /// A recovered shard takes the transfers of earlier jobs.
    NoIncarnationCheck,
}

//! A model of delegates that run batches of stops on copies of one partition.
//!
//! It has two keys, up to three transfers, two delegates, a zombie leader and an unreliable network. It checks that each
//! transfer is consumed at most once, that each stop reads exactly what precedes it in the log, that only the state of a
//! committed run is sent on, and that completion stays reachable. Raft, locks, ranges, the source-epoch fence and time
//! are not modelled. The search keeps only fingerprints, because Stateright cannot check reachability and
//! `search_stuck_state` keeps every state.

mod protocol;
mod search;
mod state;

pub use protocol::Action;
pub use search::search_states;

/// The bounds of the search, and the rule to leave out.
#[derive(Clone, Copy, Debug)]
pub struct Model {
    /// A bit mask of the indices of `READ_KEYS`.
    pub transfers: u8,
    pub delegate_count: usize,
    /// The total number of elections, imports, crashes and refused stops.
    pub fault_count_max: u8,
    /// The number of batches in flight at once.
    pub batch_capacity: usize,
    /// If `false`, any delegate runs any transfers at any time, and there are no offers, renewals or `Committed`.
    pub tracks_custody: bool,
    pub has_delta_grants: bool,
    pub has_partial_grants: bool,
    /// If above 0, delegates pass grants to each other, and run this many batches in total.
    pub pipelined_batch_count: u8,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Violation {
    ConsumedTwice,
    /// A stop has not read exactly what precedes it in the log, which includes all commits before its hop arrived.
    NotSerial,
    ForwardedBeforeCommit,
    ForwardedOtherRun,
    Stuck,
}

/// The removal of one rule.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    NoVersionCheck,
    BatchIgnoresEpoch,
    ImportKeepsVersion,
    GrantOmitsUncommitted,
    BatchDuringLocalStop,
    AdmissionOmitsTail,
    NoPrefixRule,
    DeltaIgnoresEpoch,
    DeltaOmitsDeletions,
    NoDeltaBaseCheck,
    CacheKeepsOtherKeys,
    CacheKeepsOwnWrites,
    MissReadsAbsent,
    CommittedAtAppend,
    NoStateHashCheck,
    NoGrantExpiry,
    NoRenewalExpiry,
    NoFallback,
    NoRebuild,
    ChainWithoutBatchId,
    ChainReusesBatchId,
    ChainIgnoresSequence,
}

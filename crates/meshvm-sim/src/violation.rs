//! How a run fails.

/// What a run must uphold: the promises to users, and three requirements on the nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// An acknowledged launch gets a result once the faults are healed.
    NoProgramIsLost,
    WritesApplyOnce,
    /// Each program has one result, and it is that of an uninterrupted run.
    OneCorrectResult,
    /// Stops and reads see every write that was known to be committed when they began.
    ReadsAreFresh,
    BudgetsHold,
    /// A plain program overwrites no version of a record that it has not read.
    NoUpdateIsLost,
    /// Atomic programs and plain stops are strictly serializable, and an aborted program leaves no trace.
    TransactionsAreSerializable,
    /// A shard that has lost a committed entry does not serve while any disk has evidence of the loss.
    RollbacksAreDetected,
    /// A job's history has each change once, and its undo reverts each record once and overwrites no later write.
    UndoIsExact,
    /// A late copy of a request changes no setting, job or record that a later request has confirmed.
    LateRequestsAreHarmless,
    /// An installation writes each record once, and every later stop reads it.
    InstallationsAreWrites,
    /// A feed has each committed change once and in order, so its replica equals the export.
    FeedsAreExact,
    /// A command of the production client succeeds or fails as its manual says, and reports what the cluster has.
    CommandsKeepPromises,
    /// Once an import has succeeded, no row of its writer's lower epochs is stored.
    LowerEpochsStoreNothing,
    /// A command reports lost launches, results or rows only after more faults than the cluster tolerates.
    NoLossIsReported,
    /// Nothing remains of a deleted job.
    NothingLeaks,
    /// Each response is one that the protocol allows for its request.
    ResponsesAreValid,
    /// A node does not panic, misuse its disk or stop without an injected error.
    NodesStayHealthy,
}

impl Promise {
    /// Whether a shard that serves without some of its committed entries can break the promise.
    pub(crate) fn depends_on_committed_entries(self) -> bool {
        !matches!(self, Self::RollbacksAreDetected | Self::NodesStayHealthy | Self::BudgetsHold)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {description}")]
pub struct Violation {
    pub promise: Promise,
    pub description: String,
    /// Before the violation, a shard lost committed entries of which no disk had evidence, and the promise depends on those.
    pub follows_undetectable_rollback: bool,
}

/// Builds the [`Violation`] of a [`Promise`] from a format string.
macro_rules! violation {
    ($promise:ident, $($format:tt)+) => {
        $crate::Violation {
            promise: $crate::Promise::$promise,
            description: format!($($format)+),
            follows_undetectable_rollback: false,
        }
    };
}

/// Returns a [`Violation`] unless the condition holds.
macro_rules! require {
    ($condition:expr, $($violation:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::violation::violation!($($violation)+));
        }
    };
}

pub(crate) use {require, violation};

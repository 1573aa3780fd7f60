//! The ways in which a node refuses a request.

use serde::{Deserialize, Serialize};

use crate::{CUT_COPY_BYTES_MAX, FullDisk, NodeId, OPEN_IMPORT_COUNT_MAX, ShardId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum RequestError {
    /// Retry at `leader`, or at another replica. The request may or may not have taken effect.
    #[error("the node is not the leader of shard {shard}")]
    NotLeader { shard: ShardId, leader: Option<NodeId> },
    /// Retry later. The request had no effect.
    #[error("{reason}; retry after {retry_after_ms} ms")]
    Busy {
        reason: String,
        retry_after_ms: u32,
        /// Changes whenever the node has done some of the work for which the request waits. The client then restarts its
        /// timeout.
        progress: Option<u64>,
    },
    /// The client's token is revoked, or lacks the role.
    #[error("{0}")]
    Forbidden(String),
    #[error("there is no token {0:?}")]
    TokenNotFound(String),
    #[error("there is no job {0:?}")]
    JobNotFound(String),
    #[error("the job was deleted, and its id cannot be used again")]
    JobDeleted,
    #[error("job {0:?} already exists with another program, parameters, budget or placement")]
    JobConflict(String),
    #[error("program {0:?} was already launched in this job with another input")]
    LaunchConflict(String),
    #[error("no stored partition starts with {0:?}\nNo program was launched. Pass --allow-empty if that is a success.")]
    NoPartition(String),
    #[error("{0}")]
    Invalid(String),
    #[error(
        "shard {0} has closed the cut of this export, because the client was silent for too long, its output \
         stalled at the limit of concurrent exports, `meshvm cluster recover` has run, or an atomic program \
         added to more than {CUT_COPY_BYTES_MAX} bytes of the records of concurrent exports; the output is incomplete, \
         so repeat the command"
    )]
    CutClosed(ShardId),
    #[error(
        "`meshvm cluster recover` has abandoned the job: its programs without a result may have run in part, in full \
         or not at all, and are never run again; `meshvm job results` lists the others"
    )]
    JobAbandoned,
    #[error(
        "shard {0} has closed this import, because {OPEN_IMPORT_COUNT_MAX} later ones were running or interrupted, or for a \
         restore; some records are not imported, so repeat the command"
    )]
    ImportClosed(ShardId),
    #[error("the import has epoch {epoch}, but writer {writer:?} has begun an import with epoch {highest_epoch}")]
    WriterSuperseded { writer: String, epoch: u64, highest_epoch: u64 },
    /// Retry through another gateway, or at another replica. The request may or may not have taken effect.
    #[error("node {0} has not answered the gateway")]
    Unreachable(NodeId),
    #[error("`meshvm job undo` has closed the job, so it launches no more programs; use another job id")]
    JobUndone,
    #[error("the results of job {0:?} cannot be inputs, because `meshvm job undo` has closed it to revert its writes")]
    InputJobUndone(String),
    /// See `FencedRequest`. The request had no effect.
    #[error("the shard does not know the client's job catalog")]
    UnknownCatalog { nonce: u64 },
    #[error(
        "the cluster or its job catalog was replaced since this client connected, as for a restore, so its jobs may \
         lack what the client has launched or read; repeat the command or the call"
    )]
    CatalogReplaced,
    #[error(
        "the cluster has an incomplete restore; if `meshvm restore` has ended, repeat it with the same backup, or \
         use `meshvm restore --abandon` if that is lost"
    )]
    RestoreIncomplete,
    #[error(
        "the cluster has lost job {0:?}, as it does when two disks of the metadata shard are older copies; the outcome is \
         unknown: its programs may have run in part, in full or not at all, and a repeat runs them again"
    )]
    JobLost(String),
    #[error(
        "`meshvm cluster recover` has restarted shard {0} since this import began, so the shard may have lost rows that it \
         had confirmed; repeat the command"
    )]
    ImportLost(ShardId),
    #[error("there is no operation {0:?}")]
    OperationNotFound(String),
    #[error("{0}")]
    OperationConflict(String),
    #[error("there is no feed {0:?}")]
    FeedNotFound(String),
    #[error("{0}")]
    FeedConflict(String),
    /// With the cause.
    #[error("{0}. Changes are missing, so build the consumer's copy again from a snapshot")]
    FeedCursorExpired(String),
    #[error("there is no location {0:?}")]
    LocationNotFound(String),
    #[error("{0} is outside every location; an admin can allow it with `meshvm location add NAME URL`")]
    OutsideLocations(String),
    /// A replica of the shard is below its reserve. The request had no effect.
    #[error(transparent)]
    DiskFull(#[from] FullDisk),
    /// Only for a call that its home does not have, as a quorum has confirmed.
    #[error(
        "the job's calls wait more than 1 s for their turn or for locks, so this new call was not stored; repeat it later"
    )]
    JobOverloaded,
    /// The client must fetch the map. The request had no effect.
    #[error("the cluster was resharded, and the client's map is older")]
    LayoutOutdated,
    /// `import_position` answers a batch of an open import.
    #[error("the cluster was resharded meanwhile, and shard {shard} no longer has records; repeat the command")]
    ShardRetired { shard: ShardId, import_position: Option<crate::ImportPosition> },
}

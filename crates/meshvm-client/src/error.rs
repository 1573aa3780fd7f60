//! The errors of client operations.

use std::io;
use std::time::Duration;

use meshvm_formats::FormatError;
use meshvm_protocol::{RequestError, ShardId};

pub type Result<T, E = ClientError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("cannot reach the cluster: {causes}")]
    Unreachable { causes: String },
    #[error("shard {shard} served no request for {timeout:.0?}: {causes}")]
    ShardUnavailable { shard: ShardId, timeout: Duration, causes: String },
    #[error("the shards did not reach a consistent cut within {0:.0?}; see `meshvm cluster status`")]
    CutTimeout(Duration),
    #[error(
        "token {name:?} is revoked, but the nodes {nodes:?} may still accept it until they reach a peer. Repeat the \
         command once they answer or are removed"
    )]
    RevocationPending { name: String, nodes: Vec<u32> },
    /// `problems` has a line for each of the first `nodes`.
    #[error(
        "the upgrade needs an answer and the same release from every node, which is missing from {} of them:{problems}\n\
         {} Start, upgrade or remove those nodes, and repeat the command.",
        nodes.len(),
        if *has_begun { "The other nodes can no longer go back." } else { "Nothing was changed." }
    )]
    UpgradeBlocked { nodes: Vec<u32>, problems: String, has_begun: bool },
    /// The cluster refused the request, and would refuse it again.
    #[error(transparent)]
    Refused(#[from] RequestError),
    #[error(
        "another run took job {0} for interrupted while this one was suspended or cut off, and has resumed it. Its \
         programs run once, for that run. Repeat this command only if they are to run a second time"
    )]
    JobTakenOver(String),
    #[error(
        "job {job_id} shares program ids with this run and {reason}. No program was launched.\n\
         Pass --job-id {job_id} to continue that job, which runs none of its programs twice, or --new-job to run every \
         input again in a new job."
    )]
    JobOverlap { job_id: String, reason: OverlapReason },
    #[error("job {job_id:?} has no program {program_id:?}")]
    ProgramNotFound { job_id: String, program_id: String },
    #[error("the source of job {0:?} is not stored, because release 0.1.0 or a caller without source has created it")]
    SourceNotFound(String),
    #[error("the cluster sent an invalid response: {0}")]
    InvalidResponse(String),
    #[error("{0}")]
    InvalidArgument(String),
    #[error("{message}")]
    Compile { message: String, errors: meshvm_compiler::CompileErrors },
    #[error("{file_name}, line {line_number}: {message}")]
    InvalidLine { file_name: String, line_number: u64, message: String },
    #[error("{file_name}: {message}")]
    InvalidFile { file_name: String, message: String },
    #[error("cannot read {file_name}: {cause}")]
    Read { file_name: String, cause: io::Error },
    /// The files of a backup cannot be written, read or verified.
    #[error("{0:#}")]
    Backup(anyhow::Error),
    #[error("the async runtime was shut down")]
    RuntimeShutdown,
    /// The import stopped at an invalid row. Exactly the `record_count` rows before it were stored.
    #[error(
        "{cause}\nThe rows before this error ({record_count}) were imported, and none after it.{}",
        if matches!(**cause, Self::ImportInterrupted) { "" } else { " Correct the file and import it again." }
    )]
    PartialImport { record_count: u64, cause: Box<ClientError> },
    /// The import stored at least `record_count` rows. Only `unfenced_shards` may still apply others.
    #[error("{cause}\nImported at least {record_count} of the rows. {}", describe_fence(unfenced_shards, cause))]
    ImportFailed { record_count: u64, unfenced_shards: Vec<u32>, cause: Box<ClientError> },
    #[error(
        "shard {0} has lost rows of this import, as it does when two of its disks are older copies. It stalls until \
         `meshvm cluster recover`"
    )]
    RowsLost(ShardId),
    #[error("the import was interrupted")]
    ImportInterrupted,
    /// Without an `error`, the operation was cancelled.
    #[error("{}", match error {
        Some(error) => format!("{error}\nOperation {operation_id} has failed."),
        None => format!("operation {operation_id} was cancelled"),
    })]
    OperationFailed { operation_id: String, error: Option<String> },
}

/// Why a run cannot resume a job with which it shares a program id.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OverlapReason {
    #[error("is still running")]
    Running,
    #[error("is still running, or has an interrupted retry")]
    Retried,
    #[error("was cancelled before its run ended")]
    Cancelled,
    #[error("was interrupted, and was started with a job id")]
    Named,
    #[error("had a run that may or may not have reported success, or whose results were not read")]
    Delivered,
    #[error("is one of several such jobs that are running or interrupted")]
    Ambiguous,
    #[error(
        "was interrupted, and has other code, budgets, placement or parameters; continuing it needs the earlier ones"
    )]
    OtherDefinition,
    #[error("was interrupted, and has another set of program ids")]
    OtherIds,
    #[error("was interrupted, and has another input for program {0:?}; continuing it needs the earlier one")]
    OtherInput(String),
}

impl ClientError {
    /// An unchanged CSV row is another input if other rows have changed the type of one of its columns.
    pub(crate) fn explain_launch_conflict(self, type_causes: &[String]) -> Self {
        if type_causes.is_empty() || !matches!(self, Self::Refused(RequestError::LaunchConflict(_))) {
            return self;
        }
        Self::InvalidArgument(format!(
            "{self}. If its row is unchanged, another row has changed an inferred type: {}. Put the new rows into a \
             file of their own, or pass the earlier type with --column-type",
            type_causes.join("; ")
        ))
    }

    pub(crate) fn unexpected_response(expected: &str) -> Self {
        Self::InvalidResponse(format!("expected {expected}"))
    }
}

impl From<FormatError> for ClientError {
    fn from(error: FormatError) -> Self {
        match error {
            FormatError::InvalidArgument(message) => Self::InvalidArgument(message),
            FormatError::InvalidLine { file_name, line_number, message } => {
                Self::InvalidLine { file_name, line_number, message }
            }
            FormatError::InvalidFile { file_name, message } => Self::InvalidFile { file_name, message },
            FormatError::Read { file_name, cause } => Self::Read { file_name, cause },
            FormatError::Interrupted => Self::ImportInterrupted,
        }
    }
}

fn describe_fence(unfenced_shards: &[u32], cause: &ClientError) -> String {
    if matches!(cause, ClientError::Refused(RequestError::WriterSuperseded { .. })) {
        return "None is stored after the import with the higher epoch has succeeded.".to_owned();
    }
    if unfenced_shards.is_empty() {
        return "The import is closed and writes nothing more. Import the file again.".to_owned();
    }
    format!(
        "The outcome of the others is unknown: the shards {unfenced_shards:?} did not confirm the end of the import, \
         and may still store rows that they have received. Import the file again once they are available."
    )
}

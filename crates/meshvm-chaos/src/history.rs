//! What the clients sent and received. All times are durations since the start of the run, on one monotonic clock.

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_serializability::undo::{UndoOutcome, UndoRound};
use serde::Serialize;
use serde_json::Value;

use crate::faults::{Fault, FaultKind};
use crate::lines::{Head, Record, ResultLine};
use crate::workload::Workload;

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct History {
    pub bad_jobs: Vec<BadJob>,
    pub repeated_commands: Vec<RepeatedCommand>,
    pub undo_rounds: Vec<(UndoRound, UndoOutcome)>,
    /// An error describes a violation.
    pub pipeline_undos: Vec<Result<(), String>>,
    pub fenced_feeds: Vec<FencedFeed>,
    /// The number of imports of URLs, or the violation that has ended them.
    pub url_import_outcome: Option<Result<usize, String>>,
    /// The same for imports in sorted runs.
    pub sorted_import_outcome: Option<Result<usize, String>>,
    /// The same for jobs with inputs at a URL.
    pub url_job_outcome: Option<Result<usize, String>>,
    /// The same for the reshards that have succeeded.
    pub reshard_outcome: Option<Result<usize, String>>,
    /// The number of the feed's changes of each kind, or its first violation.
    pub feed_outcome: Option<Result<std::collections::BTreeMap<String, u64>, String>>,
    pub backup_rounds: Vec<BackupRound>,
    pub tree_rounds: Vec<TreeRound>,
    /// The violation of each job with `--combine`, if any.
    pub combined_rounds: Vec<Option<String>>,
    /// For each round, the number of expired calls, or the violation.
    pub call_rounds: Vec<Result<usize, String>>,
    pub commands: Vec<CommandRun>,
    pub reads: Vec<HeadRead>,
    pub faults: Vec<FaultRun>,
    /// The run's records, exported after the last result. `None` if the export did not finish.
    pub final_records: Option<Vec<Record>>,
}

impl History {
    /// Returns, per program, the result that a client received first.
    pub(crate) fn find_first_results(&self, workload: &Workload) -> Vec<Option<&ReceivedResult>> {
        let mut first_results = vec![None::<&ReceivedResult>; workload.programs.len()];
        for result in self.commands.iter().flat_map(|command| &command.results) {
            if let Some(first) = result.line.id.parse().ok().and_then(|index: usize| first_results.get_mut(index))
                && first.is_none_or(|first| result.received_at < first.received_at)
            {
                *first = Some(result);
            }
        }
        first_results
    }

    /// Returns, per job, when its first launch command started.
    pub(crate) fn find_launch_times(&self, workload: &Workload) -> Vec<Duration> {
        let mut launch_times = vec![Duration::MAX; workload.jobs.len()];
        for command in self.commands.iter().filter(|command| command.operation.is_launch()) {
            launch_times[command.job_index] = launch_times[command.job_index].min(command.started_at);
        }
        launch_times
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct FaultRun {
    pub fault: Fault,
    pub started_at: Duration,
    pub ended_at: Duration,
}

/// One execution of a client process.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct CommandRun {
    pub job_index: usize,
    pub operation: Operation,
    pub started_at: Duration,
    pub ended_at: Duration,
    /// `None` if the process was killed.
    pub exit_code: Option<i32>,
    pub results: Vec<ReceivedResult>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum Operation {
    /// `run`
    Run,
    /// `run --detach`
    Launch,
    /// `job cancel`
    Cancel,
    /// `job results`
    ReadResults,
    /// `job results`, after the last fault
    RereadResults,
}

impl Operation {
    pub(crate) fn is_launch(self) -> bool {
        matches!(self, Self::Run | Self::Launch)
    }

    pub(crate) fn has_results(self) -> bool {
        matches!(self, Self::Run | Self::ReadResults | Self::RereadResults)
    }
}

impl CommandRun {
    /// Whether the command did all its work. Exit code 1 only says that some programs did not complete.
    pub(crate) fn is_successful(&self) -> bool {
        self.exit_code == Some(0) || (self.exit_code == Some(1) && self.operation.has_results())
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct ReceivedResult {
    pub received_at: Duration,
    pub line: ResultLine,
}

/// A successful read of a partition's head by a client, concurrent with the programs.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct HeadRead {
    pub partition_index: usize,
    pub started_at: Duration,
    pub ended_at: Duration,
    pub head: Option<Head>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct BadJob {
    pub id: String,
    pub statuses: Vec<Value>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub(crate) enum CommandKind {
    /// Has no job id, unless a refusal has named one.
    Unnamed,
    /// Has a job id and an output file.
    SharedOutput,
    /// Has a job id and `--partitions`.
    Partitions,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct RepeatedCommand {
    /// The job id, and the prefix of the command's partitions and files.
    pub name: String,
    pub kind: CommandKind,
    pub faults: Vec<FaultKind>,
    /// Of the clients without a job id.
    pub unnamed_success_count: usize,
    /// The program ids in the output of each successful client. `None` is a malformed line.
    pub outputs: Vec<Vec<Option<String>>>,
    /// By program id, how often its write was applied.
    pub run_counts: BTreeMap<String, u64>,
}

/// A job that was running during a backup.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct BackupRound {
    /// The job id, the backup's directory, and the prefix of the job's partitions.
    pub name: String,
    pub uses_url: bool,
    /// Of all jobs.
    pub running_count: Option<u64>,
    pub original: JobOutput,
    pub restored: Option<JobOutput>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct JobOutput {
    /// Sorted by id.
    pub results: Vec<ResultLine>,
    /// By partition and key, how often the record was written.
    pub write_counts: BTreeMap<String, Value>,
}

/// A feed that got further rows after its writer had begun a higher epoch.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct FencedFeed {
    pub writer: String,
    pub has_succeeded: bool,
    /// Of the records of its partitions, after its end.
    pub values: Vec<Value>,
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct TreeRound {
    /// Includes the children.
    pub program_count: usize,
    pub violation: Option<String>,
}

//! What the clients sent and received. All times are durations since the start of the run, on one monotonic clock.

use std::time::Duration;

use meshvm_serializability::undo::{UndoOutcome, UndoRound};
use meshvm_vm::{Status, Usage};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::bad_programs::BadJob;
use crate::faults::Fault;
use crate::repeats::RepeatedCommand;
use crate::workload::Workload;

#[derive(Clone, Debug, Default, Serialize)]
pub(crate) struct History {
    pub bad_jobs: Vec<BadJob>,
    pub repeated_commands: Vec<RepeatedCommand>,
    pub undo_rounds: Vec<(UndoRound, UndoOutcome)>,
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

/// One line of the output of `run` or `job results`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ResultLine {
    pub id: String,
    pub status: Status,
    pub aborted: bool,
    pub value: Value,
    pub error: Option<ErrorSummary>,
    #[serde(flatten)]
    pub usage: Usage,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ErrorSummary {
    #[serde(rename = "type")]
    pub type_name: String,
    pub message: String,
    pub limit: Option<u64>,
}

/// The record `head` of a partition: the ticket and the digest of its last stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head(pub u64, pub u64);

/// A successful read of a partition's head by a client, concurrent with the programs.
#[derive(Clone, Debug, Serialize)]
pub(crate) struct HeadRead {
    pub partition_index: usize,
    pub started_at: Duration,
    pub ended_at: Duration,
    pub head: Option<Head>,
}

/// One line of `import`, `export` or `scan`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub partition: String,
    pub key: String,
    pub value: Value,
}

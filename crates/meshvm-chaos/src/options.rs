//! What a run tests, and how.

use std::path::PathBuf;
use std::time::Duration;

use crate::faults::FaultKind;

pub enum Target {
    /// A temporary cluster on this machine, into which the run injects faults.
    Local { node_count: usize, node_arguments: Vec<String> },
    /// A running cluster, whose node faults come from outside. The run leaves its jobs and records there.
    Existing { addresses: Vec<String>, credentials: Option<PathBuf> },
}

pub struct ChaosOptions {
    /// The absolute path of `meshvm`.
    pub executable: PathBuf,
    /// That of a later release, to which the local cluster is upgraded during the run.
    pub next_executable: Option<PathBuf>,
    pub target: Target,
    /// Determines the inputs and the sequence of faults, but not the timing of real processes.
    pub seed: u64,
    pub program_count: usize,
    pub round_count: usize,
    pub faults: Vec<FaultKind>,
    /// How long the cluster may take for each of: a recovery, the results after the last round, and the export.
    pub timeout: Duration,
    /// Where to save the logs and the history. Without it, a run that fails saves them to a temporary directory.
    pub log_directory: Option<PathBuf>,
    pub print_progress: fn(&str),
}

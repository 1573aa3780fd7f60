//! `meshvm chaos`

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum};
use meshvm_chaos::{ChaosOptions, FaultKind, Target};

use crate::exit_code;
use crate::options::GlobalOptions;

const DEFAULT_NODE_COUNT: usize = 5;

/// Runs programs while nodes fail, and checks each promise from outside
///
/// Starts a temporary local cluster and injects one fault per round, while programs are in flight. With --address it
/// injects no node faults: cause them yourself while it runs. Its jobs and records, named chaos-*, then stay in that
/// cluster, and it exports the whole cluster, so use a test cluster. Exits with 1 if a check fails.
#[derive(Args)]
#[command(after_help = "Examples:
  meshvm chaos
  meshvm chaos --programs 50000 --nodes 8 --faults pause,partition
  meshvm chaos --address test1:7400,test2:7400 --rounds 60")]
pub(crate) struct Arguments {
    /// Number of programs
    #[arg(long, default_value = "5000", value_name = "N")]
    programs: NonZeroUsize,
    /// Number of nodes of the local cluster [default: 5]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// A further option of `node start`, such as --node-option=--memory-budget=64MiB
    #[arg(long, allow_hyphen_values = true, value_name = "OPTION")]
    node_option: Vec<String>,
    /// Number of rounds of launches; each takes at least 2 s
    #[arg(long, default_value = "18", value_name = "N")]
    rounds: NonZeroUsize,
    /// Determines the inputs and the sequence of faults
    #[arg(long, default_value_t = 1, value_name = "S")]
    seed: u64,
    /// The kinds of fault to inject [default: all]
    #[arg(long, value_delimiter = ',', value_name = "KIND[,...]")]
    faults: Option<Vec<FaultKind>>,
    /// How long the cluster may take to recover, and to finish after the last round
    #[arg(long, default_value_t = 300, value_name = "SECONDS")]
    timeout: u32,
    /// The executable of the next release: roll all nodes to it, back and forward again, and then activate its version
    #[arg(long, value_name = "PATH")]
    upgrade_to: Option<PathBuf>,
    /// Save the logs and the history here [default: a temporary directory, if a check fails]
    #[arg(long, value_name = "DIR")]
    log_dir: Option<PathBuf>,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let target = if options.address.is_empty() {
        Target::Local {
            node_count: arguments.nodes.unwrap_or(DEFAULT_NODE_COUNT),
            node_arguments: arguments.node_option,
        }
    } else {
        let has_node_faults = arguments.faults.iter().flatten().any(|kind| kind.is_node_fault());
        ensure!(
            arguments.nodes.is_none()
                && arguments.node_option.is_empty()
                && arguments.upgrade_to.is_none()
                && !has_node_faults,
            "--nodes, --node-option, --upgrade-to and node faults need a temporary cluster, but --address \
             or MESHVM_ADDRESS is set"
        );
        eprintln!("using the existing cluster at {}; no node faults are injected", options.address.join(","));
        Target::Existing { addresses: options.address.clone(), credentials: options.credentials.clone() }
    };
    meshvm_admin::clean_up_on_signal()?;
    let report = meshvm_chaos::run_chaos(&ChaosOptions {
        executable: std::env::current_exe()?,
        next_executable: arguments.upgrade_to.map(fs_err::canonicalize).transpose()?,
        target,
        seed: arguments.seed,
        program_count: arguments.programs.get(),
        round_count: arguments.rounds.get(),
        faults: arguments.faults.unwrap_or_else(|| FaultKind::value_variants().to_vec()),
        timeout: Duration::from_secs(arguments.timeout.into()),
        log_directory: arguments.log_dir,
        print_progress: |message| eprintln!("{message}"),
    })?;
    options.print_report(&report)?;
    Ok(exit_code::from_success(report.passed))
}

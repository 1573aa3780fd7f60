//! `meshvm cluster`.

mod accept_disks;
mod compact;
mod recover;
mod status_report;
mod up;

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use meshvm_admin::{CatchUpTracker, Initializer, InitializerProgress, LocalCluster, Monitor};
use meshvm_protocol::{FIRST_CLUSTER_VERSION, INSTALLED_CLUSTER_VERSION};
use serde::Serialize;

use self::status_report::StatusReport;
use crate::commands::block_on;
use crate::exit_code;
use crate::options::GlobalOptions;
use crate::text::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const EXAMPLES: &str = "\
Examples:
  meshvm cluster up --data-dir ./cluster
  meshvm cluster up --data-dir ./small --nodes 3 -- --memory-budget 128MiB
  meshvm cluster status --data-dir ./cluster --json
  meshvm cluster init --address a:7400
  meshvm cluster status --address a:7400
  meshvm cluster upgrade --address a:7400
  meshvm cluster reshard --address a:7400 --shards 128
  meshvm cluster down --data-dir ./cluster";

/// Starts and stops a cluster on this machine, and shows the health of any cluster
#[derive(Args)]
#[command(after_help = EXAMPLES)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Starts nodes on free loopback ports, or restarts those of DIR that are not running, and waits until they serve
    #[command(after_help = EXAMPLES)]
    Up(up::Arguments),
    /// Starts the new cluster at --address, once all its nodes run; refused if any of them has been initialized
    Init {
        /// How long to wait until all nodes answer and the cluster is healthy
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        timeout: u32,
    },
    /// Shows the nodes, and why any shard is degraded or stalled; with --address, exits with 1 if one is stalled
    Status {
        /// The directory of a local cluster [default: the cluster at --address]
        #[arg(long = "data-dir", value_name = "DIR")]
        directory: Option<PathBuf>,
    },
    /// Waits until the cluster at --address is healthy and no replica is behind or moving; exits with 1 after the timeout
    Wait {
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        timeout: u32,
    },
    /// Lets unconfirmed shards serve, and keeps all programs; use it only if no data directory is an old copy
    AcceptDisks(accept_disks::Arguments),
    /// Returns the free space in the nodes' stores to their file systems, while they serve; exits with 1 if one fails
    Compact(compact::Arguments),
    /// Restarts the shards that have lost two or three disks, and abandons all unfinished programs
    Recover(recover::Arguments),
    /// Activates the cluster version that all nodes have installed; after that, no node can go back to an earlier release
    Upgrade,
    /// Changes the number of shards that own partitions, while jobs run; `meshvm operation cancel` stops it
    Reshard {
        /// The new shard count; 4 per node is the default of a new cluster
        #[arg(long, value_name = "N")]
        shards: u32,
        /// Return once the operation has started; `meshvm operation status` shows its state
        #[arg(long)]
        no_wait: bool,
    },
    /// Stops the nodes of DIR and keeps their data
    Down {
        #[arg(long = "data-dir", value_name = "DIR")]
        directory: PathBuf,
    },
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    match arguments.command {
        Command::Up(arguments) => {
            options.print_report(&StatusReport::for_local(&up::start_cluster(arguments, options)?)?)?
        }
        Command::Status { directory: Some(directory) } => {
            options.print_report(&StatusReport::for_local(&open_cluster(&directory)?)?)?;
        }
        Command::Status { directory: None } => {
            let addresses = options.require_addresses().context("--data-dir is not given")?;
            let health = options.create_monitor()?.get_health()?;
            let is_available = health.is_available;
            options.print_report(&StatusReport::new(addresses.join(","), health))?;
            return Ok(exit_code::from_success(is_available));
        }
        Command::Init { timeout } => {
            let (monitor, deadline) = (options.create_monitor()?, Instant::now() + Duration::from_secs(timeout.into()));
            initialize_cluster(&monitor, deadline)?;
            if INSTALLED_CLUSTER_VERSION != FIRST_CLUSTER_VERSION {
                upgrade_cluster(options).context("the cluster is initialized, but needs `meshvm cluster upgrade`")?;
            }
            return wait_until_converged(&monitor, deadline, options);
        }
        Command::Wait { timeout } => {
            let deadline = Instant::now() + Duration::from_secs(timeout.into());
            return wait_until_converged(&options.create_monitor()?, deadline, options);
        }
        Command::AcceptDisks(arguments) => accept_disks::execute(arguments, options)?,
        Command::Compact(arguments) => return compact::execute(arguments, options),
        Command::Recover(arguments) => recover::execute(arguments, options)?,
        Command::Upgrade => options.print_report(&upgrade_cluster(options)?)?,
        Command::Reshard { shards, no_wait } => return block_on(reshard_cluster(shards, no_wait, options)),
        Command::Down { directory } => {
            options.print_report(&DownReport { stopped_node_count: open_cluster(&directory)?.stop()? })?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn initialize_cluster(monitor: &Monitor, deadline: Instant) -> Result<()> {
    let (mut initializer, mut map, mut last_reason) = (Initializer::default(), None, String::new());
    loop {
        let reason = match map.take().map_or_else(|| monitor.get_cluster_map(), Ok) {
            Err(error) => format!("{error:#}"),
            Ok(known_map) => match initializer.advance(monitor, map.insert(known_map))? {
                InitializerProgress::Waiting(reason) => reason,
                InitializerProgress::Finished => return Ok(()),
                InitializerProgress::Refused(node) => bail!(
                    "node {node} shows that the cluster is already initialized, so nothing was changed; \
                     `meshvm cluster status` shows its health"
                ),
            },
        };
        ensure!(Instant::now() < deadline, "the cluster is not initialized after --timeout: {reason}");
        if reason != last_reason {
            eprintln!("waiting: {reason}");
            last_reason = reason;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn wait_until_converged(monitor: &Monitor, deadline: Instant, options: &GlobalOptions) -> Result<ExitCode> {
    let mut tracker = CatchUpTracker::default();
    loop {
        let health = monitor.get_health();
        let has_converged =
            health.as_ref().is_ok_and(|health| health.has_final_placement() && tracker.observe_health(health));
        if has_converged || Instant::now() >= deadline {
            options.print_report(&StatusReport::new(options.address.join(","), health?))?;
            return Ok(exit_code::from_success(has_converged));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn upgrade_cluster(options: &GlobalOptions) -> Result<UpgradeReport> {
    block_on(async { Ok(UpgradeReport(options.connect().await?.upgrade_cluster().await?)) })
}

async fn reshard_cluster(shard_count: u32, is_detached: bool, options: &GlobalOptions) -> Result<ExitCode> {
    let (client, arguments) =
        (options.connect().await?, meshvm_client::OperationArguments { operation_id: None, detach: is_detached });
    let describe_success = |_: &_| Ok(format!("the cluster has {}", format_count(shard_count as usize, "data shard")));
    super::operation::follow_operation(
        &client,
        client.start_reshard(shard_count).await?,
        &arguments,
        options,
        describe_success,
    )
    .await
}

fn open_cluster(directory: &Path) -> Result<LocalCluster> {
    LocalCluster::open(&std::env::current_exe()?, directory)
}

#[derive(Serialize)]
struct UpgradeReport(meshvm_client::UpgradeReport);

impl fmt::Display for UpgradeReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let meshvm_client::UpgradeReport { previous_version, cluster_version } = self.0;
        if previous_version == cluster_version {
            write!(
                formatter,
                "cluster version {cluster_version} is already active, and no node has a later one installed"
            )
        } else {
            write!(formatter, "upgraded from cluster version {previous_version} to {cluster_version}")
        }
    }
}

#[derive(Serialize)]
struct DownReport {
    stopped_node_count: usize,
}

impl fmt::Display for DownReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "stopped {}; the data is kept", format_count(self.stopped_node_count, "node"))
    }
}

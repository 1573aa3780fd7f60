//! `meshvm cluster`.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytesize::ByteSize;
use clap::{Args, Subcommand};
use meshvm_harness::{
    ClusterHealth, ClusterOptions, Initializer, InitializerProgress, LocalCluster, Machine, Monitor, NodeHealth,
    STARTUP_TIMEOUT, choose_node_count,
};
use meshvm_protocol::NodeState;
use serde::Serialize;

use crate::exit_code;
use crate::options::GlobalOptions;
use crate::plural::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const EXAMPLES: &str = "\
Examples:
  meshvm cluster up --data-dir ./cluster
  meshvm cluster up --data-dir ./small --nodes 3 -- --memory-budget 128MiB
  meshvm cluster status --data-dir ./cluster --json
  meshvm cluster init --address a:7400
  meshvm cluster status --address a:7400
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
    Up(UpArguments),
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
    /// Waits until the cluster at --address is healthy and no replica is moving; exits with 1 after the timeout
    Wait {
        #[arg(long, value_name = "SECONDS", default_value_t = 600)]
        timeout: u32,
    },
    /// Restarts the shards that have lost two or three disks, and abandons all unfinished programs
    Recover(super::recover::Arguments),
    /// Stops the nodes of DIR and keeps their data
    Down {
        #[arg(long = "data-dir", value_name = "DIR")]
        directory: PathBuf,
    },
}

#[derive(Args)]
struct UpArguments {
    /// Where the cluster keeps its data and logs
    #[arg(long = "data-dir", value_name = "DIR")]
    directory: PathBuf,
    /// The number of nodes of a new cluster [default: one per core, at least 3]
    #[arg(long, value_name = "N")]
    nodes: Option<usize>,
    /// The number of data shards of a new cluster [default: 4 per node]
    #[arg(long, value_name = "N")]
    shards: Option<u32>,
    /// How long to wait until the nodes serve
    #[arg(long, value_name = "SECONDS", default_value_t = STARTUP_TIMEOUT.as_secs())]
    timeout: u64,
    /// Settings of `meshvm node start` for the nodes that are started now or later
    #[arg(last = true, value_name = "NODE_SETTINGS")]
    node_arguments: Vec<String>,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    match arguments.command {
        Command::Up(arguments) => {
            options.print_report(&StatusReport::for_local(&start_cluster(arguments, options)?)?)?
        }
        Command::Status { directory: Some(directory) } => {
            options.print_report(&StatusReport::for_local(&open_cluster(&directory)?)?)?;
        }
        Command::Status { directory: None } => {
            let addresses = options.require_addresses().context("--data-dir is not given")?;
            let health = create_monitor(options)?.get_health()?;
            let is_available = health.is_available;
            options.print_report(&StatusReport::new(addresses.join(","), health))?;
            return Ok(exit_code::from_success(is_available));
        }
        Command::Init { timeout } => {
            let (monitor, deadline) = (create_monitor(options)?, Instant::now() + Duration::from_secs(timeout.into()));
            initialize_cluster(&monitor, deadline)?;
            return wait_until_settled(&monitor, deadline, options);
        }
        Command::Wait { timeout } => {
            let deadline = Instant::now() + Duration::from_secs(timeout.into());
            return wait_until_settled(&create_monitor(options)?, deadline, options);
        }
        Command::Recover(arguments) => super::recover::execute(arguments, options)?,
        Command::Down { directory } => {
            options.print_report(&DownReport { stopped_node_count: open_cluster(&directory)?.stop()? })?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn create_monitor(options: &GlobalOptions) -> Result<Monitor> {
    Monitor::new(options.require_addresses()?.to_vec(), options.load_client_options()?.credentials)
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

fn wait_until_settled(monitor: &Monitor, deadline: Instant, options: &GlobalOptions) -> Result<ExitCode> {
    loop {
        let health = monitor.get_health();
        let is_settled = health.as_ref().is_ok_and(|health| health.is_healthy && health.move_count == 0);
        if is_settled || Instant::now() >= deadline {
            options.print_report(&StatusReport::new(options.address.join(","), health?))?;
            return Ok(exit_code::from_success(is_settled));
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn open_cluster(directory: &Path) -> Result<LocalCluster> {
    LocalCluster::open(&std::env::current_exe()?, directory)
}

fn start_cluster(arguments: UpArguments, options: &GlobalOptions) -> Result<LocalCluster> {
    let UpArguments { directory, nodes, shards, timeout, node_arguments } = arguments;
    fs_err::create_dir_all(&directory)?;
    // Two concurrent commands must not both create the cluster.
    let directory_lock = fs_err::File::open(&directory)?;
    directory_lock.file().lock().with_context(|| format!("cannot lock {}", directory.display()))?;
    if !LocalCluster::exists(&directory) {
        let node_count = nodes.unwrap_or(choose_node_count(&Machine::measure(&directory)?));
        let credentials = options.credentials.clone();
        let cluster_options = ClusterOptions { shard_count: shards, credentials, ..ClusterOptions::new(node_count) };
        LocalCluster::create(&std::env::current_exe()?, &directory, cluster_options)?;
    }
    let mut cluster = open_cluster(&directory)?;
    let (node_count, shard_count) = (cluster.nodes().len(), cluster.map().data_shard_count());
    ensure!(
        nodes.is_none_or(|nodes| nodes == node_count) && shards.is_none_or(|shards| shards == shard_count),
        "the cluster in {} has {node_count} nodes and {shard_count} shards, which --nodes and --shards cannot change",
        directory.display()
    );
    ensure!(
        options.credentials.is_none() || cluster.options().credentials.is_some(),
        "the cluster in {} was created without credentials, which --credentials and MESHVM_CREDENTIALS cannot change",
        directory.display()
    );
    let previous_arguments = cluster.options().node_arguments.clone();
    if !node_arguments.is_empty() {
        cluster.set_node_arguments(node_arguments)?;
    }
    match cluster.start(Duration::from_secs(timeout)) {
        Ok(started_nodes) => eprintln!("started {} of {node_count} nodes", started_nodes.len()),
        // Mistyped settings must not make every later start fail.
        Err(error) => return cluster.set_node_arguments(previous_arguments).and(Err(error)),
    }
    Ok(cluster)
}

#[derive(Serialize)]
struct StatusReport {
    /// The value for `--address`.
    address: String,
    nodes: Vec<NodeReport>,
    #[serde(flatten)]
    health: ClusterHealth,
}

#[derive(Serialize)]
struct NodeReport {
    #[serde(flatten)]
    health: NodeHealth,
    /// `None` if the node is not running, or is not known to be on this machine.
    pid: Option<u32>,
    data_dir: Option<PathBuf>,
}

impl StatusReport {
    fn new(address: String, health: ClusterHealth) -> Self {
        let nodes = health.nodes.iter().map(|node| NodeReport { health: node.clone(), pid: None, data_dir: None });
        Self { address, nodes: nodes.collect(), health }
    }

    fn for_local(cluster: &LocalCluster) -> Result<Self> {
        let mut report = Self::new(cluster.format_address_option(), cluster.get_health());
        for node_report in &mut report.nodes {
            let Some(node) = cluster.nodes().iter().find(|node| node.id == node_report.health.id) else { continue };
            node_report.pid = node.get_pid()?;
            node_report.data_dir = Some(node.data_directory.clone());
        }
        Ok(report)
    }
}

impl fmt::Display for StatusReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.nodes.iter().map(|node| node.health.address.len()).max().unwrap_or_default();
        writeln!(formatter, "NODE  {:<width$}  {:>7}  REPLICAS  LEADS  {:>10}  STATE", "ADDRESS", "PID", "MEMORY")?;
        for NodeReport { health, pid, data_dir } in &self.nodes {
            let state = match (&health.error, pid, data_dir) {
                (_, None, Some(_)) => "not running",
                (Some(error), ..) => error,
                (None, ..) => "serving",
            };
            let membership = match health.state {
                NodeState::Draining if health.replica_count == 0 => "drained; ",
                NodeState::Draining => "draining; ",
                NodeState::Removing => "being removed; ",
                NodeState::Active if health.is_dead => "dead; ",
                NodeState::Active => "",
            };
            let pid = pid.map_or("-".to_owned(), |pid| pid.to_string());
            let memory = health.gauges.get("rss_bytes").map_or("-".to_owned(), |&bytes| ByteSize(bytes).to_string());
            let NodeHealth { id, address, replica_count, leader_count, .. } = health;
            writeln!(
                formatter,
                "{id:>4}  {address:<width$}  {pid:>7}  {replica_count:>8}  {leader_count:>5}  {memory:>10}  {membership}{state}"
            )?;
        }
        writeln!(formatter, "\n{}", self.health)?;
        if self.nodes.iter().any(|node| node.pid.is_some()) {
            write!(formatter, "\nexport MESHVM_ADDRESS={}", self.address)?;
        }
        Ok(())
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

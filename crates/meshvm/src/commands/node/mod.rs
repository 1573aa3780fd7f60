//! `meshvm node`.

mod changes;
mod hangup;
mod host;
mod membership;
mod ok_to_stop;
mod settings;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use meshvm_client::{ClientOptions, enforce_retention, supervise_feeds};
use meshvm_http::MetricSources;
use meshvm_node::{NodeOptions, StopSignals, describe_metric, run_node};
use meshvm_protocol::{ClusterMap, NodeId, NodeState};

use self::changes::{ChangeArguments, JoinArguments, change_state};
use self::hangup::{HangupListener, reload_credentials};
use self::membership::MembershipArguments;
use self::settings::Settings;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "\
Examples:
  meshvm node start --data-dir /srv/meshvm --peers a:7400,b:7400,c:7400 --advertise a:7400 --credentials ./credentials
  meshvm node start --data-dir /srv/meshvm    # restarts that node with the same settings
  meshvm node start --data-dir /srv/meshvm --members-file members.txt --host a --credentials ./credentials
  meshvm node start --data-dir /srv/meshvm --join a:7400,b:7400 --advertise d:7400 --credentials ./credentials

Every node that founds a cluster needs the same members in the same order, the same --shards and the same --cluster-name.
Once all of them run, `meshvm cluster init` starts the cluster. For a cluster on this machine alone, see `meshvm cluster up`.";

/// Runs nodes in the foreground, and drains and removes them
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs one node, or all nodes of this host, until SIGTERM or SIGINT
    #[command(after_help = EXAMPLES)]
    Start(Box<StartArguments>),
    /// Exits with 1, and names the shards, if a restart of a node would stall any
    OkToStop(ok_to_stop::Arguments),
    /// Moves all replicas off a node, which stays a member
    Drain(ChangeArguments),
    /// Ends a drain or an unfinished removal, so that the node gets replicas again
    Resume(ChangeArguments),
    /// Moves all replicas off a node, running or dead, and takes it out of the cluster for good
    Remove(ChangeArguments),
}

#[derive(Args)]
struct StartArguments {
    /// Where the node keeps its data, its identity and its settings
    #[arg(long = "data-dir", value_name = "DIR")]
    data_directory: PathBuf,
    /// This node's position among the members, from 1
    #[arg(long, value_name = "N", conflicts_with = "advertise")]
    node_id: Option<u32>,
    /// This node's address among the members
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    /// Run a process for every member on HOST, each with the data directory DIR/node-N
    #[arg(long, requires = "members", conflicts_with_all = ["advertise", "listen"])]
    host: Option<String>,
    /// Drops the messages to the node ids in this file, for fault tests
    #[arg(long, hide = true, value_name = "FILE")]
    blocked_peers_file: Option<PathBuf>,
    /// Limits the measured free disk space to the bytes in this file, for fault tests
    #[arg(long, hide = true, value_name = "FILE")]
    free_bytes_file: Option<PathBuf>,
    /// Makes the VM panic after each stop on this partition, for fault tests
    #[arg(long, hide = true, value_name = "PARTITION")]
    vm_panic_partition: Option<String>,
    /// Moves the stops above this much gas to the workers, for fault tests
    #[arg(long, hide = true, value_name = "GAS")]
    slice_gas: Option<u64>,
    #[command(flatten)]
    membership: MembershipArguments,
    #[command(flatten)]
    join: JoinArguments,
    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    match arguments.command {
        Command::Start(arguments) => start_node(*arguments, options),
        Command::OkToStop(arguments) => ok_to_stop::execute(arguments, options),
        Command::Drain(arguments) => change_state(arguments, NodeState::Draining, options),
        Command::Resume(arguments) => change_state(arguments, NodeState::Active, options),
        Command::Remove(arguments) => change_state(arguments, NodeState::Removing, options),
    }
}

fn start_node(mut arguments: StartArguments, options: &GlobalOptions) -> Result<ExitCode> {
    let hangup_listener = HangupListener::new()?;
    arguments.settings.credentials_directory = options.credentials.as_ref().map(std::path::absolute).transpose()?;
    let given_map = arguments.membership.build_map()?;
    if let (Some(host), Some(map)) = (&arguments.host, &given_map) {
        let Some(node_id) = arguments.node_id else {
            return host::run_nodes(host, map, &arguments.data_directory, hangup_listener);
        };
        arguments.data_directory = host::locate_data_directory(&arguments.data_directory, NodeId(node_id));
    }
    let stop_signals = StopSignals::install()?;
    let directory = &arguments.data_directory;
    let is_joining = !arguments.join.seed_addresses.is_empty();
    let is_restart = given_map.is_none() && !is_joining;
    // With the members or the seeds given, the node itself reports or repairs damaged metadata.
    let stored_identity = match meshvm_storage::read_metadata(directory) {
        Err(error) if is_restart => {
            Err(error).context("pass the members and this node's id, or --join and --advertise, to rebuild it")?
        }
        metadata => metadata.ok().flatten().map(|metadata| (metadata.node, metadata.map)),
    };
    let given_map = match (&arguments.advertise, &stored_identity) {
        (Some(address), None) if is_joining => {
            meshvm_storage::create_directory(directory)?;
            Some(arguments.join.join_cluster(address, &arguments.settings, options)?)
        }
        _ => given_map,
    };
    let mut map = given_map.or_else(|| Some(stored_identity.clone()?.1)).with_context(|| {
        format!("{} holds no node, so --peers or --members-file is required, or --join", directory.display())
    })?;
    let node = (arguments.find_node(&map)?.or(stored_identity.as_ref().map(|(node, _)| *node)))
        .context("--node-id, --advertise or --host is required, to say which member this node is")?;
    if let Some((stored_node, stored_map)) = &stored_identity {
        ensure!(
            (*stored_node, stored_map.cluster_id) == (node, map.cluster_id),
            "{} belongs to node {stored_node} of cluster {}, but the arguments describe node {node} of cluster {}; \
             the members, --shards and --cluster-name must stay those with which the cluster was created, also after \
             `meshvm cluster reshard`",
            directory.display(),
            stored_map.cluster_id,
            map.cluster_id,
        );
        // A founding node that was replaced with --join has a later map than the one that its members describe.
        if stored_map.version > map.version {
            map = stored_map.clone();
        }
    }
    ensure!(!meshvm_storage::is_locked(directory), "{} is in use by a running node", directory.display());

    let mut node_options = NodeOptions::new(directory.clone(), node, map);
    node_options.blocked_peers_file = arguments.blocked_peers_file;
    node_options.free_bytes_file = arguments.free_bytes_file;
    node_options.config.vm_panic_partition = arguments.vm_panic_partition;
    node_options.config.slice_gas = arguments.slice_gas.unwrap_or(node_options.config.slice_gas);
    node_options.release_free_memory = Some(crate::allocator::release_free_memory);
    let settings = arguments.settings;
    let settings = if is_restart { settings.merge_with_stored(directory)? } else { settings };
    settings.apply(&mut node_options)?;
    let own_address = node_options.map.members[&node].address.clone();
    let client_options = ClientOptions { credentials: node_options.credentials.clone(), ..Default::default() };
    let feeds = supervise_feeds(own_address.clone(), client_options.clone());
    let retention = enforce_retention(own_address.clone(), client_options);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new()
        .name("retention".to_owned())
        .spawn(move || runtime.block_on(async { tokio::join!(retention, feeds) }))?;
    let metric_sources = MetricSources { data_directory: directory.clone(), describe_metric };
    node_options.http_router =
        Some(meshvm_http::create_router(own_address, node_options.credentials.clone(), metric_sources));
    let credentials = node_options.credentials.clone();
    hangup_listener.spawn_handler(move || reload_credentials(credentials.as_ref()))?;
    settings.store(directory)?;
    run_node(node_options, stop_signals)?;
    Ok(ExitCode::SUCCESS)
}

impl StartArguments {
    fn find_node(&self, map: &ClusterMap) -> Result<Option<NodeId>> {
        if let Some(address) = &self.advertise {
            return map
                .find_node(address)
                .map(Some)
                .with_context(|| format!("--advertise {address} is not among the members"));
        }
        let Some(node) = self.node_id.map(NodeId) else { return Ok(None) };
        ensure!(map.members.contains_key(&node), "--node-id is {node}, but must be 1 to {}", map.members.len());
        Ok(Some(node))
    }
}

//! `meshvm node`.

mod host;
mod membership;
mod settings;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use meshvm_node::{NodeOptions, run_node};
use meshvm_protocol::{ClusterMap, NodeId};

use self::membership::MembershipArguments;
use self::settings::Settings;
use crate::options::GlobalOptions;

const EXAMPLES: &str = "\
Examples:
  meshvm node start --data-dir /srv/meshvm --peers a:7400,b:7400,c:7400 --advertise a:7400 --credentials ./credentials
  meshvm node start --data-dir /srv/meshvm    # restarts that node with the same settings
  meshvm node start --data-dir /srv/meshvm --members-file members.txt --host a --credentials ./credentials

Every node of a cluster needs the same members in the same order, the same --shards and the same --cluster-name.
For a cluster on this machine alone, see `meshvm cluster up`.";

/// Runs nodes in the foreground
#[derive(Args)]
pub(crate) struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Runs one node, or all nodes of this host, until SIGTERM or SIGINT
    #[command(after_help = EXAMPLES)]
    Start(StartArguments),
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
    #[command(flatten)]
    membership: MembershipArguments,
    #[command(flatten)]
    settings: Settings,
}

pub(crate) fn execute(arguments: Arguments, options: &GlobalOptions) -> Result<ExitCode> {
    let Command::Start(mut arguments) = arguments.command;
    let given_map = arguments.membership.build_map()?;
    if let (Some(host), Some(map)) = (&arguments.host, &given_map) {
        let Some(node_id) = arguments.node_id else { return host::run_nodes(host, map, &arguments.data_directory) };
        arguments.data_directory = host::locate_data_directory(&arguments.data_directory, NodeId(node_id));
    }
    let directory = &arguments.data_directory;
    // With the members given, the node itself reports or repairs damaged metadata.
    let stored_identity = match meshvm_storage::read_metadata(directory) {
        Err(error) if given_map.is_none() => Err(error).context("pass the members and this node's id to rebuild it")?,
        metadata => metadata.ok().flatten().map(|metadata| (metadata.node, metadata.map)),
    };
    let is_restart = given_map.is_none();
    let map = given_map
        .or_else(|| Some(stored_identity.clone()?.1))
        .with_context(|| format!("{} holds no node, so --peers or --members-file is required", directory.display()))?;
    let node = (arguments.find_node(&map)?.or(stored_identity.as_ref().map(|(node, _)| *node)))
        .context("--node-id, --advertise or --host is required, to say which member this node is")?;
    if let Some((stored_node, stored_map)) = &stored_identity {
        ensure!(
            (*stored_node, stored_map.cluster_id) == (node, map.cluster_id),
            "{} belongs to node {stored_node} of cluster {}, but the arguments describe node {node} of cluster {}; \
             the members, --shards and --cluster-name cannot change",
            directory.display(),
            stored_map.cluster_id,
            map.cluster_id,
        );
    }
    ensure!(!meshvm_storage::is_locked(directory), "{} is in use by a running node", directory.display());

    let mut node_options = NodeOptions::new(directory.clone(), node, map);
    node_options.blocked_peers_file = arguments.blocked_peers_file;
    let credentials_directory = options.credentials.as_ref().map(std::path::absolute).transpose()?;
    let settings = Settings { credentials_directory, ..arguments.settings };
    let settings = if is_restart { settings.merge_with_stored(directory)? } else { settings };
    settings.apply(&mut node_options)?;
    let own_address = node_options.map.members[&node].address.clone();
    node_options.http_router = Some(meshvm_http::create_router(own_address, node_options.credentials.clone()));
    settings.store(directory)?;
    run_node(node_options)?;
    Ok(ExitCode::SUCCESS)
}

impl StartArguments {
    fn find_node(&self, map: &ClusterMap) -> Result<Option<NodeId>> {
        if let Some(address) = &self.advertise {
            let member = map.members.iter().find(|(_, member)| member.address == *address);
            return Ok(Some(*member.with_context(|| format!("--advertise {address} is not among the members"))?.0));
        }
        let Some(node) = self.node_id.map(NodeId) else { return Ok(None) };
        ensure!(map.members.contains_key(&node), "--node-id is {node}, but must be 1 to {}", map.members.len());
        Ok(Some(node))
    }
}

//! Joining a running cluster, and `meshvm node drain`, `resume` and `remove`.

use std::fmt;
use std::net::TcpListener;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use meshvm_client::{Client, RecoveryClient, query_node_status};
use meshvm_node::NodeOptions;
use meshvm_protocol::{
    ClusterMap, INSTALLED_CLUSTER_VERSION, MembershipChange, NodeId, NodeState, check_installed_version,
    fetch_confirmed_map,
};
use serde::Serialize;

use super::membership::parse_entry;
use super::settings::Settings;
use crate::commands::block_on;
use crate::options::GlobalOptions;
use crate::text::format_count;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// After this, a node that replaces a member starts with the latest map of the other nodes.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
#[command(next_help_heading = "Joining a running cluster")]
pub(super) struct JoinArguments {
    /// Any nodes of the cluster. If --advertise names a member, this node replaces it
    #[arg(long = "join", value_delimiter = ',', value_name = "HOST:PORT[,...]")]
    #[arg(requires = "advertise", conflicts_with = "members")]
    pub(super) seed_addresses: Vec<String>,
}

impl JoinArguments {
    /// Returns a map in which `address` is a member. First checks what would keep the node from starting.
    pub(super) fn join_cluster(
        &self,
        address: &str,
        settings: &Settings,
        options: &GlobalOptions,
    ) -> Result<ClusterMap> {
        let members =
            parse_entry(address).with_context(|| format!("--advertise is {address:?}, expected HOST:PORT"))?;
        let Ok([mut member]) = <[_; 1]>::try_from(members) else { bail!("--advertise must be one HOST:PORT") };
        member.failure_domain = settings.failure_domain.clone().unwrap_or(member.failure_domain);
        block_on(async {
            let client = Client::connect(&self.seed_addresses, options.load_client_options()?).await?;
            check_installed_version(client.map().get_cluster_version(), INSTALLED_CLUSTER_VERSION)?;
            let mut node_options = NodeOptions::new(Default::default(), NodeId::default(), client.map().clone());
            settings.apply(&mut node_options)?;
            if let Ok(status) = query_node_status(address, client.options()).await {
                bail!("node {} is running at {address}", status.node);
            }
            let listen_address = node_options.resolve_listen_address(address)?;
            TcpListener::bind(listen_address).with_context(|| format!("cannot listen on {listen_address}"))?;
            let join = client.change_membership(MembershipChange::Join(member));
            tokio::select! {
                biased;
                map = join => Ok(map?),
                map = wait_for_own_entry(&client, address) => Ok(map),
            }
        })
    }
}

/// Returns a map in which `address` is a member already, because the metadata shard may be waiting for this very node.
async fn wait_for_own_entry(client: &Client, address: &str) -> ClusterMap {
    let transport = RecoveryClient { client: client.clone(), deadline: tokio::time::Instant::now() };
    loop {
        tokio::time::sleep(REPLACEMENT_TIMEOUT).await;
        let map = fetch_confirmed_map(&transport, client.map().clone(), address).await;
        if let Some(map) = map.filter(|map| map.find_node(address).is_some()) {
            return map;
        }
    }
}

#[derive(Args)]
pub(super) struct ChangeArguments {
    /// The node's id or address, as `meshvm cluster status` shows them
    node: String,
    /// Return as soon as the cluster has accepted the request
    #[arg(long)]
    no_wait: bool,
}

#[derive(Serialize)]
struct Report {
    node: NodeId,
    /// `None` once the node is removed.
    state: Option<NodeState>,
    replica_count: usize,
}

impl Report {
    fn is_final(&self) -> bool {
        match self.state {
            None | Some(NodeState::Active) => true,
            Some(NodeState::Draining) => self.replica_count == 0,
            Some(NodeState::Removing) => false,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { node, state, replica_count } = self;
        match state {
            None => write!(formatter, "node {node} is removed; stop it and delete its data directory"),
            Some(NodeState::Active) => write!(formatter, "node {node} is active"),
            Some(_) if self.is_final() => write!(formatter, "node {node} is drained"),
            Some(_) if *replica_count == 0 => write!(formatter, "node {node} waits for the moves of other nodes"),
            Some(_) => write!(formatter, "node {node} has {} left to move", format_count(replica_count, "replica")),
        }
    }
}

pub(super) fn parse_node(text: &str, map: &ClusterMap) -> Result<NodeId> {
    let node = text.parse().ok().map(NodeId).or_else(|| map.find_node(text));
    node.with_context(|| format!("{text:?} is neither a node id nor a member's address"))
}

pub(super) fn change_state(arguments: ChangeArguments, state: NodeState, options: &GlobalOptions) -> Result<ExitCode> {
    block_on(async {
        let client = options.connect().await?;
        let node = parse_node(&arguments.node, client.map())?;
        let mut map = client.change_membership(MembershipChange::SetState(node, state)).await?;
        let mut last_progress = String::new();
        loop {
            let current_state = map.members.contains_key(&node).then(|| map.get_node_state(node));
            ensure!(current_state.is_none_or(|current| current == state), "another command has changed node {node}");
            let report = Report { node, state: current_state, replica_count: map.iter_shards_of(node).count() };
            if arguments.no_wait || report.is_final() {
                return options.print_report(&report).map(|()| ExitCode::SUCCESS);
            }
            if last_progress != report.to_string() {
                last_progress = report.to_string();
                eprintln!("{last_progress}");
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            map = client.fetch_map().await?;
        }
    })
}

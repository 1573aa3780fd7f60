//! A cluster of node processes on this machine.
//!
//! Its directory holds `cluster.json`, `members.txt` and, for each node N, `node-N/`, `node-N.log` and `node-N.pid`.

mod manifest;
mod node;

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use meshvm_protocol::{ClusterMap, FIRST_CLUSTER_VERSION, INSTALLED_CLUSTER_VERSION, NodeId};
use meshvm_transport::Credentials;
use rustix::process::Signal;

use self::manifest::{ClusterManifest, MEMBERS_FILE, choose_private_host};
pub use self::manifest::{ClusterOptions, bind_probe, choose_node_count, find_private_addresses};
pub use self::node::LocalNode;
use crate::scope::lock;
use crate::{ClusterHealth, Initializer, InitializerProgress, Monitor, TemporaryScope, wait_until};

/// How long a start may take, replay of the logs included.
pub const STARTUP_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a node may take to exit after SIGTERM before it is killed, which loses nothing.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

pub struct LocalCluster {
    executable: PathBuf,
    /// For the nodes that run another release.
    node_executables: Mutex<BTreeMap<NodeId, PathBuf>>,
    directory: PathBuf,
    manifest: ClusterManifest,
    map: ClusterMap,
    nodes: Vec<LocalNode>,
    monitor: Monitor,
    scope: Option<TemporaryScope>,
}

impl LocalCluster {
    /// Starts a cluster that ends with `scope` and all its clones, and waits until it is healthy.
    pub fn start_temporary(executable: &Path, scope: &TemporaryScope, options: ClusterOptions) -> Result<Self> {
        let directory = tempfile::Builder::new().prefix("cluster-").tempdir_in(scope.directory())?.keep();
        ClusterManifest::generate(options, choose_private_host())?.store(&directory)?;
        let cluster = Self { scope: Some(scope.clone()), ..Self::open(executable, &directory)? };
        cluster.start(STARTUP_TIMEOUT)?;
        Ok(cluster)
    }

    /// Assigns ports to a new cluster in `directory`, and starts nothing. Its nodes outlive this process.
    pub fn create(executable: &Path, directory: &Path, options: ClusterOptions) -> Result<Self> {
        ClusterManifest::generate(options, Ipv4Addr::LOCALHOST)?.store(directory)?;
        Self::open(executable, directory)
    }

    /// Whether `directory` holds a cluster.
    pub fn exists(directory: &Path) -> bool {
        ClusterManifest::exists(directory)
    }

    /// Opens the cluster in `directory`, whose nodes may or may not be running.
    pub fn open(executable: &Path, directory: &Path) -> Result<Self> {
        let manifest = ClusterManifest::load(directory)?;
        let directory = fs_err::canonicalize(directory)?;
        let log_directory = manifest.options.log_directory.as_ref().unwrap_or(&directory);
        let nodes = (1..).zip(&manifest.addresses);
        let nodes =
            nodes.map(|(id, address)| LocalNode::new(&directory, log_directory, NodeId(id), address.clone())).collect();
        let credentials = manifest.options.credentials.as_deref().map(Credentials::load_for_client).transpose()?;
        let monitor = Monitor::new(manifest.addresses.clone(), credentials)?;
        Ok(Self {
            executable: executable.to_owned(),
            node_executables: Mutex::default(),
            directory,
            map: manifest.build_map()?,
            manifest,
            nodes,
            monitor,
            scope: None,
        })
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn options(&self) -> &ClusterOptions {
        &self.manifest.options
    }

    /// Changes the arguments of the nodes that start from now on, also in later processes.
    pub fn set_node_arguments(&mut self, node_arguments: Vec<String>) -> Result<()> {
        self.manifest.options.node_arguments = node_arguments;
        self.manifest.store(&self.directory)
    }

    /// Makes this process start node `id` with `executable` from now on.
    pub fn set_node_executable(&self, id: NodeId, executable: &Path) {
        lock(&self.node_executables).insert(id, executable.to_owned());
    }

    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    /// # Panics
    /// If the cluster has no node `id`.
    pub fn get_node(&self, id: NodeId) -> &LocalNode {
        &self.nodes[id.0 as usize - 1]
    }

    /// The members and the placement of shards when the cluster was created. The cluster id is not set.
    pub fn map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn get_health(&self) -> ClusterHealth {
        self.monitor.assess_health(&self.map)
    }

    pub fn monitor(&self) -> &Monitor {
        &self.monitor
    }

    /// Returns the value for `--address`: the first few nodes, through which a client finds the others.
    pub fn format_address_option(&self) -> String {
        self.manifest.addresses[..meshvm_protocol::REPLICA_COUNT].join(",")
    }

    /// Returns a `meshvm` command whose environment names this cluster.
    pub fn build_client_command(&self) -> Command {
        let mut command = self.build_command(&self.executable);
        command.env("MESHVM_ADDRESS", self.format_address_option());
        command
    }

    /// Starts the node without waiting for it to serve. Returns `false` if it is running already.
    pub fn start_node(&self, id: NodeId) -> Result<bool> {
        let (node, options) = (self.get_node(id), self.options());
        let mut command = self.build_command(lock(&self.node_executables).get(&id).unwrap_or(&self.executable));
        command.args(["node", "start", "--data-dir"]).arg(&node.data_directory);
        command.args(["--node-id", &id.to_string(), "--cluster-name", &self.manifest.cluster_name]);
        command.arg("--members-file").arg(self.directory.join(MEMBERS_FILE));
        command.args(options.shard_count.map(|shard_count| format!("--shards={shard_count}")));
        command.args(options.node_arguments.iter().map(|argument| argument.replace("{id}", &id.to_string())));
        node.spawn_process(command, self.scope.as_ref())
    }

    /// Starts the nodes that are not running and waits until the cluster is healthy. Returns the started nodes.
    pub fn start(&self, timeout: Duration) -> Result<BTreeSet<NodeId>> {
        let mut started_nodes = BTreeSet::new();
        // A node that was killed a moment ago still counts as running, so every poll looks for nodes to start.
        self.poll_health(timeout, |node| {
            ensure!(started_nodes.insert(node.id), describe_exit(node));
            self.start_node(node.id).map(drop)
        })?;
        Ok(started_nodes)
    }

    /// Waits until every node answers, every shard has a serving leader and every replica has caught up.
    pub fn wait_until_healthy(&self, timeout: Duration) -> Result<()> {
        self.poll_health(timeout, |node| bail!(describe_exit(node)))
    }

    /// Fails, with the end of its log, if any node is not running.
    pub fn check_processes(&self) -> Result<()> {
        self.visit_stopped_nodes(|node| bail!(describe_exit(node)))
    }

    /// Sends SIGKILL to all nodes at once, and waits for their exit.
    pub fn kill(&self) -> Result<()> {
        self.nodes.iter().try_for_each(LocalNode::send_kill)?;
        self.nodes.iter().try_for_each(LocalNode::kill)
    }

    /// Stops all nodes, paused ones included, and keeps their data. Returns how many were running.
    pub fn stop(&self) -> Result<usize> {
        let mut running_count = 0;
        for node in &self.nodes {
            running_count += usize::from(node.send_signal(Signal::TERM)?);
            node.send_signal(Signal::CONT)?;
        }
        let have_exited = || self.nodes.iter().try_fold(true, |all, node| Ok(all && node.get_pid()?.is_none()));
        // After the timeout, `kill` ends the rest.
        let _ = wait_until("the nodes have exited", SHUTDOWN_TIMEOUT, have_exited);
        self.kill()?;
        Ok(running_count)
    }

    fn poll_health(&self, timeout: Duration, mut handle_stopped: impl FnMut(&LocalNode) -> Result<()>) -> Result<()> {
        let (mut last_problem, mut initializer) = (None, Initializer::default());
        let mut tracker = crate::CatchUpTracker::default();
        let result = wait_until("the cluster is healthy", timeout, || {
            last_problem = None;
            self.visit_stopped_nodes(&mut handle_stopped)?;
            last_problem = self.initialize_once(&mut initializer)?.or_else(|| {
                Some(self.get_health())
                    .filter(|health| !tracker.observe_health(health))
                    .map(|health| health.to_string())
            });
            Ok(last_problem.is_none())
        });
        match (result, last_problem) {
            (Err(error), Some(problem)) => bail!("{error}\n{problem}"),
            (Err(error), None) => Err(error),
            (Ok(()), _) => Ok(()),
        }
    }

    /// Returns what the initialization of a new cluster waits for.
    fn initialize_once(&self, initializer: &mut Initializer) -> Result<Option<String>> {
        if self.manifest.needs_initialization.load(Ordering::Relaxed) {
            if let InitializerProgress::Waiting(reason) = initializer.advance(&self.monitor, &self.map)? {
                return Ok(Some(reason));
            }
            if INSTALLED_CLUSTER_VERSION != FIRST_CLUSTER_VERSION {
                let output = self.build_client_command().args(["cluster", "upgrade"]).output()?;
                if !output.status.success() {
                    return Ok(Some(String::from_utf8_lossy(&output.stderr).into_owned()));
                }
            }
            self.manifest.needs_initialization.store(false, Ordering::Relaxed);
            self.manifest.store(&self.directory)?;
        }
        Ok(None)
    }

    fn visit_stopped_nodes(&self, mut visit: impl FnMut(&LocalNode) -> Result<()>) -> Result<()> {
        for node in &self.nodes {
            if node.get_pid().with_context(|| format!("node {}", node.id))?.is_none() {
                visit(node)?;
            }
        }
        Ok(())
    }

    /// Returns a command that ignores any other cluster that the environment names.
    fn build_command(&self, executable: &Path) -> Command {
        let mut command = Command::new(executable);
        command.env_remove("MESHVM_ADDRESS").env_remove("MESHVM_CREDENTIALS").env_remove("MESHVM_TOKEN");
        command.envs(self.options().credentials.iter().map(|directory| ("MESHVM_CREDENTIALS", directory)));
        command
    }
}

fn describe_exit(node: &LocalNode) -> String {
    format!("node {} is not running; {} ends with:\n{}", node.id, node.log_path.display(), node.read_log_tail())
}

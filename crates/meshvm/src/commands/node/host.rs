//! `meshvm node start --host`: one child process for each member on a host.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Result, bail, ensure};
use meshvm_harness::{TemporaryScope, clean_up_on_signals};
use meshvm_protocol::{ClusterMap, NodeId};
use rustix::process::{Signal, kill_process_group};
use signal_hook::consts::{SIGINT, SIGTERM};

use super::hangup::HangupListener;

pub(super) fn locate_data_directory(host_directory: &Path, node: NodeId) -> PathBuf {
    host_directory.join(format!("node-{node}"))
}

/// Repeats this command line with `--node-id` for each member on `host` that is not running. The nodes end with this
/// process, and one that fails does not stop the others.
pub(super) fn run_nodes(
    host: &str,
    map: &ClusterMap,
    host_directory: &Path,
    hangup_listener: HangupListener,
) -> Result<ExitCode> {
    let is_on_host = |address: &str| address.rsplit_once(':').is_some_and(|(member_host, _)| member_host == host);
    let mut nodes: Vec<_> = map.members.iter().filter(|(_, member)| is_on_host(&member.address)).collect();
    ensure!(!nodes.is_empty(), "no member has the host {host:?}");
    nodes.retain(|(node, _)| !meshvm_storage::is_locked(&locate_data_directory(host_directory, **node)));
    ensure!(!nodes.is_empty(), "all nodes of the host {host:?} are running already");

    clean_up_on_signals(&[SIGINT, SIGTERM])?;
    let scope = TemporaryScope::new()?;
    let process_group = scope.get_process_group();
    hangup_listener.spawn_handler(move || _ = kill_process_group(process_group, Signal::HUP))?;
    let run_node = |node: NodeId| -> Result<()> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg(format!("--node-id={node}")).stdin(Stdio::null());
        bail!("{}", scope.spawn_process(&mut command)?.wait()?)
    };
    std::thread::scope(|threads| {
        for (&node, _) in nodes {
            threads.spawn(move || run_node(node).map_err(|cause| tracing::warn!("node {node} has ended: {cause:#}")));
        }
    });
    bail!("all nodes of the host {host:?} have ended")
}

//! `meshvm node start --host`: one child process for each member on a host.

use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use meshvm_admin::TemporaryScope;
use meshvm_protocol::{ClusterMap, NodeId};
use rustix::process::{Signal, kill_process_group};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

use super::hangup::HangupListener;
use crate::exit_code::SUPERSEDED;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const STOP_TIMEOUT: Duration = Duration::from_secs(20);

pub(super) fn locate_data_directory(host_directory: &Path, node: NodeId) -> PathBuf {
    host_directory.join(format!("node-{node}"))
}

/// Repeats this command line with `--node-id` for each member on `host` that is not running. The nodes end with this
/// process, and one that fails does not stop the others. After SIGTERM or SIGINT they hand over their leaderships.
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

    let mut stop_signals = Signals::new([SIGINT, SIGTERM])?;
    let scope = TemporaryScope::new()?;
    let process_group = scope.get_process_group();
    hangup_listener.spawn_handler(move || _ = kill_process_group(process_group, Signal::HUP))?;
    let mut children = Vec::new();
    for (&node, _) in nodes {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(std::env::args_os().skip(1)).arg(format!("--node-id={node}")).stdin(Stdio::null());
        children.push((node, scope.spawn_process(&mut command)?));
    }
    let (mut stop_deadline, mut exit_code) = (None, ExitCode::SUCCESS);
    let mut are_all_superseded = true;
    while !children.is_empty() {
        std::thread::sleep(POLL_INTERVAL);
        if stop_deadline.is_none() && stop_signals.pending().next().is_some() {
            stop_deadline = Some(Instant::now() + STOP_TIMEOUT);
            kill_process_group(process_group, Signal::TERM)?;
        }
        for index in (0..children.len()).rev() {
            let Some(status) = children[index].1.try_wait()? else { continue };
            let (node, _) = children.swap_remove(index);
            are_all_superseded &= status.code() == Some(SUPERSEDED.into());
            if stop_deadline.is_none() || !status.success() {
                tracing::warn!("node {node} has ended: {status}");
                exit_code = ExitCode::FAILURE;
            }
        }
        if let Some((node, _)) = children.first().filter(|_| stop_deadline.is_some_and(|time| Instant::now() >= time)) {
            bail!("node {node} has not stopped within {STOP_TIMEOUT:?}, so it is killed");
        }
    }
    if are_all_superseded {
        return Ok(SUPERSEDED.into());
    }
    ensure!(stop_deadline.is_some(), "all nodes of the host {host:?} have ended");
    Ok(exit_code)
}

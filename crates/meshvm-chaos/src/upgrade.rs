//! A rolling upgrade beside the faults: all nodes go forward, back and forward again, and then the version is activated.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshvm_admin::{LocalCluster, LocalNode, wait_until};
use meshvm_protocol::INSTALLED_CLUSTER_VERSION;

/// The part of the rounds that follows the activation.
const FINAL_ROUND_DIVISOR: usize = 4;
const REFUSAL: &str = "install the release of the other nodes";

pub(crate) struct RollingUpgrade<'a> {
    pub cluster: &'a LocalCluster,
    pub old_executable: &'a Path,
    pub new_executable: &'a Path,
    pub timeout: Duration,
    pub print_progress: fn(&str),
}

impl RollingUpgrade<'_> {
    /// Runs the share of the steps that follows the fault of one round.
    pub(crate) fn run_steps(&self, round_index: usize, round_count: usize) -> Result<()> {
        let (nodes, round_count) = (self.cluster.nodes(), round_count - round_count / FINAL_ROUND_DIVISOR);
        let passes = [self.new_executable, self.old_executable, self.new_executable];
        let step_count = passes.len() * nodes.len() + 1;
        for step in (0..step_count).filter(|step| step * round_count / step_count == round_index) {
            let node = &nodes[step % nodes.len()];
            match passes.get(step / nodes.len()) {
                Some(executable) => self.restart_node(node, executable)?,
                None => self.activate_version()?,
            }
            if step == 0 {
                ensure!(self.run_upgrade_command()?.is_err(), "`cluster upgrade` has succeeded with one upgraded node");
            }
        }
        Ok(())
    }

    fn restart_node(&self, node: &LocalNode, executable: &Path) -> Result<()> {
        (self.print_progress)(&format!("restarting node {} with {}", node.id, executable.display()));
        node.stop()?;
        self.cluster.set_node_executable(node.id, executable);
        self.cluster.start_node(node.id).map(drop)
    }

    /// The inner error is that of the command.
    fn run_upgrade_command(&self) -> Result<Result<(), String>> {
        let output = self.cluster.build_client_command().args(["cluster", "upgrade"]).output()?;
        Ok(output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into_owned()))
    }

    fn activate_version(&self) -> Result<()> {
        self.cluster.wait_until_healthy(self.timeout)?;
        (self.print_progress)("running `cluster upgrade`");
        self.run_upgrade_command()?.map_err(anyhow::Error::msg)?;
        let version = self.cluster.get_health().cluster_version;
        ensure!(version > INSTALLED_CLUSTER_VERSION, "the cluster version is still {version}");
        // The data directory refuses the old release, and without one the peers do.
        for (node, is_wiped) in self.cluster.nodes().iter().zip([false, true]) {
            if is_wiped {
                node.wipe()?;
            }
            self.restart_node(node, self.old_executable)?;
            wait_until("the old release has exited", self.timeout, || Ok(node.get_pid()?.is_none()))
                .with_context(|| format!("node {}", node.id))?;
            let log = node.read_log_tail();
            ensure!(log.contains(REFUSAL), "the old release has exited for another reason:\n{log}");
            self.restart_node(node, self.new_executable)?;
            self.cluster.wait_until_healthy(self.timeout)?;
        }
        Ok(())
    }
}

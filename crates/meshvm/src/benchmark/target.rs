//! What a measurement needs from its cluster, whether it has started that cluster or not.

use std::path::Path;
use std::process::Command;

use anyhow::Result;
use meshvm_admin::{LocalCluster, Monitor, TemporaryScope};
use meshvm_protocol::ClusterMap;

use super::client_process::run_client;
use crate::options::GlobalOptions;

pub(super) trait Target: Sync {
    fn monitor(&self) -> &Monitor;

    fn map(&self) -> &ClusterMap;

    fn get_client_options(&self) -> GlobalOptions;

    /// Returns a `meshvm` command whose environment names the cluster.
    fn build_client_command(&self) -> Result<Command>;

    /// Fails if a node that the benchmark has started is not running.
    fn check_processes(&self) -> Result<()>;

    /// Writes the current records of the benchmark's partitions to `path`.
    fn export_dataset(&self, path: &Path, scope: &TemporaryScope) -> Result<()>;
}

impl Target for LocalCluster {
    fn monitor(&self) -> &Monitor {
        self.monitor()
    }

    fn map(&self) -> &ClusterMap {
        self.map()
    }

    fn get_client_options(&self) -> GlobalOptions {
        GlobalOptions {
            address: self.nodes().iter().take(3).map(|node| node.address.clone()).collect(),
            credentials: self.options().credentials.clone(),
            ..Default::default()
        }
    }

    fn build_client_command(&self) -> Result<Command> {
        Ok(self.build_client_command())
    }

    fn check_processes(&self) -> Result<()> {
        self.check_processes()
    }

    fn export_dataset(&self, path: &Path, scope: &TemporaryScope) -> Result<()> {
        run_client(scope, self.build_client_command().args(["export", "--output"]).arg(path)).map(drop)
    }
}

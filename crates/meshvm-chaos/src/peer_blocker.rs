//! Network partitions between the nodes of a local cluster.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshvm_admin::LocalCluster;
use meshvm_protocol::NodeId;

/// A node must not read a file that is half written.
pub(crate) fn replace_file(path: &Path, content: String) -> Result<()> {
    fs_err::write(path.with_extension("new"), content)?;
    Ok(fs_err::rename(path.with_extension("new"), path)?)
}

/// For each node, a file with the peers to which it drops its messages. A node notices a change within 50 ms.
pub struct PeerBlocker {
    directory: PathBuf,
}

impl PeerBlocker {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned() }
    }

    /// Returns the entry of `ClusterOptions::node_arguments` that makes the nodes read these files.
    pub fn format_node_argument(&self) -> String {
        format!("--blocked-peers-file={}", self.get_path("{id}").display())
    }

    /// Makes the nodes drop the messages of exactly these (sender, receiver) pairs.
    pub fn block_peers(&self, cluster: &LocalCluster, links: &[(NodeId, NodeId)]) -> Result<()> {
        for node in cluster.nodes() {
            let receivers = links.iter().filter(|(sender, _)| *sender == node.id);
            let content: String = receivers.map(|(_, receiver)| format!("{receiver}\n")).collect();
            replace_file(&self.get_path(node.id), content)?;
        }
        Ok(())
    }

    fn get_path(&self, node: impl Display) -> PathBuf {
        self.directory.join(format!("blocked-peers-{node}"))
    }
}

//! Full disks for the nodes of a local cluster. The files only lower what a node measures, so they need no privileges.

use std::fmt::Display;
use std::path::{Path, PathBuf};

use anyhow::Result;
use meshvm_protocol::NodeId;

const FILE_PREFIX: &str = "free-bytes-";

/// For each node, a file with the most bytes that it finds free. A node notices a change within a heartbeat interval.
pub struct DiskFiller {
    directory: PathBuf,
}

impl DiskFiller {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.to_owned() }
    }

    /// Returns the entry of `ClusterOptions::node_arguments` that makes the nodes read these files.
    pub fn format_node_argument(&self) -> String {
        format!("--free-bytes-file={}", self.get_path("{id}").display())
    }

    /// `None` removes the limit.
    pub fn limit_free_bytes(&self, node: NodeId, free_bytes: Option<u64>) -> Result<()> {
        let content = free_bytes.map(|byte_count| byte_count.to_string()).unwrap_or_default();
        crate::peer_blocker::replace_file(&self.get_path(node), content)
    }

    /// Also counts the limits that have been removed.
    pub(crate) fn has_limited_any_node(&self) -> Result<bool> {
        let mut entries = fs_err::read_dir(&self.directory)?.flatten();
        Ok(entries.any(|entry| entry.file_name().to_string_lossy().starts_with(FILE_PREFIX)))
    }

    fn get_path(&self, node: impl Display) -> PathBuf {
        self.directory.join(format!("{FILE_PREFIX}{node}"))
    }
}

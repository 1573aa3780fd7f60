//! The resources of this machine, within the limits of its container.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

const TMPFS_MAGIC: u32 = 0x0102_1994;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Machine {
    pub core_count: usize,
    pub available_memory_bytes: u64,
    pub free_disk_bytes: u64,
    /// Whether the file system is a tmpfs, on which a sync does nothing.
    pub is_disk_in_memory: bool,
}

impl Machine {
    /// Measures the free space on the file system of `directory`.
    pub fn measure(directory: &Path) -> Result<Self> {
        let mut system = sysinfo::System::new();
        system.refresh_memory();
        let container_memory_bytes =
            system.cgroup_limits().map_or(u64::MAX, |limits| limits.total_memory.saturating_sub(limits.rss));
        let file_system =
            rustix::fs::statvfs(directory).with_context(|| format!("cannot use {}", directory.display()))?;
        Ok(Self {
            core_count: std::thread::available_parallelism()?.get(),
            available_memory_bytes: system.available_memory().min(container_memory_bytes),
            free_disk_bytes: file_system.f_bavail.saturating_mul(file_system.f_frsize),
            is_disk_in_memory: rustix::fs::statfs(directory).is_ok_and(|status| status.f_type as u32 == TMPFS_MAGIC),
        })
    }
}

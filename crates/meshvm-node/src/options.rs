//! How a node is started.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use meshvm_core::Config;
use meshvm_protocol::{ClusterMap, NodeId, extract_host};
use meshvm_transport::Credentials;

use crate::io_runtime::OffloadPolicy;

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub data_directory: PathBuf,
    pub node: NodeId,
    pub map: ClusterMap,
    /// By default, the node's own address in `map`. Any address but loopback requires `credentials`.
    pub listen_address: Option<String>,
    pub config: Config,
    /// From [`Credentials::load_for_node`]. With them, every connection uses TLS.
    pub credentials: Option<Credentials>,
    /// Served on the node's port. The router must check the token, `Host` and `Origin`, as that of `meshvm-http` does.
    pub http_router: Option<axum::Router>,
    /// Whether a thread takes over socket I/O while the core's thread is busy. By default, that depends on this node's
    /// share of the host's cores.
    pub has_io_thread: Option<bool>,
    /// Off by default, so that without credentials, processes of the same user connect through a Unix socket, at half
    /// the CPU time per message (journal/decisions/transport.md). Turn it on to apply firewall rules or delays to local
    /// traffic. Nodes then share no launch inputs in memory either.
    pub is_tcp_only: bool,
    /// Off by default, so that a disk on another host counts as a copy, which keeps two clones from forming a quorum
    /// (journal/bugs/B025-replaced-machine-returns.md). Turn it on if volumes move between hosts and are never cloned:
    /// nodes that move together then need no operator.
    pub has_exclusive_volumes: bool,
    /// Makes the allocator return its free pages to the system. Set it only if the node has the process to itself:
    /// the node then also holds the process's anonymous memory within its budget.
    pub release_free_memory: Option<fn()>,
    /// Off by default; fault tests turn it on to cut links without privileges (journal/decisions/transport.md).
    /// Messages to the node ids in this file, separated by white space, are dropped. The file is read every 50 ms.
    #[doc(hidden)]
    pub blocked_peers_file: Option<PathBuf>,
    /// Off by default; fault tests turn it on to fill a disk without privileges (journal/decisions/full-disks.md). While this
    /// file has a number, the node measures at most so many free bytes.
    #[doc(hidden)]
    pub free_bytes_file: Option<PathBuf>,
}

impl NodeOptions {
    pub fn new(data_directory: PathBuf, node: NodeId, map: ClusterMap) -> Self {
        Self {
            data_directory,
            node,
            map,
            listen_address: None,
            // About 50 times what a slice takes, and well below the election timeout.
            config: Config { slice_timeout: Some(Duration::from_millis(100)), ..Config::default() },
            credentials: None,
            http_router: None,
            has_io_thread: None,
            is_tcp_only: false,
            has_exclusive_volumes: false,
            release_free_memory: None,
            blocked_peers_file: None,
            free_bytes_file: None,
        }
    }

    /// The members on this node's host, itself included.
    pub(crate) fn count_local_nodes(&self) -> usize {
        let own_address = &self.map.members[&self.node].address;
        self.map.members.values().filter(|member| is_same_host(own_address, &member.address)).count()
    }

    /// Whether stops read launch inputs from the memory of their homes. Between hosts, few homes would be local. With relays,
    /// a node would need descriptors for too many peers.
    pub(crate) fn shares_inputs(&self) -> bool {
        let node_count = self.map.members.len();
        !self.is_tcp_only && self.count_local_nodes() == node_count && node_count <= self.config.relay_threshold
    }

    /// Rounds down.
    pub(crate) fn count_cores_per_node(&self) -> usize {
        count_cores() / self.count_local_nodes()
    }

    /// Returns this node's share of the host's cores, as far as the memory budget allows, and at least the configured count.
    pub(crate) fn choose_worker_count(&self) -> usize {
        /// A heap at the VM's limit, with its garbage and the collector's buffers.
        const WORKER_BYTES_MAX: usize = 256 << 20;
        self.count_cores_per_node()
            .min(self.config.memory_budget_bytes / WORKER_BYTES_MAX)
            .max(self.config.worker_count)
    }

    pub(crate) fn choose_offload_policy(&self) -> OffloadPolicy {
        let core_count = count_cores();
        if !self.has_io_thread.unwrap_or(core_count > 1) {
            OffloadPolicy::Never
        } else if self.has_io_thread.is_some() || self.count_cores_per_node() >= 2 {
            OffloadPolicy::WhileBusy
        } else {
            OffloadPolicy::WhileBusyWithHotShard
        }
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub(crate) fn is_same_host(own_address: &str, address: &str) -> bool {
    let host = extract_host(address);
    host == extract_host(own_address) || is_loopback_host(host)
}

fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost") || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

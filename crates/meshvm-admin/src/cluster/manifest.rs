//! What a local cluster keeps outside its nodes' directories, so that it can restart a node that lost its data.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use meshvm_protocol::{ClusterId, ClusterMap, Member, REPLICA_COUNT};
use serde::{Deserialize, Serialize};
use tokio::net::TcpSocket;

use crate::{Machine, replace_file};

const MANIFEST_FILE: &str = "cluster.json";
pub(super) const MEMBERS_FILE: &str = "members.txt";
/// Below the ephemeral ports, so that no outgoing connection takes the port of a node that is down.
const PORT_RANGE: Range<u16> = 10_000..32_000;
/// A node's default memory budget, and as much again for the page cache.
const MEMORY_BYTES_PER_NODE: u64 = 1 << 30;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterOptions {
    pub node_count: usize,
    pub shard_count: Option<u32>,
    /// The nodes are in this many failure domains, in turn. With 0, all are in that of their host.
    #[serde(default)]
    pub zone_count: usize,
    /// A credentials directory, to turn TLS on.
    pub credentials: Option<PathBuf>,
    /// Where the nodes' logs go instead of the cluster's directory.
    pub log_directory: Option<PathBuf>,
    /// Further arguments of `meshvm node start`, in which `{id}` stands for the node id.
    pub node_arguments: Vec<String>,
}

impl ClusterOptions {
    pub fn new(node_count: usize) -> Self {
        Self {
            node_count,
            shard_count: None,
            zone_count: 0,
            credentials: None,
            log_directory: None,
            node_arguments: Vec::new(),
        }
    }
}

/// Returns one node per core, as far as memory allows, and at least 3.
pub fn choose_node_count(machine: &Machine) -> usize {
    machine.core_count.min((machine.available_memory_bytes / MEMORY_BYTES_PER_NODE) as usize).max(REPLICA_COUNT)
}

#[derive(Serialize, Deserialize)]
pub(super) struct ClusterManifest {
    /// Random, so that two clusters that happen to use the same ports refuse each other.
    pub(super) cluster_name: String,
    pub(super) addresses: Vec<String>,
    pub(super) options: ClusterOptions,
    /// Until the first start has succeeded. After that, empty node directories mean lost data.
    pub(super) needs_initialization: AtomicBool,
}

impl ClusterManifest {
    pub(super) fn generate(mut options: ClusterOptions, host: Ipv4Addr) -> Result<Self> {
        options.credentials = options.credentials.map(fs_err::canonicalize).transpose()?;
        options.log_directory.iter().try_for_each(fs_err::create_dir_all)?;
        let addresses = find_free_addresses(host, options.node_count)?;
        let cluster_name = format!("local-{:016x}", rand::random::<u64>());
        let manifest = Self { cluster_name, addresses, options, needs_initialization: true.into() };
        manifest.build_map()?;
        Ok(manifest)
    }

    pub(super) fn exists(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE).exists()
    }

    pub(super) fn load(directory: &Path) -> Result<Self> {
        ensure!(
            Self::exists(directory),
            "{} holds no cluster ({MANIFEST_FILE} is missing); `meshvm cluster up` creates one",
            directory.display()
        );
        let path = directory.join(MANIFEST_FILE);
        let manifest = serde_json::from_slice(&fs_err::read(&path)?).map_err(anyhow::Error::from);
        manifest
            .and_then(|manifest: Self| manifest.build_map().map(|_| manifest))
            .with_context(|| format!("{} is invalid", path.display()))
    }

    pub(super) fn store(&self, directory: &Path) -> Result<()> {
        let lines =
            self.list_members().into_iter().map(|member| format!("{} {}", member.address, member.failure_domain));
        replace_file(
            directory,
            MEMBERS_FILE,
            &Vec::from_iter(lines.map(|line| line.trim_end().to_owned())).join("\n"),
        )?;
        replace_file(directory, MANIFEST_FILE, &serde_json::to_string_pretty(self)?)
    }

    fn list_members(&self) -> Vec<Member> {
        let create_member = |(index, address): (usize, &String)| Member {
            address: address.clone(),
            failure_domain: index
                .checked_rem(self.options.zone_count)
                .map_or(String::new(), |zone| format!("zone-{zone}")),
        };
        self.addresses.iter().enumerate().map(create_member).collect()
    }

    /// Returns the nodes' map, except for its cluster id.
    pub(super) fn build_map(&self) -> Result<ClusterMap> {
        Ok(ClusterMap::new(ClusterId::default(), self.list_members(), self.options.shard_count)?)
    }
}

/// Returns a random loopback address, so that no other cluster takes the port of a node that is down. Where only
/// 127.0.0.1 exists, as on macOS, returns that.
pub(super) fn choose_private_host() -> Ipv4Addr {
    let host = Ipv4Addr::new(127, rand::random_range(1..=254), rand::random(), rand::random_range(1..=254));
    if bind_probe(host, 0).is_ok() { host } else { Ipv4Addr::LOCALHOST }
}

/// Returns `address_count` free addresses on a random loopback host, for nodes that a test starts itself.
pub fn find_private_addresses(address_count: usize) -> Result<Vec<String>> {
    find_free_addresses(choose_private_host(), address_count)
}

/// Fails if a socket listens on the address. The probe itself never listens: a process that another thread spawns
/// holds a copy of it until `exec`, and a listening copy would make the node's own `bind` fail.
pub fn bind_probe(host: Ipv4Addr, port: u16) -> std::io::Result<TcpSocket> {
    let socket = TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.bind((host, port).into())?;
    Ok(socket)
}

/// Takes consecutive ports where possible, which makes an overlap with a stopped cluster least likely.
fn find_free_addresses(host: Ipv4Addr, address_count: usize) -> Result<Vec<String>> {
    let mut ports: Vec<_> = PORT_RANGE.collect();
    ensure!(address_count <= ports.len(), "{address_count} nodes need more than the ports {PORT_RANGE:?}");
    ports.rotate_left(rand::random_range(0..PORT_RANGE.len()));
    let free_addresses =
        ports.into_iter().filter_map(|port| Some(bind_probe(host, port).ok()?.local_addr().ok()?.to_string()));
    let addresses: Vec<_> = free_addresses.take(address_count).collect();
    ensure!(addresses.len() == address_count, "only {} of {address_count} loopback ports are free", addresses.len());
    Ok(addresses)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn probe_detects_a_listener_and_does_not_block_one() {
        let host = choose_private_host();
        let probe = bind_probe(host, 0).unwrap();
        let address = probe.local_addr().unwrap();
        let _listener = std::net::TcpListener::bind(address).unwrap();
        assert_eq!(bind_probe(host, address.port()).unwrap_err().kind(), std::io::ErrorKind::AddrInUse);
    }
}

//! Two locks by whose ids a peer can tell that an earlier process of a node has ended (journal/decisions/pins.md).
//!
//! Each id names an object of which only one process can hold the lock, so equal ids prove that two processes have not run at
//! the same time. The exception is a block-level clone of the directory on another host with the same [`HostId`].

use std::fs::{self, File};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use twox_hash::XxHash3_64;

use crate::{HostId, NodeMetadata};

/// Must be dropped after the node, and before its data directory.
pub struct HostLockGuard {
    /// Of an abstract socket name in one network namespace of one running kernel.
    pub machine_id: u64,
    /// Of the directory's lock file on one host.
    pub directory_id: u64,
    _socket: UnixDatagram,
}

impl HostLockGuard {
    /// Fails if another process of the node runs in this network namespace. `host` is `None` for an exclusive volume.
    pub(crate) fn acquire(lock_file: &File, metadata: &NodeMetadata, host: Option<&HostId>) -> io::Result<Self> {
        let name = format!("meshvm-lock-{}-{}", metadata.map.cluster_id, metadata.node);
        let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name)?)?;
        let kernel_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let namespace = fs::read_link("/proc/self/ns/net")?;
        let file = lock_file.metadata()?;
        // The number of a device may change at a reboot.
        let file_id = (file.ino(), file.created().map_err(|_| file.dev()));
        let host_id =
            host.map(HostId::list_identifiers).map(|ids| if ids.is_empty() { Err(&kernel_id) } else { Ok(ids) });
        Ok(Self {
            machine_id: XxHash3_64::oneshot(&serde_json::to_vec(&(&kernel_id, namespace))?),
            directory_id: XxHash3_64::oneshot(&serde_json::to_vec(&(file_id, host_id))?),
            _socket: socket,
        })
    }
}

#[cfg(test)]
mod tests {
    use meshvm_protocol::{ClusterId, ClusterMap, Member, NodeId};

    use super::*;

    #[test]
    fn ids_are_equal_only_for_the_same_lock() {
        let members = (1..=3).map(|id| Member { address: format!("node{id}"), failure_domain: id.to_string() });
        let map = ClusterMap::new(ClusterId(rand::random()), members.collect(), Some(1)).unwrap();
        let metadata = NodeMetadata { format_version: 0, node: NodeId(1), map };
        let [file, other_file] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let host: HostId = serde_json::from_str(r#"{"/etc/machine-id": 1}"#).unwrap();
        let other_host: HostId = serde_json::from_str(r#"{"/etc/machine-id": 2}"#).unwrap();
        let guard = HostLockGuard::acquire(&file, &metadata, Some(&host)).unwrap();
        let error = HostLockGuard::acquire(&other_file, &metadata, Some(&host)).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::AddrInUse);

        let HostLockGuard { machine_id, directory_id, .. } = guard;
        drop(guard);
        for (file, host, is_same_directory) in [
            (&file, Some(&host), true),
            (&other_file, Some(&host), false),
            (&file, Some(&other_host), false),
            (&file, Some(&HostId::default()), false),
            (&file, None, false),
        ] {
            let guard = HostLockGuard::acquire(file, &metadata, host).unwrap();
            assert_eq!((guard.machine_id, guard.directory_id == directory_id), (machine_id, is_same_directory));
        }
    }
}

//! The core's [`SharedFiles`]: each node has one file in memory, whose descriptor the other nodes of its host request.
//!
//! The file has no name, so the system frees it once its node has ended and the readers' descriptors have expired.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::time::Duration;

use meshvm_core::{SharedFile, SharedFiles, Timestamp};
use meshvm_protocol::{ClusterId, NodeId};
use meshvm_transport::{DescriptorRequest, serve_descriptor};
use rustc_hash::FxHashMap;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::process::{Resource, getrlimit};

/// The descriptor of a peer in use is requested again after this, because the peer may have restarted.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// That of any other peer is closed after this.
const EXPIRY_TIMEOUT: Duration = Duration::from_secs(10);
/// Far above the size of a huge page.
const FILE_BYTES: u64 = 1 << 62;
const PAGE_BYTES_MAX: usize = 64 << 10;
const STAT_BLOCK_BYTES: usize = 512;

#[derive(Debug)]
struct MemoryFile(Arc<File>);

impl SharedFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        self.0.read_exact_at(buffer, offset).is_ok()
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool {
        self.0.write_all_at(bytes, offset).is_ok()
    }

    fn discard_range(&self, Range { start, end }: Range<u64>) {
        if let Err(error) =
            fallocate(&self.0, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, start, end - start)
        {
            tracing::warn!("cannot free the shared memory at offset {start}: {error}");
        }
    }
}

impl MemoryFile {
    fn create() -> io::Result<Self> {
        // The system kills a process that writes beyond that limit.
        if let Some(limit) = getrlimit(Resource::Fsize).current {
            return Err(io::Error::other(format!("files are limited to {limit} bytes")));
        }
        let file = Self(Arc::new(memfd_create("meshvm-inputs", MemfdFlags::CLOEXEC)?.into()));
        file.0.set_len(FILE_BYTES)?;
        file.0.write_all_at(&[0], 0)?;
        let page_bytes = file.measure_bytes();
        file.discard_range(0..FILE_BYTES);
        if page_bytes > PAGE_BYTES_MAX || file.measure_bytes() > 0 {
            return Err(io::Error::other(format!("shared memory has pages of {page_bytes} bytes, or cannot be freed")));
        }
        Ok(file)
    }

    fn measure_bytes(&self) -> usize {
        self.0.metadata().map_or(0, |metadata| metadata.blocks() as usize * STAT_BLOCK_BYTES)
    }
}

#[derive(Default)]
struct PeerFile {
    file: Option<Arc<dyn SharedFile>>,
    request: Option<DescriptorRequest>,
    refresh_time: Timestamp,
}

pub(crate) struct HostFiles {
    cluster_id: ClusterId,
    node: NodeId,
    own_file: Arc<MemoryFile>,
    peers: RefCell<FxHashMap<NodeId, PeerFile>>,
}

fn format_socket_name(cluster_id: ClusterId, node: NodeId) -> String {
    format!("meshvm/{cluster_id}/{node}/inputs")
}

impl HostFiles {
    /// Creates the file of `node`, and serves it for as long as the current runtime exists.
    pub(crate) fn create(cluster_id: ClusterId, node: NodeId) -> io::Result<Self> {
        let own_file = Arc::new(MemoryFile::create()?);
        tokio::spawn(serve_descriptor(&format_socket_name(cluster_id, node), own_file.0.clone())?);
        Ok(Self { cluster_id, node, own_file, peers: RefCell::default() })
    }

    /// The memory of this node's file, which the system does not count as the process's.
    pub(crate) fn measure_bytes(&self) -> usize {
        self.own_file.measure_bytes()
    }

    pub(crate) fn close_unused_files(&self, now: Timestamp) {
        self.peers.borrow_mut().retain(|_, peer| now - peer.refresh_time < EXPIRY_TIMEOUT);
    }
}

impl SharedFiles for HostFiles {
    fn open_file(&self, node: NodeId, now: Timestamp) -> Option<Arc<dyn SharedFile>> {
        if node == self.node {
            return Some(self.own_file.clone());
        }
        let mut peers = self.peers.borrow_mut();
        let peer = peers.entry(node).or_default();
        match peer.request.as_ref().map(DescriptorRequest::receive) {
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {}
            Some(result) => {
                peer.file = result.ok().map(|descriptor| Arc::new(MemoryFile(Arc::new(descriptor.into()))) as _);
                peer.request = None;
            }
            None if now >= peer.refresh_time => {
                peer.request = DescriptorRequest::send(&format_socket_name(self.cluster_id, node)).ok();
                peer.refresh_time = now + REFRESH_INTERVAL;
                peer.file.take_if(|_| peer.request.is_none());
            }
            None => {}
        }
        peer.file.clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER: NodeId = NodeId(1);
    const OFFSET: u64 = 1 << 50;

    /// Returns the byte at `OFFSET` of the writer's file, once the reader's request of `now` is answered.
    fn read_byte(reader: &HostFiles, now: Timestamp) -> Option<u8> {
        reader.open_file(WRITER, now);
        while reader.peers.borrow()[&WRITER].request.is_some() {
            std::thread::yield_now();
            reader.open_file(WRITER, now);
        }
        let mut buffer = [0];
        reader.open_file(WRITER, now)?.read_at(OFFSET, &mut buffer).then_some(buffer[0])
    }

    #[test]
    fn reader_follows_a_restarted_writer_and_closes_the_file_of_an_ended_one() {
        let cluster_id = ClusterId(rand::random());
        let start_node = |node| {
            let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
            (runtime.block_on(async { HostFiles::create(cluster_id, node).unwrap() }), runtime)
        };
        let ((reader, _runtime), mut now) = (start_node(NodeId(2)), Timestamp::default());
        for byte in [7, 8] {
            let (writer, _runtime) = start_node(WRITER);
            assert!(writer.own_file.write_at(OFFSET, &[byte]) && writer.measure_bytes() > 0);
            assert_eq!(read_byte(&reader, now), Some(byte));
            writer.own_file.discard_range(OFFSET..2 * OFFSET);
            assert_eq!((read_byte(&reader, now), writer.measure_bytes()), (Some(0), 0));
            now = now + REFRESH_INTERVAL;
        }
        reader.close_unused_files(now);
        assert_eq!(reader.peers.borrow().len(), 1);
        assert_eq!(read_byte(&reader, now), None);
        reader.close_unused_files(now + REFRESH_INTERVAL + EXPIRY_TIMEOUT);
        assert!(reader.peers.borrow().is_empty());
    }
}

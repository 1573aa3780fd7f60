//! The files in memory through which the nodes of one host share launch inputs. Some reads are torn, and some writes fail.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use meshvm_core::{SharedFile, SharedFiles, Timestamp};
use meshvm_protocol::NodeId;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const FAULT_PROBABILITY: f64 = 0.05;

/// The bytes of each write, by its offset.
#[derive(Debug)]
struct MemoryFile(Mutex<(BTreeMap<u64, Vec<u8>>, SmallRng)>);

impl SharedFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> bool {
        let (writes, random) = &mut *self.0.lock().unwrap();
        let last_write = writes.range(..=offset).next_back();
        let bytes = last_write.and_then(|(start, bytes)| bytes.get((offset - start) as usize..)).unwrap_or_default();
        let mut length = bytes.len().min(buffer.len());
        if random.random_bool(FAULT_PROBABILITY) {
            length = random.random_range(0..=length);
        }
        buffer[..length].copy_from_slice(&bytes[..length]);
        buffer[length..].fill(0);
        true
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> bool {
        let (writes, random) = &mut *self.0.lock().unwrap();
        writes.insert(offset, bytes.to_vec());
        !random.random_bool(FAULT_PROBABILITY)
    }

    fn discard_range(&self, range: Range<u64>) {
        self.0.lock().unwrap().0.retain(|offset, _| !range.contains(offset));
    }
}

/// The file of each node's latest process. It stays readable after that process has ended.
#[derive(Default)]
pub(crate) struct HostFiles(RefCell<BTreeMap<NodeId, Arc<MemoryFile>>>);

impl HostFiles {
    pub(crate) fn create_file(&self, node: NodeId, seed: u64) {
        let file = MemoryFile(Mutex::new((BTreeMap::new(), SmallRng::seed_from_u64(seed))));
        self.0.borrow_mut().insert(node, Arc::new(file));
    }
}

impl SharedFiles for HostFiles {
    fn open_file(&self, node: NodeId, _: Timestamp) -> Option<Arc<dyn SharedFile>> {
        Some(self.0.borrow().get(&node)?.clone())
    }
}

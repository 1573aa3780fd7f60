//! A cache of decoded blocks, with two first-in, first-out queues.
//!
//! A block enters the small queue, and the large one only if it is decoded again soon after its eviction. So uniform
//! reads reuse a little memory that stays in the CPU's cache, and do not evict the blocks that are read often.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::block::Block;

/// The hash of a file, and the index of a block in it.
pub(crate) type BlockId = (u128, usize);

const SLOT_BYTES: usize = 128;
const SMALL_QUEUE_DIVISOR: usize = 32;
const SMALL_QUEUE_BYTES_MAX: usize = 256 << 10;
/// A block that would take a larger part of the cache is not cached.
const BLOCK_SIZE_DIVISOR: usize = 4;
/// There are about twice as many fingerprints as the cache has room for blocks of the default size.
const BYTES_PER_FINGERPRINT: usize = 2 << 10;
const FINGERPRINT_COUNTS: RangeInclusive<usize> = 2 << 10..=256 << 10;

#[derive(Default)]
struct Queue {
    /// With the size of each block.
    ids: VecDeque<(BlockId, usize)>,
    heap_bytes: usize,
}

pub(crate) struct BlockCache {
    blocks: FxHashMap<BlockId, Arc<Block>>,
    small_queue: Queue,
    large_queue: Queue,
    /// A direct-mapped table of the blocks that have been inserted recently.
    fingerprints: Box<[u32]>,
    bytes_max: usize,
}

impl BlockCache {
    pub(crate) fn new(bytes_max: usize) -> Self {
        let (blocks, small_queue, large_queue) = Default::default();
        let count = (bytes_max / BYTES_PER_FINGERPRINT).clamp(*FINGERPRINT_COUNTS.start(), *FINGERPRINT_COUNTS.end());
        Self { blocks, small_queue, large_queue, fingerprints: vec![0; count].into(), bytes_max }
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        self.small_queue.heap_bytes + self.large_queue.heap_bytes
    }

    pub(crate) fn get(&self, id: BlockId) -> Option<Arc<Block>> {
        self.blocks.get(&id).cloned()
    }

    pub(crate) fn insert(&mut self, id: BlockId, block: &Arc<Block>) {
        let block_bytes = block.get_heap_bytes() + SLOT_BYTES;
        if block_bytes > self.bytes_max / BLOCK_SIZE_DIVISOR || self.blocks.contains_key(&id) {
            return;
        }
        let (hash, small_bytes_max) =
            (FxBuildHasher.hash_one(id), SMALL_QUEUE_BYTES_MAX.min(self.bytes_max / SMALL_QUEUE_DIVISOR));
        let fingerprint = (hash >> 32) as u32;
        let is_repeated =
            std::mem::replace(&mut self.fingerprints[hash as usize % self.fingerprints.len()], fingerprint)
                == fingerprint;
        let (queue, bytes_max) = if is_repeated || block_bytes > small_bytes_max {
            (&mut self.large_queue, self.bytes_max - small_bytes_max)
        } else {
            (&mut self.small_queue, small_bytes_max)
        };
        queue.heap_bytes += block_bytes;
        while queue.heap_bytes > bytes_max
            && let Some((evicted_id, evicted_bytes)) = queue.ids.pop_front()
        {
            self.blocks.remove(&evicted_id);
            queue.heap_bytes -= evicted_bytes;
        }
        self.blocks.insert(id, block.clone());
        queue.ids.push_back((id, block_bytes));
    }
}

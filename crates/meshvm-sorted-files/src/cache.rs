//! A cache of decoded blocks with first-in, first-out eviction. Decoding an evicted block again takes microseconds.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::block::Block;

/// The hash of a file, and the index of a block in it.
pub(crate) type BlockId = (u128, usize);

const SLOT_BYTES: usize = 128;
/// A block that would take a larger part of the cache is not cached.
const BLOCK_SIZE_DIVISOR: usize = 4;

#[derive(Default)]
pub(crate) struct BlockCache {
    blocks: FxHashMap<BlockId, Arc<Block>>,
    insertion_order: VecDeque<BlockId>,
    pub heap_bytes: usize,
}

impl BlockCache {
    pub(crate) fn get(&self, id: BlockId) -> Option<Arc<Block>> {
        self.blocks.get(&id).cloned()
    }

    pub(crate) fn insert(&mut self, id: BlockId, block: &Arc<Block>, bytes_max: usize) {
        let block_bytes = block.get_heap_bytes() + SLOT_BYTES;
        if block_bytes > bytes_max / BLOCK_SIZE_DIVISOR || self.blocks.contains_key(&id) {
            return;
        }
        self.heap_bytes += block_bytes;
        while self.heap_bytes > bytes_max
            && let Some(evicted) = self.insertion_order.pop_front().and_then(|id| self.blocks.remove(&id))
        {
            self.heap_bytes -= evicted.get_heap_bytes() + SLOT_BYTES;
        }
        self.blocks.insert(id, block.clone());
        self.insertion_order.push_back(id);
    }
}

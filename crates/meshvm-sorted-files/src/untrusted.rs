//! The check of a file that another program may have written. Its hashes show only that it is what its writer intended.

use std::sync::Arc;

use crate::block::{Block, Kind};
use crate::error::{Error, Result};
use crate::file::{ReadMode, SortedFile};
use crate::filter::hash_key;
use crate::keys::{KEY_BYTES_MAX, get_partition_prefix};

impl Block {
    pub fn iter_records(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        (0..self.get_entry_count()).map(|index| (self.get_key(index), self.get_value(index)))
    }
}

impl SortedFile {
    /// Yields the blocks. Unless one is an error, the file has only records, in key order, and its footer leads every
    /// read to exactly those.
    pub fn iter_checked_blocks(&self) -> impl Iterator<Item = Result<Arc<Block>>> {
        let (block_count, mut record_count) = (self.index.get_block_count(), 0);
        (0..block_count).map(move |index| {
            let block = self.load_block(index, ReadMode::Background)?;
            record_count += block.get_entry_count() as u64;
            let is_valid = self.describes_block(index, &block)
                && (index > 0 || (self.first_key == block.get_key(0) && self.has_plain_footer()))
                && (index + 1 < block_count || record_count == self.put_count);
            let create_error =
                || Error::InvalidInput(format!("block {index} of the record file contradicts its footer"));
            is_valid.then_some(block).ok_or_else(create_error)
        })
    }

    fn describes_block(&self, index: usize, block: &Block) -> bool {
        let (entry_count, keys) = (block.get_entry_count(), || block.iter_records().map(|(key, _)| key));
        let is_admitted = |key| self.may_contain(hash_key(key));
        (0..entry_count).all(|index| block.get_kind(index) == Kind::Put)
            && keys().is_sorted_by(|left, right| left < right)
            && [0, entry_count - 1].into_iter().all(|entry| self.index.find_block(block.get_key(entry)) == index)
            && self.get_large_key(index).is_none_or(|key| entry_count == 1 && key == block.get_key(0))
            && keys().all(|key| {
                key.len() <= KEY_BYTES_MAX && is_admitted(key) && get_partition_prefix(key).is_none_or(is_admitted)
            })
    }
}

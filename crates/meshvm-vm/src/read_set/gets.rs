//! The `get`s of one partition, by the hashes of their keys.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;

use super::{LINEAR_SEARCH_COUNT_MAX, Read};
use crate::fault::Result;
use crate::heap::Heap;

/// The cost of one access to the hash table.
const INDEX_GAS: usize = 4;
const VISITED_GETS_PER_GAS: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Gets {
    /// In the order of insertion, which makes the encoding deterministic. Of two with the same hash, the later one counts.
    gets: Vec<(u64, Read)>,
    indexes: FxHashMap<u64, usize>,
    /// The number of `get`s of earlier stops that `indexes` may lack. Most stops search them too rarely to pay for that.
    unindexed_count: usize,
    linear_search_count: usize,
}

impl Gets {
    pub(super) fn get_buffer_bytes(&self) -> usize {
        self.gets.capacity() * size_of::<(u64, Read)>() + self.indexes.capacity() * size_of::<(u64, usize)>()
    }

    pub(super) fn clear(&mut self) {
        self.gets.clear();
        self.indexes.clear();
        (self.unindexed_count, self.linear_search_count) = (0, 0);
    }

    /// Adds a `get` of an earlier stop. Those precede all other calls.
    pub(super) fn insert_decoded(&mut self, heap: &Heap, key_hash: u64, read: Read) -> Result<()> {
        self.gets.push((key_hash, read));
        self.unindexed_count += 1;
        heap.charge(1)
    }

    /// Returns whether that has added an entry.
    pub(super) fn insert_current(&mut self, heap: &Heap, key_hash: u64, read: Read) -> Result<bool> {
        heap.charge(INDEX_GAS)?;
        let previous_count = self.gets.len();
        match self.indexes.entry(key_hash) {
            Entry::Occupied(entry) => self.gets[*entry.get()].1 = read,
            Entry::Vacant(entry) => {
                entry.insert(previous_count);
                self.gets.push((key_hash, read));
            }
        }
        Ok(self.gets.len() > previous_count)
    }

    /// Removes the `get`s that later ones replace, and those that `is_retained` rejects.
    pub(super) fn retain(&mut self, heap: &Heap, is_retained: impl Fn(&Read) -> bool) -> Result<()> {
        self.rebuild_indexes(heap)?;
        let mut indexes = 0..;
        self.gets.retain(|(key_hash, read)| indexes.next() == Some(self.indexes[key_hash]) && is_retained(read));
        self.rebuild_indexes(heap)
    }

    fn rebuild_indexes(&mut self, heap: &Heap) -> Result<()> {
        heap.charge(INDEX_GAS * self.gets.len())?;
        self.indexes.clear();
        self.indexes.extend(self.gets.iter().enumerate().map(|(index, (key_hash, _))| (*key_hash, index)));
        self.unindexed_count = 0;
        Ok(())
    }

    pub(super) fn iterate(&self) -> impl Iterator<Item = &(u64, Read)> {
        self.gets.iter()
    }

    /// The last `get` of a key, which [`Self::find_indexed`] then finds too.
    pub(super) fn find_last(&mut self, heap: &Heap, key_hash: u64) -> Result<Option<&mut Read>> {
        heap.charge(INDEX_GAS)?;
        if self.unindexed_count > 0 && !self.indexes.contains_key(&key_hash) {
            self.linear_search_count += 1;
            if self.linear_search_count > LINEAR_SEARCH_COUNT_MAX {
                self.rebuild_indexes(heap)?;
            }
            heap.charge(self.unindexed_count / VISITED_GETS_PER_GAS)?;
            let index = self.gets[..self.unindexed_count].iter().rposition(|(other, _)| *other == key_hash);
            self.indexes.extend(index.map(|index| (key_hash, index)));
        }
        Ok(self.find_indexed(key_hash))
    }

    pub(super) fn find_indexed(&mut self, key_hash: u64) -> Option<&mut Read> {
        self.indexes.get(&key_hash).map(|index| &mut self.gets[*index].1)
    }
}

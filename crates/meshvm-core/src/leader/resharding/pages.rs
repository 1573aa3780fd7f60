//! Reads the next page of a source's copy from its applied state, and divides it among the targets.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use meshvm_protocol::{Author, BlockPosition, JobNumber, Layout, ShardId, WriteEffect};
use rustc_hash::{FxHashMap, FxHashSet};
use twox_hash::XxHash3_64;

use crate::error::Result;
use crate::leader::tail::read_span;
use crate::state::Shard;
use crate::state::history::{StoredBlock, decode_commands, encode_block, encode_restored_write};
use crate::store::{Key, TableReader, encode_write, keys};
use crate::wire::CopyPosition;

/// What a page counts for each key beyond its bytes.
const KEY_OVERHEAD_BYTES: usize = 32;

#[derive(Default)]
pub(super) struct Page {
    pub end: CopyPosition,
    /// The encoded writes for each target that has any.
    pub writes: BTreeMap<ShardId, Vec<u8>>,
    pub byte_count: usize,
}

pub(super) struct PageReader<'a> {
    pub shard: &'a Shard,
    pub target: Layout,
    /// The history after this has every write that the scan of the records may have missed.
    pub watermark: BlockPosition,
    /// A page ends here at the latest.
    pub end: Option<&'a CopyPosition>,
    pub bytes_max: usize,
}

/// Returns the prefix and the first key of the keys that remain from `position` on.
pub(super) fn get_key_range(position: &CopyPosition) -> (Key, &Key) {
    match position {
        CopyPosition::Records(key) => (keys::get_record_prefix(), key),
        CopyPosition::History(key, _) => (keys::get_history_prefix(), key),
    }
}

/// Whether `shard` has applied anything that a target at `position` lacks.
pub(super) fn has_remainder(position: &CopyPosition, shard: &Shard) -> Result<bool> {
    match position {
        CopyPosition::Records(_) => Ok(true),
        CopyPosition::History(key, _) => shard.table.read().has_key(&keys::get_history_prefix(), key),
    }
}

impl Page {
    fn add_write(&mut self, target: ShardId, key: &[u8], value: Option<&[u8]>) {
        encode_write(key, value, self.writes.entry(target).or_default());
        self.byte_count += KEY_OVERHEAD_BYTES + key.len() + value.map_or(0, <[u8]>::len);
    }
}

impl PageReader<'_> {
    pub(super) fn read_page(&self, start: &CopyPosition) -> Result<Page> {
        match start {
            CopyPosition::Records(first_key) => self.read_records(first_key),
            CopyPosition::History(first_key, first_index) => self.read_history(first_key, *first_index),
        }
    }

    /// Ends `page` if it may not include what is at `position`.
    fn close_page(&self, page: &mut Page, position: CopyPosition) -> bool {
        let end = self.end.filter(|&end| *end <= position);
        let is_closed = end.is_some() || page.byte_count >= self.bytes_max;
        if is_closed {
            page.end = end.cloned().unwrap_or(position);
        }
        is_closed
    }

    fn locate_record(&self, key: &[u8]) -> Result<ShardId> {
        Ok(self.target.locate_partition(keys::decode_record(key)?.0))
    }

    fn read_records(&self, first_key: &[u8]) -> Result<Page> {
        let history_start = CopyPosition::History(Key::new(), 0);
        let mut page =
            Page { end: self.end.map_or(&history_start, |end| end.min(&history_start)).clone(), ..Page::default() };
        self.shard.table.read().scan(&keys::get_record_prefix(), first_key, |key, value| {
            if self.close_page(&mut page, CopyPosition::Records(key.into())) {
                return Ok(ControlFlow::Break(()));
            }
            page.add_write(self.locate_record(key)?, key, Some(value.expect_inline()));
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(page)
    }

    fn read_history(&self, first_key: &Key, first_index: u32) -> Result<Page> {
        let (reader, first_changed_key) = (self.shard.table.read(), keys::encode_history_successor(self.watermark));
        let mut page = Page { end: CopyPosition::History(first_key.clone(), first_index), ..Page::default() };
        let (mut changed_keys, mut existing_jobs, mut is_closed) = (FxHashSet::default(), FxHashMap::default(), false);
        reader.scan(&keys::get_history_prefix(), first_key, |key, value| {
            let first_index = if key == &first_key[..] { first_index } else { 0 };
            let commands = StoredBlock::parse(value.expect_inline())?.unpack()?;
            let mut blocks = BTreeMap::<ShardId, (Vec<JobNumber>, Vec<u8>)>::new();
            for (index, write) in (0..).zip(decode_commands(&commands)?).skip(first_index as usize) {
                is_closed = self.close_page(&mut page, CopyPosition::History(key.into(), index));
                if is_closed {
                    break;
                }
                let target = self.locate_record(write.key)?;
                if key >= &first_changed_key[..] && changed_keys.insert(Key::from_slice(write.key)) {
                    page.add_write(target, write.key, reader.get_record(write.key)?.as_deref());
                }
                let (mut expanded, (jobs, commands)) = (write.expand()?, blocks.entry(target).or_default());
                let job = match write.job {
                    Some(job) if has_history(job, &mut existing_jobs, &reader)? => Some(job),
                    // A block keeps the values of a deleted job while it has those of another.
                    Some(_) => {
                        (expanded.author, expanded.effect) = (Author::Other, WriteEffect::Untracked);
                        None
                    }
                    None => None,
                };
                jobs.extend(job.filter(|job| !jobs.contains(job)));
                let old_length = commands.len();
                encode_restored_write(&expanded, job, commands);
                page.byte_count += commands.len() - old_length;
            }
            let target_key = self.convert_history_key(key, first_index)?;
            for (target, (jobs, commands)) in blocks {
                encode_write(
                    &target_key,
                    Some(&encode_block(&jobs, &commands)),
                    page.writes.entry(target).or_default(),
                );
            }
            if is_closed {
                return Ok(ControlFlow::Break(()));
            }
            page.end = CopyPosition::History(keys::get_successor(key), 0);
            Ok(ControlFlow::Continue(()))
        })?;
        if let Some(end) = self.end.filter(|&end| !is_closed || *end < page.end) {
            page.end = end.clone();
        }
        Ok(page)
    }

    /// The copy sorts before all that the target writes, as a restored history does. Blocks of different sources can have one
    /// position, but have no record in common.
    fn convert_history_key(&self, key: &[u8], first_index: u32) -> Result<Key> {
        let mut position = keys::decode_history(key)?;
        position.restore_count = position.restore_count.saturating_add(1);
        position.write_index = position.write_index.saturating_add(first_index);
        let hash = XxHash3_64::oneshot_with_seed(self.shard.id.0.into(), key);
        Ok(keys::extend(&keys::encode_history(position), &hash.to_be_bytes()))
    }
}

fn has_history(job: JobNumber, cache: &mut FxHashMap<JobNumber, bool>, reader: &TableReader<'_>) -> Result<bool> {
    if let Some(&exists) = cache.get(&job) {
        return Ok(exists);
    }
    let span = read_span(job, reader)?;
    Ok(*cache.entry(job).or_insert(span.is_some_and(|span| !span.is_purging)))
}

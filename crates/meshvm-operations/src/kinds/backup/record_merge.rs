//! Reads the records of one shard of a restore point, with one file of each run in memory, and writes those of one shard of
//! this cluster into new files.

use std::sync::Arc;

use meshvm_protocol::{ClusterMap, ShardId, decode_record_key};
use meshvm_sorted_files::{Cursor, MemoryRunWriter, SortedFile, scan_files};

use super::point::{Runs, StoredFile};
use crate::blocking::run_blocking;
use crate::context::OperationContext;
use crate::error::{Error, Result};
use crate::store::Store;

/// The keys and documents that one blocking call reads.
const SLICE_BYTES: usize = 8 << 20;

/// Yields consecutive key ranges, in each of which no run has more than one file.
struct Windows<'a> {
    /// With each run's file that ends after `first_key`, if that is loaded.
    runs: Vec<(Option<Arc<SortedFile>>, std::slice::Iter<'a, StoredFile>)>,
    first_key: Vec<u8>,
}

impl Windows<'_> {
    async fn open_next(&mut self, store: &Store) -> Result<Option<Cursor>> {
        for (file, later_files) in &mut self.runs {
            file.take_if(|file| file.get_key_range().end <= &self.first_key[..]);
            if file.is_none()
                && let Some(next_file) = later_files.next()
            {
                *file = Some(next_file.read_record_file(store).await?);
            }
        }
        let files = Vec::from_iter(self.runs.iter().filter_map(|(file, _)| file.clone()));
        let Some(end_key) = files.iter().map(|file| file.get_key_range().end).min() else { return Ok(None) };
        let first_key = std::mem::replace(&mut self.first_key, end_key.to_vec());
        Ok(Some(scan_files(&files, &first_key, end_key)))
    }
}

struct ShardWriter {
    map: ClusterMap,
    shard: ShardId,
    writer: MemoryRunWriter,
    /// The partition of the previous record, and whether it belongs to `shard`.
    last_partition: Option<(String, bool)>,
    record_count: u64,
    finished_files: Vec<Vec<u8>>,
}

impl ShardWriter {
    /// Returns whether `cursor` has ended.
    fn copy_slice(&mut self, cursor: &mut Cursor) -> Result<bool> {
        let mut byte_count = 0;
        while byte_count < SLICE_BYTES {
            let Some(record) = cursor.read_next()? else { return Ok(true) };
            let (key, document) = (record.get_key(), record.get_value());
            byte_count += key.len() + document.len();
            let (partition, _) = decode_record_key(key)
                .ok_or_else(|| Error::permanent(format!("the backup has the record key {key:?}")))?;
            self.last_partition.take_if(|(last_partition, _)| last_partition != partition);
            let locate_partition = || (partition.to_owned(), self.map.locate_partition(partition) == self.shard);
            if self.last_partition.get_or_insert_with(locate_partition).1 && !document.is_empty() {
                self.record_count += 1;
                self.finished_files.extend(self.writer.push(key, document)?);
            }
        }
        Ok(false)
    }
}

/// Passes files with the records of `runs` that belong to `shard` to `install_file`, and returns the number of those records.
pub(super) async fn copy_records(
    runs: &Runs,
    shard: ShardId,
    context: &OperationContext,
    mut install_file: impl AsyncFnMut(Vec<u8>) -> Result<()>,
) -> Result<u64> {
    let (map, store) = (context.client.map().clone(), context.get_store()?);
    let writer = MemoryRunWriter::new(context.import_sizes.get_file_options(), false);
    let mut output =
        ShardWriter { map, shard, writer, last_partition: None, record_count: 0, finished_files: Vec::new() };
    let mut windows = Windows { runs: runs.iter().map(|files| (None, files.iter())).collect(), first_key: Vec::new() };
    while let Some(mut cursor) = windows.open_next(store).await? {
        let mut has_ended = false;
        while !has_ended {
            (has_ended, output, cursor) =
                run_blocking(move || Ok((output.copy_slice(&mut cursor)?, output, cursor))).await?;
            for content in std::mem::take(&mut output.finished_files) {
                install_file(content).await?;
            }
        }
    }
    let ShardWriter { writer, record_count, .. } = output;
    if let Some(content) = run_blocking(move || Ok(writer.finish()?)).await? {
        install_file(content).await?;
    }
    Ok(record_count)
}

/// Returns the indexes of those of `source_count` shards whose hash range overlaps that of `target_index` among `target_count`.
pub(super) fn list_overlapping_shards(
    target_index: usize,
    target_count: usize,
    source_count: usize,
) -> std::ops::Range<usize> {
    target_index * source_count / target_count..((target_index + 1) * source_count).div_ceil(target_count)
}

#[test]
fn overlapping_shards_are_exactly_those_that_share_a_hash() {
    for (source_count, target_count) in (1..12).flat_map(|source| (1..12).map(move |target| (source, target))) {
        // All bounds of both partitionings are multiples of this.
        let step_count = source_count * target_count;
        for target_index in 0..target_count {
            let steps = (0..step_count).filter(|step| step * target_count / step_count == target_index);
            let expected = std::collections::BTreeSet::from_iter(steps.map(|step| step * source_count / step_count));
            assert!(list_overlapping_shards(target_index, target_count, source_count).eq(expected));
        }
    }
}

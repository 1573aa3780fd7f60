//! A stop's view of its partition: its own writes, over the leader's uncommitted tail, over the applied state.

use std::ops::ControlFlow;

use meshvm_vm::{Host, KEY_BYTES_MAX, RecordVisitor};

use super::panics::enter_vm;
use crate::error::{FatalError, Result};
use crate::store::{GapCache, Key, KeyRange, Memtable, TableReader, get_key_range, get_prefix_range, keys};

pub(super) struct StopHost<'a, 'r> {
    pub reader: TableReader<'r>,
    /// The table key of the partition's empty record key.
    pub partition_prefix: &'a [u8],
    pub writes: &'a mut Memtable,
    pub gaps: &'a mut GapCache,
    /// If present, it receives the ranges of `reader` on which the stop depends.
    pub reads: Option<&'a mut Vec<KeyRange>>,
    pub scanned_bytes: usize,
    /// A failed read, after which the stop is void.
    pub failure: Option<FatalError>,
}

/// Returns the prefix and the first key of a scan of the table, unless no key can have `key_prefix`.
#[inline]
fn encode_scan(partition_prefix: &[u8], key_prefix: &str, start_after: Option<&str>) -> Option<(Key, Key)> {
    // No key is longer than the limit, so a longer bound selects the same keys as its beginning does.
    let start_after =
        start_after.map(|key| keys::extend(partition_prefix, &key.as_bytes()[..key.len().min(KEY_BYTES_MAX)]));
    let first_key = start_after.map(|key| keys::get_successor(&key)).unwrap_or_default();
    (key_prefix.len() <= KEY_BYTES_MAX).then(|| (keys::extend(partition_prefix, key_prefix.as_bytes()), first_key))
}

/// Visits the records of a partition by record key, for any lengths of `key_prefix` and `start_after`.
#[inline]
pub(crate) fn scan_partition(
    reader: &TableReader<'_>,
    partition_prefix: &[u8],
    key_prefix: &str,
    start_after: Option<&str>,
    mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
) -> Result<()> {
    let Some((prefix, first_key)) = encode_scan(partition_prefix, key_prefix, start_after) else { return Ok(()) };
    let Some((buffer, indexes)) = reader.select_copied_records(partition_prefix, &prefix, &first_key) else {
        return reader
            .scan(&prefix, &first_key, |key, value| Ok(visit(&key[partition_prefix.len()..], value.expect_inline())));
    };
    _ = indexes.map(|index| buffer.get_record(index)).try_for_each(|(key, value)| visit(key, value));
    Ok(())
}

impl Host for StopHost<'_, '_> {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        if key.len() > KEY_BYTES_MAX {
            return;
        }
        let key = keys::extend(self.partition_prefix, key.as_bytes());
        if let Some(written) = self.writes.get(&key) {
            return written.into_iter().for_each(|value| visit(value.expect_inline()));
        }
        if let Some(reads) = &mut self.reads {
            reads.push(get_key_range(&key[self.partition_prefix.len()..]));
        }
        match self.reader.get_record(&key) {
            Ok(Some(value)) => visit(&value),
            Ok(None) => {}
            Err(error) => self.failure = Some(error),
        }
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let reader = self.reader.overlay([&*self.writes]).with_gap_cache(self.gaps);
        let mut range = self.reads.as_ref().map(|_| get_prefix_range(prefix.as_bytes()));
        let mut end_range =
            |last_key: &[u8]| range.iter_mut().for_each(|range| range.end = keys::get_successor(last_key));
        if let Some((table_prefix, first_key)) = encode_scan(self.partition_prefix, prefix, start_after)
            && let Some((buffer, mut indexes)) =
                reader.select_copied_records(self.partition_prefix, &table_prefix, &first_key)
        {
            if let ControlFlow::Break(last_index) = enter_vm(|| visitor.visit_buffer(buffer, indexes.clone())) {
                indexes.end = last_index + 1;
                end_range(buffer.get_record(last_index).0);
            }
            self.scanned_bytes += buffer.measure_records(indexes);
        } else if let Err(error) = scan_partition(&reader, self.partition_prefix, prefix, start_after, |key, value| {
            self.scanned_bytes += key.len() + value.len();
            enter_vm(|| visitor.visit_record(key, value)).map_break(|()| end_range(key))
        }) {
            self.failure = Some(error);
        }
        if let (Some(reads), Some(range)) = (&mut self.reads, range) {
            let start = start_after.map(|key| keys::get_successor(key.as_bytes())).unwrap_or_default().max(range.start);
            reads.extend(Some(start..range.end).filter(|range| !range.is_empty()));
        }
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        let key = keys::extend(self.partition_prefix, key.as_bytes());
        self.gaps.record_put(&key);
        self.writes.put(key, value.into());
    }

    fn finish_add(&mut self, key: &str, _field: &str, _amount: i64, value: &[u8]) {
        let key = keys::extend(self.partition_prefix, key.as_bytes());
        self.gaps.record_put(&key);
        self.writes.put_sum(key, value.into());
    }

    fn delete(&mut self, key: &str) {
        self.writes.delete(keys::extend(self.partition_prefix, key.as_bytes()));
    }
}

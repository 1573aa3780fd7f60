//! The interface through which a stop accesses the records of its partition.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};

use meshvm_document::KeyOffsets;

use crate::fault::Result;
use crate::heap::Heap;
use crate::objects::{RecordBuffer, RecordWriter};
use crate::read_set::compute_digest;
use crate::value::Value;

/// The maximum length of a partition name, in UTF-8 bytes.
pub const PARTITION_BYTES_MAX: usize = 512;
/// The maximum length of a record key, in UTF-8 bytes.
pub const KEY_BYTES_MAX: usize = 1024;
/// The maximum length of an encoded record value.
pub const RECORD_BYTES_MAX: usize = 4 << 20;

/// The cost of the digest of a scanned record, besides its bytes.
pub(crate) const DIGEST_GAS: usize = 4;

/// Receives the records of a scan.
pub struct RecordVisitor<'a> {
    destination: Destination<'a>,
    end_before: Option<&'a [u8]>,
    /// The digest of the records so far, if it is needed.
    digest: Option<u64>,
    result: Result<()>,
}

enum Destination<'a> {
    Program {
        writer: RecordWriter<'a>,
        records: &'a mut Vec<Value>,
        limit: usize,
    },
    /// Only the digest is needed, for which the heap pays.
    Digest(&'a Heap),
}

impl<'a> RecordVisitor<'a> {
    pub(crate) fn new(
        heap: &'a mut Heap,
        records: &'a mut Vec<Value>,
        limit: usize,
        end_before: Option<&'a str>,
    ) -> Self {
        let digest = heap.symbols.has_read_set.then_some(0);
        let destination = Destination::Program { writer: RecordWriter::new(heap), records, limit };
        Self { destination, end_before: end_before.map(str::as_bytes), digest, result: Ok(()) }
    }

    pub(crate) fn new_for_digest(heap: &'a Heap, end_before: &'a [u8]) -> Self {
        Self { destination: Destination::Digest(heap), end_before: Some(end_before), digest: Some(0), result: Ok(()) }
    }

    /// Whether `key` ends the scan, so that its record is not read.
    #[inline]
    pub fn is_past_end(&self, key: &[u8]) -> bool {
        self.end_before.is_some_and(|end| key >= end)
    }

    /// Takes the UTF-8 key and the encoded value of the next record.
    pub fn visit_record(&mut self, key: &[u8], value: &[u8]) -> ControlFlow<()> {
        self.visit_indexed_record((key, value), (&KeyOffsets::default(), None))
    }

    /// [`Self::visit_record`] for the records of `buffer` with `indexes`, with the same results and gas. Breaks with the index of
    /// the last record on which the scan depends.
    pub fn visit_buffer(&mut self, buffer: &RecordBuffer, mut indexes: Range<usize>) -> ControlFlow<usize> {
        let end = self.end_before.map_or(indexes.end, |end| buffer.search_keys(indexes.clone(), |key| key < end));
        debug_assert!(indexes.clone().all(|index| {
            let (key, value) = buffer.get_record(index);
            buffer.get_index(index).1.is_none_or(|digest| digest == compute_digest(key, value))
        }));
        loop {
            if let Destination::Program { writer, records, limit } = &mut self.destination {
                let earlier_count = records.len();
                let end = indexes.start + (end - indexes.start).min(*limit - earlier_count);
                match writer.copy_records(buffer, indexes.start..end, records) {
                    Ok(sum) => self.digest = self.digest.map(|digest| digest.wrapping_add(sum)),
                    Err(fault) => {
                        self.result = Err(fault);
                        return ControlFlow::Break(end - 1);
                    }
                }
                indexes.start += records.len() - earlier_count;
                if records.len() == *limit {
                    return ControlFlow::Break(indexes.start - 1);
                }
            }
            let Some(index) = indexes.next() else { return ControlFlow::Continue(()) };
            self.visit_indexed_record(buffer.get_record(index), buffer.get_index(index)).map_break(|()| index)?;
        }
    }

    #[inline(always)]
    fn visit_indexed_record(
        &mut self,
        (key, value): (&[u8], &[u8]),
        (key_offsets, record_digest): (&KeyOffsets, Option<u64>),
    ) -> ControlFlow<()> {
        if self.is_past_end(key) {
            return ControlFlow::Break(());
        }
        let has_room = match &mut self.destination {
            Destination::Program { writer, records, limit } => {
                writer.write_record(key, value, key_offsets).map(|record| {
                    records.push(record);
                    records.len() < *limit
                })
            }
            Destination::Digest(heap) => {
                heap.charge(4 * DIGEST_GAS).and_then(|()| heap.charge_bytes(key.len() + value.len())).map(|()| true)
            }
        };
        if let Some(digest) = &mut self.digest {
            *digest = digest.wrapping_add(record_digest.unwrap_or_else(|| compute_digest(key, value)));
        }
        match has_room {
            Ok(true) => return ControlFlow::Continue(()),
            Ok(false) => {}
            Err(fault) => self.result = Err(fault),
        }
        ControlFlow::Break(())
    }

    /// Returns the digest of the records, or zero in a program without a read set.
    pub(crate) fn finish(self) -> Result<u64> {
        self.result.map(|()| self.digest.unwrap_or(0))
    }
}

/// The records of the current partition. Values are documents (see `meshvm-document`).
///
/// Reads observe the earlier writes of the same stop. No method fails: a host whose storage fails records the
/// error and discards the stop.
pub trait Host {
    /// Calls `visit` with the value of `key` if the record exists.
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8]));

    /// Passes to `visitor`, in key order and until it breaks, each record whose key starts with `prefix` and is
    /// greater than `start_after`.
    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>);

    fn put(&mut self, key: &str, value: &[u8]);

    fn delete(&mut self, key: &str);

    /// The `get` with which `add(key, field, amount)` begins. A host with locks may take a weaker one for it.
    fn begin_add(&mut self, key: &str, _field: &str, _amount: i64, visit: &mut dyn FnMut(&[u8])) {
        self.get(key, visit);
    }

    /// The `put` with which that `add` ends, unless it fails.
    fn finish_add(&mut self, key: &str, _field: &str, _amount: i64, value: &[u8]) {
        self.put(key, value);
    }
}

/// A partition in memory.
impl Host for BTreeMap<String, Vec<u8>> {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        if let Some(value) = BTreeMap::get(self, key) {
            visit(value);
        }
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let start = start_after.filter(|key| *key >= prefix).map_or(Bound::Included(prefix), Bound::Excluded);
        let mut records =
            self.range::<str, _>((start, Bound::Unbounded)).take_while(|(key, _)| key.starts_with(prefix));
        let _ = records.try_for_each(|(key, value)| visitor.visit_record(key.as_bytes(), value));
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        match self.get_mut(key) {
            Some(existing) => value.clone_into(existing),
            None => drop(self.insert(key.to_owned(), value.to_vec())),
        }
    }

    fn delete(&mut self, key: &str) {
        self.remove(key);
    }
}

/// A partition as a node caches it.
impl Host for RecordBuffer {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        if let Ok(index) = self.find_key(key.as_bytes()) {
            visit(self.get_record(index).1);
        }
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let is_before = |key: &[u8]| key < prefix.as_bytes() || start_after.is_some_and(|last| key <= last.as_bytes());
        let start = self.search_keys(0..self.count_records(), is_before);
        let end = self.search_keys(start..self.count_records(), |key| key.starts_with(prefix.as_bytes()));
        _ = visitor.visit_buffer(self, start..end);
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        self.write_record(key.as_bytes(), Some(value));
    }

    fn delete(&mut self, key: &str) {
        self.write_record(key.as_bytes(), None);
    }
}

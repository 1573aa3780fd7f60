//! The entries of a read set for one partition.

use meshvm_document::hash_bytes;

use super::Read;
use super::entry::{Entry, Subject};
use super::gets::Gets;
use super::key_range::KeyRange;
use super::own_writes::OwnWrites;
use super::scans::{Scan, Scans};
use crate::fault::{Result, new_corruption_error};
use crate::heap::Heap;
use crate::limits::READ_SET_BYTES_MAX;

const GET_BYTES: usize = 17;
/// Bounds the memory of a stop. The hop would evict a partition with half as many reads anyway.
const STOP_READ_BYTES_MAX: usize = 4 * READ_SET_BYTES_MAX;

/// The range of a scan, and the writes of this stop that its digest lacks.
pub(crate) type ScannedRange<'a> = (&'a KeyRange, &'a OwnWrites);

/// The last read of a key.
pub(crate) struct LastRead<'a> {
    pub read: &'a mut Read,
    /// Present if that is a scan.
    pub range: Option<ScannedRange<'a>>,
    /// The digest of the last `get` of the key, even if a scan has followed it.
    pub get_digest: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct PartitionReads {
    /// Whether reads of earlier stops have been forgotten.
    pub is_evicted: bool,
    /// Whether reads of this stop have been forgotten.
    pub(super) has_overflowed: bool,
    gets: Gets,
    scans: Scans,
    pub(super) scan_count: u64,
    /// About the encoded length of the entries that this stop has added.
    added_bytes: usize,
}

impl PartitionReads {
    pub(super) fn get_buffer_bytes(&self) -> usize {
        self.gets.get_buffer_bytes() + self.scans.get_buffer_bytes()
    }

    pub(super) fn clear(&mut self) {
        self.gets.clear();
        self.scans.clear();
        (self.is_evicted, self.has_overflowed, self.scan_count, self.added_bytes) = (false, false, 0, 0);
    }

    pub(crate) fn record_get(&mut self, heap: &Heap, key: &str, digest: u64) -> Result<()> {
        self.limit_added_bytes(heap)?;
        let is_added = self.gets.insert_current(heap, hash_bytes(key.as_bytes()), self.new_read(digest))?;
        self.added_bytes += usize::from(is_added) * GET_BYTES;
        Ok(())
    }

    pub(crate) fn record_scan(&mut self, heap: &Heap, range: KeyRange, digest: u64) -> Result<()> {
        self.limit_added_bytes(heap)?;
        self.scan_count += 1;
        self.added_bytes += range.measure_entry();
        self.scans.insert_current(heap, Scan { range, read: self.new_read(digest) })
    }

    fn new_read(&self, digest: u64) -> Read {
        Read { digest, is_current: true, is_changed: true, sequence_number: self.scan_count, concurrent_count: 0 }
    }

    /// Beyond the limit, removes the scans that later ones cover. If that is not enough, forgets the current reads. They
    /// need no check in this stop, and the hop evicts the partition.
    fn limit_added_bytes(&mut self, heap: &Heap) -> Result<()> {
        if self.added_bytes <= STOP_READ_BYTES_MAX {
            return Ok(());
        }
        self.scans.retain(heap, |_| true)?;
        let current_scans = self.scans.iterate().filter(|scan| scan.read.is_current);
        self.added_bytes = current_scans.map(|scan| scan.range.measure_entry()).sum::<usize>()
            + self.gets.iterate().filter(|(_, read)| read.is_current).count() * GET_BYTES;
        if self.added_bytes > STOP_READ_BYTES_MAX / 2 {
            self.gets.retain(heap, |read| !read.is_current)?;
            self.scans.retain(heap, |scan| !scan.read.is_current)?;
            (self.has_overflowed, self.added_bytes) = (true, 0);
        }
        Ok(())
    }

    /// The gas also covers [`Self::record_write`].
    pub(crate) fn find_last_read(&mut self, heap: &Heap, key: &str) -> Result<Option<LastRead<'_>>> {
        let get = self.gets.find_last(heap, hash_bytes(key.as_bytes()))?.map(|read| (read, None));
        let scan = self.scans.find_last(heap, key.as_bytes())?;
        let scan = scan.map(|(Scan { range, read }, own_writes)| (read, Some((&*range, own_writes))));
        let get_digest = get.as_ref().map(|(read, _)| read.digest);
        let last = get.into_iter().chain(scan).max_by_key(|(read, range)| (read.sequence_number, range.is_none()));
        Ok(last.map(|(read, range)| LastRead { read, range, get_digest }))
    }

    /// Calls `visit` for the scans of `key` whose sequence numbers exceed the [`Read::get_concurrency_floor`] `floor`.
    pub(crate) fn visit_concurrent_scans(
        &mut self,
        heap: &Heap,
        key: &str,
        floor: u64,
        visit: impl FnMut(&mut Read, ScannedRange<'_>) -> Result<()>,
    ) -> Result<()> {
        self.scans.visit_concurrent(heap, key.as_bytes(), floor, visit)
    }

    /// Follows the program's own write of `key`, which thereby neither causes nor hides a conflict.
    pub(crate) fn record_write(&mut self, key: &str, old_digest: u64, new_digest: u64) {
        let difference = new_digest.wrapping_sub(old_digest);
        if let Some(read) = self.gets.find_indexed(hash_bytes(key.as_bytes())) {
            read.add_own_write(difference);
            // A put with an ETag may also have replaced the digest.
            read.is_changed = true;
        }
        self.scans.record_write(key.as_bytes(), difference);
    }

    pub(super) fn encode_changes(&mut self, heap: &Heap, output: &mut Vec<u8>) -> Result<()> {
        self.encode_selected(heap, |read| read.is_changed, output)
    }

    pub(super) fn encode_entries(&mut self, heap: &Heap, output: &mut Vec<u8>) -> Result<()> {
        self.gets.retain(heap, |_| true)?;
        self.encode_selected(heap, |_| true, output)
    }

    fn encode_selected(&mut self, heap: &Heap, is_selected: fn(&Read) -> bool, output: &mut Vec<u8>) -> Result<()> {
        for (key_hash, read) in self.gets.iterate().filter(|(_, read)| is_selected(read)) {
            Entry::append_get(*key_hash, read, output);
        }
        for Scan { range, read } in self.scans.finish(heap, is_selected)? {
            Entry::append_scan(range, read, output);
        }
        Ok(())
    }

    /// Adds the entries of `bytes`, which replace earlier ones.
    pub(super) fn decode_entries(&mut self, heap: &Heap, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            let Entry { subject, read } = Entry::take(&mut bytes).ok_or_else(new_corruption_error)?;
            self.scan_count = self.scan_count.max(read.sequence_number);
            match subject {
                Subject::Key(key_hash) => self.gets.insert_decoded(heap, key_hash, read)?,
                Subject::Range(range) => self.scans.insert_decoded(heap, Scan { range, read })?,
            }
        }
        Ok(())
    }
}

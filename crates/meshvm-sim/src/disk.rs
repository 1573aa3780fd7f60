//! A node's disk: a write-ahead log and a store that enforce the contracts of the core's traits.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Bound;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_core::{
    Checkpoint, FatalError, LoadSequence, Log, LogPosition, LogReader, StoreCursor, StoreView, StoreWrite,
};
use rand::Rng;

const FRAME_HEADER_BYTES: u64 = 8;
const KEY_BYTES_MAX: usize = 1600;
const TABLE_PREFIX_BYTES: usize = 5;
/// The page cache is emptied when it has this many ranges.
const CACHED_RANGE_COUNT_MAX: usize = 256;

type StoreEntries = BTreeMap<Bytes, Bytes>;

/// What a copy of the data directory holds.
#[derive(Clone, Default)]
pub(crate) struct DiskImage {
    records: BTreeMap<LogPosition, Bytes>,
    log_end: LogPosition,
    /// The records before this position survive a crash.
    durable_end: LogPosition,
    discarded_before: LogPosition,
    store: Rc<StoreEntries>,
    /// An incomplete checkpoint needs the log up to here. Damage before it would make the node discard its disk.
    required_end: LogPosition,
    /// Where the last sync has started. Damage after that looks like a torn group commit.
    last_group_start: LogPosition,
    pub(crate) has_uncertain_tail: bool,
    /// The sync of a record after this position clears `has_uncertain_tail`.
    uncertainty_end: Option<LogPosition>,
}

/// What the next start finds in the synced part of the log.
#[derive(Clone, Copy)]
pub(crate) enum LogDamage {
    /// Any suffix is missing, and nothing shows that.
    LostSuffix,
    /// A record of the last group commit is damaged before the segment header says that it is synced.
    LastGroup,
}

impl DiskImage {
    /// Keeps a random prefix of the records that are not durable. The segment header of their sync may persist without them.
    pub(crate) fn lose_power(&mut self, random: &mut impl Rng) {
        let unsynced_count = self.records.range(self.durable_end..).count();
        let kept_count = if random.random() { 0 } else { random.random_range(0..=unsynced_count) };
        self.has_uncertain_tail |= kept_count < unsynced_count && random.random();
        self.truncate_log(self.durable_end, kept_count);
    }

    /// A power cut, and damage to the first record of the last sync.
    #[cfg(test)]
    pub(crate) fn damage_last_group(&mut self) {
        self.has_uncertain_tail = true;
        self.truncate_log(self.last_group_start, 0);
    }

    #[cfg(test)]
    pub(crate) fn drop_unsynced_records(&mut self) {
        self.truncate_log(self.durable_end, 0);
    }

    /// Keeps `kept_count` records from `position`, and makes them durable.
    fn truncate_log(&mut self, position: LogPosition, kept_count: usize) {
        if let Some((&first_lost, _)) = self.records.range(position..).nth(kept_count) {
            self.records.split_off(&first_lost);
            self.log_end = first_lost - FRAME_HEADER_BYTES;
        }
        (self.durable_end, self.uncertainty_end) = (self.log_end, None);
    }
}

#[derive(Default)]
pub(crate) struct DiskState {
    pub(crate) image: DiskImage,
    /// The position last reported as synced.
    synced_end: LogPosition,
    /// The number of reads that succeed before an injected error.
    pub(crate) reads_until_error: Option<u32>,
    pub(crate) has_injected_error: bool,
    /// The first breach of a trait's contract by the core.
    pub(crate) misuse: Option<String>,
    /// The first keys and log positions that have been loaded, or `None` if everything is resident.
    pub(crate) page_cache: Option<BTreeSet<Vec<u8>>>,
    pub(crate) last_load: LoadSequence,
    /// The calls of `StoreView::prefetch` and of `StoreView::get`.
    pub(crate) prefetch_count: u64,
    pub(crate) lookup_count: u64,
}

impl DiskState {
    fn begin_read(&mut self) -> io::Result<()> {
        let Some(count) = self.reads_until_error else { return Ok(()) };
        self.reads_until_error = count.checked_sub(1);
        self.has_injected_error |= count == 0;
        if count == 0 { Err(io::Error::other("injected read error")) } else { Ok(()) }
    }

    fn prefetch_range(&mut self, name: &[u8]) -> Option<LoadSequence> {
        let page_cache = self.page_cache.as_mut()?;
        if page_cache.len() == CACHED_RANGE_COUNT_MAX {
            page_cache.clear();
        }
        page_cache.insert(name.to_vec()).then(|| {
            self.last_load += 1;
            self.last_load
        })
    }

    fn report_misuse(&mut self, description: String) -> io::Error {
        io::Error::other(self.misuse.get_or_insert(description).clone())
    }
}

/// A handle that the machine and the core share.
#[derive(Clone, Default)]
pub(crate) struct Disk(pub(crate) Rc<RefCell<DiskState>>);

impl Disk {
    /// Prepares a start of the node, and returns the store.
    pub(crate) fn open_store(&self) -> Rc<dyn StoreView> {
        let mut state = self.0.borrow_mut();
        state.synced_end = state.image.log_end;
        state.image.uncertainty_end = None;
        state.has_injected_error = false;
        drop(state);
        self.view_store()
    }

    pub(crate) fn view_store(&self) -> Rc<dyn StoreView> {
        Rc::new(Store { entries: self.0.borrow().image.store.clone(), disk: self.clone() })
    }

    #[cfg(test)]
    pub(crate) fn count_log_bytes(&self) -> usize {
        self.0.borrow().image.records.values().map(Bytes::len).sum()
    }

    /// Drops a random suffix of the records from `position`, as opening the log does at a corrupt record.
    pub(crate) fn corrupt_log(&self, damage: LogDamage, position: LogPosition, random: &mut impl Rng) {
        let mut state = self.0.borrow_mut();
        let is_last_group = matches!(damage, LogDamage::LastGroup);
        let first_position = if is_last_group { state.image.last_group_start } else { 0 };
        let position = position.max(state.image.required_end).max(first_position);
        let record_count = state.image.records.range(position..).count();
        let kept_count = random.random_range(0..=record_count.saturating_sub(is_last_group.into()));
        state.image.has_uncertain_tail |= is_last_group;
        state.image.truncate_log(position, kept_count);
        state.synced_end = state.image.log_end;
    }

    pub(crate) fn list_records(&self, position: LogPosition) -> io::Result<Vec<(LogPosition, Bytes)>> {
        let mut state = self.0.borrow_mut();
        let available = state.image.discarded_before..=state.image.log_end;
        if !available.contains(&position) {
            return Err(state.report_misuse(format!("replay position {position} is outside the log {available:?}")));
        }
        Ok(state.image.records.range(position..).map(|(&position, record)| (position, record.clone())).collect())
    }

    /// Unless `is_durable`, the disk only claims to have synced.
    pub(crate) fn sync_log(&self, position: LogPosition, is_durable: bool) {
        let mut state = self.0.borrow_mut();
        if position > state.synced_end {
            state.image.last_group_start = state.synced_end;
        }
        state.synced_end = position;
        if is_durable {
            state.image.durable_end = position;
            state.image.has_uncertain_tail &= state.image.uncertainty_end.take_if(|end| *end < position).is_none();
        }
    }

    /// Commits a random number of the checkpoint's optional parts, as a crash during it does.
    pub(crate) fn interrupt_checkpoint(&self, checkpoint: &Checkpoint, random: &mut impl Rng) {
        let mut part_count = 0;
        // An injected read error ends the checkpoint as the crash does.
        let _ = checkpoint.write_to(self, &mut |write| {
            part_count += usize::from(matches!(write, StoreWrite::OptionalCommit));
            Ok(())
        });
        let _ = self.write_checkpoint(checkpoint, Some(random.random_range(0..=part_count)));
    }

    /// With a `part_count`, only that many optional parts are committed.
    pub(crate) fn write_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        part_count: Option<usize>,
    ) -> Result<(), FatalError> {
        let mut passed_count = 0;
        let mut entries = StoreEntries::clone(&self.0.borrow().image.store);
        let mut last_keys = BTreeMap::<Vec<u8>, Vec<u8>>::new();
        checkpoint.write_to(self, &mut |write| {
            // The real store fails a large transaction that passes over a key range twice.
            if let StoreWrite::Put { key, .. } | StoreWrite::Delete { key } = write
                && !key.starts_with(b"partial")
            {
                let table = key[..key.len().min(TABLE_PREFIX_BYTES)].to_vec();
                if let Some(previous_key) = last_keys.insert(table, key.to_vec()).filter(|previous| **previous >= *key)
                {
                    return Err(self
                        .0
                        .borrow_mut()
                        .report_misuse(format!("store key {key:?} follows {previous_key:?}")));
                }
            }
            match write {
                StoreWrite::Put { key, .. } if !(1..=KEY_BYTES_MAX).contains(&key.len()) => {
                    return Err(self.0.borrow_mut().report_misuse(format!("store key of {} bytes", key.len())));
                }
                StoreWrite::Put { key, value } => {
                    entries.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
                }
                StoreWrite::Delete { key } => drop(entries.remove(key)),
                StoreWrite::DeletePrefix { prefix } => entries.retain(|key, _| !key.starts_with(prefix)),
                StoreWrite::OptionalCommit | StoreWrite::Commit => {
                    passed_count += 1;
                    let is_optional = matches!(write, StoreWrite::OptionalCommit);
                    if part_count == is_optional.then_some(passed_count) {
                        let state = &mut *self.0.borrow_mut();
                        state.image.store = Rc::new(std::mem::take(&mut entries));
                        state.image.durable_end = state.synced_end;
                        state.image.required_end = if is_optional { state.synced_end } else { 0 };
                    }
                }
            }
            Ok(())
        })
    }
}

impl LogReader for Disk {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes> {
        let mut state = self.0.borrow_mut();
        state.begin_read()?;
        let readable = state.image.discarded_before..state.synced_end;
        let bytes = state.image.records.range(..=position).next_back().and_then(|(&start, record)| {
            let offset = (position - start) as usize;
            (readable.start <= position && start < readable.end && offset + length <= record.len())
                .then(|| record.slice(offset..offset + length))
        });
        bytes.ok_or_else(|| {
            state.report_misuse(format!("log read of {length} bytes at {position} is in no record of {readable:?}"))
        })
    }

    fn prefetch(&self, position: LogPosition, _: usize) -> Option<LoadSequence> {
        self.0.borrow_mut().prefetch_range(&position.to_be_bytes())
    }
}

impl Log for Disk {
    fn append(&mut self, header: &[u8], payload: Bytes) -> LogPosition {
        let image = &mut self.0.borrow_mut().image;
        let position = image.log_end + FRAME_HEADER_BYTES;
        image.log_end = position + (header.len() + payload.len()) as u64;
        image.records.insert(position, [header, &payload].concat().into());
        position
    }

    fn end(&self) -> LogPosition {
        self.0.borrow().image.log_end
    }

    fn has_uncertain_tail(&self) -> bool {
        let image = &self.0.borrow().image;
        image.has_uncertain_tail && image.uncertainty_end.is_none()
    }

    fn clear_uncertain_tail(&mut self) {
        let image = &mut self.0.borrow_mut().image;
        image.uncertainty_end.get_or_insert(image.log_end);
    }

    fn get_last_sync_time(&self) -> Duration {
        Duration::ZERO
    }

    fn discard_before(&mut self, position: LogPosition) {
        let image = &mut self.0.borrow_mut().image;
        image.discarded_before = image.discarded_before.max(position);
        // `position` may be inside a record.
        if let Some((&first_kept, _)) = image.records.range(..=position).next_back() {
            image.records = image.records.split_off(&first_kept);
        }
    }
}

struct Store {
    entries: Rc<StoreEntries>,
    disk: Disk,
}

impl StoreView for Store {
    fn prefetch(&self, first_key: &[u8], _: &[u8], _: usize) -> Option<LoadSequence> {
        self.disk.0.borrow_mut().prefetch_count += 1;
        self.disk.0.borrow_mut().prefetch_range(first_key)
    }

    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        self.disk.0.borrow_mut().begin_read()?;
        self.disk.0.borrow_mut().lookup_count += 1;
        Ok(self.entries.get(key).map(|value| &value[..]))
    }

    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        let entries = self.entries.range::<[u8], _>((Bound::Included(first_key), Bound::Unbounded));
        Ok(Box::new(entries.map(|(key, value)| self.disk.0.borrow_mut().begin_read().map(|()| (&key[..], &value[..])))))
    }
}

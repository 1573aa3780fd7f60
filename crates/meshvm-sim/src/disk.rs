//! A node's disk: a write-ahead log that enforces the contracts of the core's traits, and the state of its store.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_core::{FatalError, Input, LoadSequence, Log, LogPosition, LogReader, RecordWriter, StoreState};
use meshvm_protocol::DiskSpace;
use rand::Rng;

use crate::read_monitor::ReadMonitor;
use crate::store::StoreImage;

const FRAME_HEADER_BYTES: u64 = 8;
/// The page cache is emptied when it has this many ranges.
const CACHED_RANGE_COUNT_MAX: usize = 256;

/// What a copy of the data directory holds.
#[derive(Clone, Default)]
pub(crate) struct DiskImage {
    records: BTreeMap<LogPosition, Bytes>,
    log_end: LogPosition,
    /// The records before this position survive a crash.
    durable_end: LogPosition,
    discarded_before: LogPosition,
    pub(crate) store: StoreImage,
    /// The synced end of the log at the last partial checkpoint. A start reports a loss before it as damage.
    partial_checkpoint_end: LogPosition,
    /// Where the last sync has started. Damage after that looks like a torn group commit.
    last_group_start: LogPosition,
    pub(crate) has_uncertain_tail: bool,
    /// The sync of a record after this position clears `has_uncertain_tail`.
    uncertainty_end: Option<LogPosition>,
    /// What the core has raised the format version to, or 0.
    pub(crate) format_version: u32,
    /// The records from this position on may be of the next cluster version (see `upgrades`).
    pub(crate) next_version_start: Option<LogPosition>,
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
    pub(crate) fn get_log_end(&self) -> LogPosition {
        self.log_end
    }

    pub(crate) fn measure_bytes(&self) -> u64 {
        let log_bytes = self.log_end.saturating_sub(self.discarded_before);
        log_bytes + self.store.directory.get_byte_count() + self.store.measure_entries()
    }

    /// Keeps a random prefix of the records that are not durable. The segment header of their sync may persist without them.
    pub(crate) fn lose_power(&mut self, random: &mut impl Rng) {
        self.store.directory.lose_power(random);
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

    #[cfg(test)]
    pub(crate) fn drop_records_from(&mut self, position: LogPosition) {
        self.truncate_log(position, 0);
    }

    /// Keeps `kept_count` records from `position`, and makes them durable.
    fn truncate_log(&mut self, position: LogPosition, kept_count: usize) {
        if let Some((&first_lost, _)) = self.records.range(position..).nth(kept_count) {
            self.records.split_off(&first_lost);
            self.log_end = first_lost - FRAME_HEADER_BYTES;
        }
        (self.durable_end, self.uncertainty_end) = (self.log_end, None);
        self.next_version_start.take_if(|start| *start >= self.log_end);
    }
}

#[derive(Default)]
pub(crate) struct DiskState {
    pub(crate) image: DiskImage,
    /// The position last reported as synced.
    synced_end: LogPosition,
    pub(crate) reads: ReadMonitor,
    /// The first breach of a trait's contract by the core.
    pub(crate) misuse: Option<String>,
    /// The first keys and log positions that have been loaded, or `None` if everything is resident.
    pub(crate) page_cache: Option<BTreeSet<Vec<u8>>>,
    pub(crate) last_sync_duration: Duration,
    pub(crate) last_load: LoadSequence,
    /// That of the last start.
    pub(crate) record_writer: Option<RecordWriter>,
}

impl DiskState {
    /// A disk that only claims to sync its log does so at a checkpoint.
    pub(crate) fn make_synced_log_durable(&mut self) {
        self.image.durable_end = self.synced_end;
    }

    pub(crate) fn record_partial_checkpoint(&mut self) {
        self.image.partial_checkpoint_end = self.synced_end;
    }

    pub(crate) fn prefetch_range(&mut self, name: &[u8]) -> Option<LoadSequence> {
        let page_cache = self.page_cache.as_mut()?;
        if page_cache.len() == CACHED_RANGE_COUNT_MAX {
            page_cache.clear();
        }
        page_cache.insert(name.to_vec()).then(|| {
            self.last_load += 1;
            self.last_load
        })
    }

    pub(crate) fn report_misuse(&mut self, description: String) -> io::Error {
        io::Error::other(self.misuse.get_or_insert(description).clone())
    }
}

/// A handle that the machine and the core share.
#[derive(Clone, Default)]
pub(crate) struct Disk(pub(crate) Rc<RefCell<DiskState>>);

impl Disk {
    /// Prepares a start of the node, and returns the store.
    pub(crate) fn open_store(&self) -> Result<StoreState, FatalError> {
        let mut state = self.0.borrow_mut();
        state.synced_end = state.image.log_end;
        state.image.uncertainty_end = None;
        state.reads.lock().has_injected_error = false;
        state.reads.lock().has_injected_damage = false;
        drop(state);
        self.open_record_files()?;
        Ok(self.view_store())
    }

    /// Returns what the driver of a disk with `capacity_bytes` passes to its core, after `check_space` has seen it.
    pub(crate) fn measure_space(
        &self,
        capacity_bytes: u64,
        reserve_bytes: u64,
        check_space: impl FnOnce(&DiskImage, DiskSpace),
    ) -> Input {
        let image = &self.0.borrow().image;
        let space = DiskSpace { free_bytes: capacity_bytes.saturating_sub(image.measure_bytes()), reserve_bytes };
        check_space(image, space);
        Input::DiskMeasured { space, other_key_bytes: image.store.measure_entries() }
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
        let position = position.max(first_position).max(state.image.partial_checkpoint_end);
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
}

impl LogReader for Disk {
    fn read(&self, position: LogPosition, length: usize) -> io::Result<Bytes> {
        let mut state = self.0.borrow_mut();
        state.reads.begin_read()?;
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
        self.0.borrow().last_sync_duration
    }

    fn raise_format_version(&mut self, version: u32) -> io::Result<()> {
        let image = &mut self.0.borrow_mut().image;
        image.format_version = image.format_version.max(version);
        Ok(())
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

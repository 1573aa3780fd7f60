//! The log and the store that all replicas of a node share.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meshvm_sorted_files::SortedFile;

use super::StoreState;
use super::sync_deferral::SyncDeferral;
use super::table::{Table, TableId};
use crate::io::{LoadSequence, Log, LogPosition, LogReader, Timestamp};

/// A saturated disk still finishes some load within this time.
pub(crate) const LOAD_STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The files of an abandoned snapshot are kept for this long after the last download, for the next attempt.
const SPARE_FILE_TIMEOUT: Duration = Duration::from_secs(30);

/// The node's log, shared with the Raft groups, which read old entries back.
#[derive(Clone)]
pub(crate) struct SharedLog(pub Rc<RefCell<Box<dyn Log>>>);

impl SharedLog {
    pub(crate) fn end(&self) -> LogPosition {
        self.0.borrow().end()
    }
}

impl LogReader for SharedLog {
    fn read(&self, position: LogPosition, length: usize) -> std::io::Result<Bytes> {
        self.0.borrow().read(position, length)
    }

    fn prefetch(&self, position: LogPosition, length: usize) -> Option<LoadSequence> {
        self.0.borrow().prefetch(position, length)
    }
}

/// Hands out the ids of new tables, and remembers the tables that the next checkpoint deletes.
pub(crate) struct Tables {
    pub store: StoreState,
    pub next_id: TableId,
    pub dropped: Vec<TableId>,
    /// The files of abandoned snapshots.
    spare_files: Vec<Arc<SortedFile>>,
    spare_file_deadline: Option<Timestamp>,
}

impl Tables {
    /// `orphans` are the snapshots that were incomplete at the last checkpoint.
    pub(crate) fn open(store: StoreState, next_id: TableId, orphans: Vec<TableId>) -> Self {
        let mut tables =
            Self { store, next_id, dropped: Vec::new(), spare_files: Vec::new(), spare_file_deadline: None };
        orphans.into_iter().for_each(|table| tables.abandon_download(table));
        tables
    }

    pub(crate) fn create(&mut self) -> Table {
        self.next_id.0 += 1;
        Table::new(TableId(self.next_id.0 - 1), &self.store)
    }

    pub(crate) fn abandon_download(&mut self, table: TableId) {
        self.dropped.push(table);
        self.spare_files.extend(self.store.record_files.iter_table_files(table).cloned());
        self.spare_files.sort_by_key(|file| file.get_reference());
        self.spare_files.dedup_by_key(|file| file.get_reference());
    }

    /// The files that a snapshot which replaces `table` need not copy.
    pub(crate) fn iter_local_files(&self, table: TableId) -> impl Iterator<Item = &Arc<SortedFile>> {
        self.store.record_files.iter_table_files(table).chain(&self.spare_files)
    }

    pub(crate) fn expire_spare_files(&mut self, is_downloading: bool, now: Timestamp) {
        if is_downloading || self.spare_files.is_empty() {
            self.spare_file_deadline = None;
        } else if now >= *self.spare_file_deadline.get_or_insert(now + SPARE_FILE_TIMEOUT) {
            self.spare_files.clear();
        }
    }
}

pub(crate) struct Disk {
    pub log: SharedLog,
    pub tables: Tables,
    /// Every log record before this position is durable.
    pub synced_position: LogPosition,
    pub sync_deferral: SyncDeferral,
    pub finished_load: LoadSequence,
    /// The last load for which a request, a message or a stop has waited.
    awaited_load: Cell<LoadSequence>,
    /// The last time at which a sync finished or nothing was waiting for one.
    last_sync_progress: Timestamp,
    /// The same for loads.
    last_load_progress: Timestamp,
    recent_sync_durations: [Duration; 2],
}

impl Disk {
    pub(crate) fn new(log: SharedLog, tables: Tables, now: Timestamp) -> Self {
        Self {
            synced_position: log.end(),
            log,
            tables,
            sync_deferral: SyncDeferral::default(),
            finished_load: 0,
            awaited_load: Cell::new(0),
            last_sync_progress: now,
            last_load_progress: now,
            recent_sync_durations: Default::default(),
        }
    }

    /// Lets the records from `start` to the end of the log wait for a later sync.
    pub(crate) fn defer_sync(&self, start: LogPosition) {
        self.sync_deferral.defer_records(start, self.log.end());
    }

    pub(crate) fn get_due_log_end(&self) -> LogPosition {
        self.sync_deferral.get_due_end(self.log.end())
    }

    pub(crate) fn record_sync(&mut self, position: LogPosition, now: Timestamp) {
        self.synced_position = self.synced_position.max(position);
        self.recent_sync_durations = [self.recent_sync_durations[1], self.get_sync_delay(now)];
        self.last_sync_progress = now;
    }

    /// The shorter of the last two syncs, because one that hung does not predict the next.
    pub(crate) fn estimate_sync_duration(&self) -> Duration {
        self.recent_sync_durations[0].min(self.recent_sync_durations[1])
    }

    pub(crate) fn record_load(&mut self, load: LoadSequence, now: Timestamp) {
        (self.finished_load, self.last_load_progress) = (self.finished_load.max(load), now);
    }

    pub(crate) fn is_load_stalled(&self, now: Timestamp) -> bool {
        now - self.last_load_progress > LOAD_STALL_TIMEOUT
    }

    pub(crate) fn record_load_wait(&self, load: LoadSequence) {
        self.awaited_load.set(self.awaited_load.get().max(load));
    }

    pub(crate) fn has_load_wait(&self) -> bool {
        self.awaited_load.get() > self.finished_load
    }

    /// During `pause` the node could not notice syncs or loads.
    pub(crate) fn advance_clock(&mut self, now: Timestamp, pause: Duration) {
        self.last_sync_progress =
            if self.synced_position >= self.get_due_log_end() { now } else { self.last_sync_progress + pause };
        self.last_load_progress = if self.has_load_wait() { self.last_load_progress + pause } else { now };
    }

    /// How long log records have been waiting without any sync finishing.
    pub(crate) fn get_sync_delay(&self, now: Timestamp) -> Duration {
        now - self.last_sync_progress
    }
}

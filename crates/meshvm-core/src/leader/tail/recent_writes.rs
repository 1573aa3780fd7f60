//! Tells whether an import batch would overwrite a write that may have begun after its client died.
//!
//! Each write has an applied index by which it had begun: that of its proposal, or of its batch's refusal. A client learns an
//! applied index only after a later entry is committed, so it has outlived the start of every write with that index or a
//! lower one. So the batches that are refused at one index do not outdate each other.

use std::cell::Cell;
use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashSet;
use twox_hash::XxHash3_64;

use crate::store::{Key, Memtable, keys};

/// Several batches of the greatest length.
const WRITE_COUNT_MAX: usize = 8192;
/// The watch of a killed import never ends. Beyond this count, the oldest unprotected ones are dropped.
const WATCH_COUNT_MAX: usize = 64;

struct RecentWrite {
    /// At the proposal.
    applied_index: u64,
    start_index: u64,
    key_hash: u64,
    /// Of the key of the writer's import, or 0.
    import_hash: u64,
}

/// The keys of a refused batch. Any number of writes to other keys may precede its repeat.
struct BatchWatch {
    batch_index: u64,
    applied_index: u64,
    key_hashes: FxHashSet<u64>,
    /// Other writers of the keys wait. Validation does not rely on that.
    is_protected: bool,
}

/// The position of a batch in its import, and an applied index.
#[derive(Clone, Copy)]
pub(crate) struct BatchVersion {
    pub import_id: u128,
    pub batch_index: u64,
    pub applied_index: u64,
}

#[derive(Default)]
pub(crate) struct RecentWrites {
    /// `writes` has every write with a greater applied index. `None` until this leader has had an import.
    covered_index: Option<u64>,
    writes: VecDeque<RecentWrite>,
    /// By `RecentWrite::import_hash`. A watch ends when a later write has one of its keys.
    watches: BTreeMap<u64, BatchWatch>,
    /// Set when a protection blocks any writer. No protection begins until `end_drain`, since they could overlap forever.
    is_draining: Cell<bool>,
}

fn hash_import(import_id: u128) -> u64 {
    XxHash3_64::oneshot(&keys::encode_import(import_id))
}

fn hash_keys(keys: impl Iterator<Item = Key>) -> FxHashSet<u64> {
    keys.map(|key| XxHash3_64::oneshot(&key)).collect()
}

impl RecentWrites {
    pub(crate) fn enable_tracking(&mut self, applied_index: u64) {
        self.covered_index.get_or_insert(applied_index);
    }

    /// Whether it is certain that only the batch's own import has written any of `keys` after `version.applied_index`.
    pub(crate) fn is_current(&self, version: BatchVersion, keys: impl Iterator<Item = Key>) -> bool {
        let import_hash = hash_import(version.import_id);
        if let Some(watch) = self.watches.get(&import_hash)
            && watch.batch_index == version.batch_index
            && watch.applied_index <= version.applied_index
        {
            return true;
        }
        if self.covered_index.is_none_or(|covered_index| version.applied_index < covered_index) {
            return false;
        }
        let later_writes = self.writes.iter().rev().take_while(|write| write.applied_index > version.applied_index);
        let mut foreign_writes =
            later_writes.filter(|write| write.import_hash != import_hash && write.start_index > version.applied_index);
        let key_hashes = std::cell::LazyCell::new(|| hash_keys(keys));
        !foreign_writes.any(|write| key_hashes.contains(&write.key_hash))
    }

    /// Watches and protects `keys`. `version` has the current applied index.
    pub(crate) fn begin_watch(&mut self, version: BatchVersion, keys: impl Iterator<Item = Key>) {
        let BatchVersion { import_id, batch_index, applied_index } = version;
        self.enable_tracking(applied_index);
        let watch = BatchWatch { batch_index, applied_index, key_hashes: hash_keys(keys), is_protected: true };
        self.watches.insert(hash_import(import_id), watch);
        while self.watches.len() > WATCH_COUNT_MAX
            && let Some((&import_hash, _)) = self
                .watches
                .iter()
                .filter(|(_, watch)| !watch.is_protected)
                .min_by_key(|(_, watch)| watch.applied_index)
        {
            self.watches.remove(&import_hash);
        }
    }

    /// Returns the index that the writes of a batch would get. `version` has the current applied index.
    pub(crate) fn get_start_index(&self, version: BatchVersion) -> u64 {
        let watch = self.watches.get(&hash_import(version.import_id));
        watch
            .filter(|watch| watch.batch_index == version.batch_index)
            .map_or(version.applied_index, |watch| watch.applied_index)
    }

    pub(crate) fn end_protection(&mut self, import_id: u128) {
        self.watches.entry(hash_import(import_id)).and_modify(|watch| watch.is_protected = false);
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.is_draining.get()
    }

    pub(crate) fn end_drain(&mut self) {
        self.is_draining.set(false);
    }

    pub(crate) fn has_protected_keys(&self) -> bool {
        self.watches.values().any(|watch| watch.is_protected)
    }

    pub(super) fn is_protected(&self, key: &[u8]) -> bool {
        self.blocks_write(key, u64::MAX)
    }

    /// Whether a write with `start_index` would outdate a protected batch. If so, a drain begins.
    pub(crate) fn blocks_write(&self, key: &[u8], start_index: u64) -> bool {
        let mut earlier_watches = self.watches.values().filter(|watch| watch.applied_index < start_index);
        let is_blocked =
            earlier_watches.any(|watch| watch.is_protected && watch.key_hashes.contains(&XxHash3_64::oneshot(key)));
        self.is_draining.set(self.is_draining() || is_blocked);
        is_blocked
    }

    /// Any key may have been written at `applied_index`.
    pub(super) fn record_unknown_writes(&mut self, applied_index: u64) {
        self.covered_index = self.covered_index.map(|_| applied_index);
        self.writes.clear();
        self.watches.retain(|_, watch| applied_index <= watch.applied_index);
    }

    #[inline]
    pub(super) fn record_writes(&mut self, writes: &Memtable, applied_index: u64) {
        let Some(covered_index) = &mut self.covered_index else { return };
        let (import_prefix, mut import_hash, mut start_index) = (keys::get_import_prefix(), 0, applied_index);
        for (key, _) in writes.iter_from(&import_prefix).take_while(|(key, _)| key.starts_with(&import_prefix)) {
            // The import advances or is closed.
            import_hash = XxHash3_64::oneshot(key);
            start_index = self.watches.remove(&import_hash).map_or(applied_index, |watch| watch.applied_index);
        }
        for (key, _) in writes.iter_from(&[]).take_while(|(key, _)| keys::is_record(key)) {
            let key_hash = XxHash3_64::oneshot(key);
            self.watches.retain(|_, watch| start_index <= watch.applied_index || !watch.key_hashes.contains(&key_hash));
            if self.writes.len() == WRITE_COUNT_MAX
                && let Some(oldest) = self.writes.pop_front()
            {
                *covered_index = oldest.applied_index;
            }
            self.writes.push_back(RecentWrite { applied_index, start_index, key_hash, import_hash });
        }
    }
}

#[test]
fn watches_of_killed_imports_are_bounded() {
    let mut writes = RecentWrites::default();
    for index in 0..1000 {
        let version = BatchVersion { import_id: index.into(), batch_index: 0, applied_index: index };
        writes.begin_watch(version, [keys::encode_record("p", &index.to_string())].into_iter());
        if index > 0 {
            writes.end_protection(version.import_id);
        }
    }
    assert_eq!(writes.watches.len(), WATCH_COUNT_MAX);
    assert!(writes.is_protected(&keys::encode_record("p", "0")));
}

//! The host of a stop that is atomic or runs on a partition with locks: it records accesses and detects conflicts.
//!
//! A stop runs optimistically, and its locks are granted together when it ends. A worker has no lock table, so it only
//! records, and the leader checks afterwards.

use std::collections::BTreeSet;
use std::sync::Mutex;

use meshvm_document::{find_field, measure_with_wide_ints, read_int};
use meshvm_vm::{Host, RECORD_BYTES_MAX, RecordVisitor};
use rangemap::RangeSet;

use super::host::StopHost;
use super::panics::enter_vm;
use crate::locks::{Access, FOOTPRINT_BYTES_MAX, Footprint, KeyRange, LockTable, Owner};
use crate::store::{Key, keys};

/// A larger record takes the exclusive lock for `add`. Its ints count at their widest, since pending adds change them.
const SHARED_RECORD_BYTES_MAX: usize = RECORD_BYTES_MAX / 8;

/// Beyond this, a plain stop on a worker counts as having read its whole partition.
const PLAIN_READ_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy)]
pub(super) enum LockView<'a> {
    Table(&'a LockTable),
    /// `assumed_magnitude` is an upper bound on that of the pending adds to any record.
    Worker {
        assumed_magnitude: u64,
        read_keys: &'a Mutex<RangeSet<Key>>,
    },
}

pub(crate) struct AccessTracker {
    pub owner: Owner,
    /// Whether the partition had locks or claims when the stop began.
    is_contended: bool,
    /// Without the writes, which are in the stop.
    pub footprint: Footprint,
    /// The accesses that were blocked. If there are any, the stop is void.
    pub conflicts: BTreeSet<Access>,
    /// Whether the `add` in progress is a pending add.
    is_add_pending: bool,
    /// The size of `footprint.reads`, and of the footprints of the attempt's earlier stops.
    tracked_bytes: usize,
}

impl AccessTracker {
    pub(crate) fn new(owner: Owner, is_contended: bool, earlier_bytes: usize) -> Self {
        let (footprint, conflicts) = Default::default();
        Self { owner, is_contended, footprint, conflicts, is_add_pending: false, tracked_bytes: earlier_bytes }
    }

    /// Returns the size at which the tracker stopped recording reads. An atomic program then fails.
    pub(crate) fn get_excessive_bytes(&self) -> Option<usize> {
        let bytes_max = if self.owner.id.is_atomic() { FOOTPRINT_BYTES_MAX } else { PLAIN_READ_BYTES_MAX };
        Some(self.tracked_bytes).filter(|&bytes| bytes > bytes_max)
    }
}

pub(super) struct LockingHost<'a, 'r> {
    /// Its reader includes the writes of `earlier`.
    pub records: StopHost<'a, 'r>,
    pub locks: LockView<'a>,
    /// The footprint of the attempt's earlier stops on this shard.
    pub earlier: Option<&'a Footprint>,
    pub tracker: &'a mut AccessTracker,
}

/// Applies the pending adds of `footprints` to the committed `document` of `key`.
fn apply_adds(footprints: [Option<&Footprint>; 2], key: &[u8], document: &[u8]) -> Option<Vec<u8>> {
    let mut pending = footprints.into_iter().flatten().filter_map(|footprint| footprint.adds.get(key));
    let sum = pending.next()?.apply(document)?;
    #[cfg(test)]
    tests::SUM_COUNT.set(tests::SUM_COUNT.get() + 1);
    pending.try_fold(sum, |sum, adds| adds.apply(&sum))
}

impl LockingHost<'_, '_> {
    fn create_key(&self, key: &[u8]) -> Key {
        keys::extend(self.records.partition_prefix, key)
    }

    fn check_access(&mut self, access: &Access) {
        if self.tracker.is_contended
            && let LockView::Table(locks) = self.locks
            && locks.is_blocked(access, self.tracker.owner)
        {
            self.tracker.conflicts.insert(access.clone());
        }
    }

    fn record_read(&mut self, access: Access) {
        self.check_access(&access);
        let tracker = &mut *self.tracker;
        // A plain stop holds no locks after its end, so only a worker's reads are needed later.
        let is_needed = tracker.owner.id.is_atomic() || matches!(self.locks, LockView::Worker { .. });
        if !is_needed || tracker.get_excessive_bytes().is_some() {
            return;
        }
        if let LockView::Worker { read_keys, .. } = self.locks
            && !tracker.footprint.reads.contains(&access)
        {
            let range = Some(access.to_key_range()).filter(|range| !range.is_empty());
            read_keys.lock().expect("no thread panics with the lock").extend(range);
        }
        let access_bytes = access.memory_bytes();
        if tracker.footprint.reads.insert(access) {
            tracker.tracked_bytes += access_bytes;
        }
    }

    fn record_write(&mut self, key: &str) {
        let key = self.create_key(key.as_bytes());
        self.tracker.footprint.adds.remove(&key);
        let read = Access::Read(key.clone());
        if self.tracker.get_excessive_bytes().is_none() && self.tracker.footprint.reads.remove(&read) {
            self.tracker.tracked_bytes -= read.memory_bytes();
        }
        self.check_access(&Access::Write(key));
    }

    /// Reads a record as the attempt sees it, without a lock.
    fn read_record(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        let table_key = self.create_key(key.as_bytes());
        let earlier = self.earlier.filter(|_| self.records.writes.get(&table_key).is_none());
        let footprints = [earlier, Some(&self.tracker.footprint)];
        self.records.get(key, &mut |document| {
            visit(apply_adds(footprints, &table_key, document).as_deref().unwrap_or(document));
        });
    }

    /// Whether the add succeeds whichever of the other pending adds are committed before it.
    fn is_commutative(&mut self, key: &str, field: &str, amount: i64) -> bool {
        let table_key = self.create_key(key.as_bytes());
        if self.records.writes.get(&table_key).is_some()
            || self.earlier.is_some_and(|earlier| earlier.writes.get(&table_key).is_some())
        {
            return false;
        }
        let mut committed = None;
        self.records.get(key, &mut |document| {
            let is_small = |_: &_| measure_with_wide_ints(document) <= SHARED_RECORD_BYTES_MAX;
            let value = find_field(document, field).ok().flatten().filter(is_small);
            committed = value.and_then(|value| read_int(value).ok());
        });
        let Some(committed) = committed else { return false };
        let own_magnitude = self.tracker.footprint.adds.get(&table_key).map_or(0, |adds| adds.magnitude);
        let magnitudes = [
            committed.unsigned_abs(),
            amount.unsigned_abs(),
            own_magnitude,
            match self.locks {
                LockView::Table(locks) => locks.get_added_magnitude(&table_key),
                LockView::Worker { assumed_magnitude, .. } => assumed_magnitude,
            },
        ];
        magnitudes.into_iter().fold(0, u64::saturating_add) <= i64::MAX.unsigned_abs()
    }
}

impl Host for LockingHost<'_, '_> {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        let table_key = self.create_key(key.as_bytes());
        if self.records.writes.get(&table_key).is_none() {
            self.record_read(Access::Read(table_key));
        }
        self.read_record(key, visit);
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let (footprints, partition_prefix) =
            ([self.earlier, Some(&self.tracker.footprint)], self.records.partition_prefix);
        let has_adds = footprints.iter().flatten().any(|footprint| !footprint.adds.is_empty());
        let (writes, mut last) = (&*self.records.writes, None);
        let reader = self.records.reader.overlay([writes]).with_gap_cache(self.records.gaps);
        let result = super::scan_partition(&reader, partition_prefix, prefix, start_after, |key, document| {
            let table_key = (has_adds && !visitor.is_past_end(key)).then(|| keys::extend(partition_prefix, key));
            let committed_key = table_key.filter(|table_key| writes.get(table_key).is_none());
            let sum = committed_key.and_then(|table_key| apply_adds(footprints, &table_key, document));
            self.records.scanned_bytes += key.len() + document.len();
            let flow = enter_vm(|| visitor.visit_record(key, sum.as_deref().unwrap_or(document)));
            if flow.is_break() {
                last = Some(keys::extend(partition_prefix, key));
            }
            flow
        });
        drop(reader);
        if let Err(error) = result {
            self.records.failure = Some(error);
        }
        let first = start_after.map(|key| keys::get_successor(&self.create_key(key.as_bytes()))).unwrap_or_default();
        self.record_read(Access::Scan(Box::new(KeyRange { prefix: self.create_key(prefix.as_bytes()), first, last })));
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        self.record_write(key);
        self.records.put(key, value);
    }

    fn delete(&mut self, key: &str) {
        self.record_write(key);
        self.records.delete(key);
    }

    fn begin_add(&mut self, key: &str, field: &str, amount: i64, visit: &mut dyn FnMut(&[u8])) {
        self.tracker.is_add_pending = self.is_commutative(key, field, amount);
        if !self.tracker.is_add_pending {
            return self.get(key, visit);
        }
        self.check_access(&Access::Add(self.create_key(key.as_bytes())));
        self.read_record(key, visit);
    }

    fn finish_add(&mut self, key: &str, field: &str, amount: i64, value: &[u8]) {
        if !self.tracker.is_add_pending {
            self.record_write(key);
            return self.records.finish_add(key, field, amount, value);
        }
        let table_key = self.create_key(key.as_bytes());
        let adds = self.tracker.footprint.adds.entry(table_key).or_default();
        adds.add(field, amount);
        adds.record_bytes = measure_with_wide_ints(value);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::sync::Arc;

    use meshvm_protocol::{Budget, ShardId, Status};
    use meshvm_vm::{Machine, Module, Step};

    use super::*;
    use crate::store::{Memtable, PartitionCopy, TableReader};
    use crate::token::AttemptId;

    thread_local! {
        /// The records that `apply_adds` has computed. No result or gas shows that work.
        pub(super) static SUM_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    #[test]
    fn pending_adds_are_not_applied_to_the_record_that_ends_a_scan() {
        let source = "from meshvm import add, hop, scan\ndef main(_):\n hop('p')\n add('key', 'count', 1)\n \
                      assert scan('', end_before='key') == []\n assert scan('') == [('key', {'count': 2})]";
        let module = Arc::new(Module::load(&meshvm_compiler::compile(source).unwrap()).unwrap());
        let (mut document, mut committed, copy) = (Vec::new(), Memtable::default(), PartitionCopy::default());
        meshvm_document::encode_json(br#"{"count": 1}"#, &mut document).unwrap();
        committed.put(keys::encode_record("p", "key"), document[..].into());
        let owner = Owner { priority: 0, id: AttemptId { home: ShardId(1), serial: 0, number: 1 } };
        let mut host = LockingHost {
            records: StopHost {
                reader: TableReader::from_copy(&copy).overlay([&committed]),
                partition_prefix: &keys::encode_record("p", ""),
                writes: &mut Memtable::default(),
                gaps: &mut Default::default(),
                reads: None,
                scanned_bytes: 0,
                failure: None,
            },
            locks: LockView::Table(&LockTable::default()),
            earlier: None,
            tracker: &mut AccessTracker::new(owner, false, 0),
        };
        let mut machine = Machine::new();
        machine.start(&module, Budget::default(), meshvm_document::NIL.into()).unwrap();
        let Step::Hopped(state) = machine.run(&mut host, u64::MAX) else { panic!("the program has not hopped") };
        machine.resume(&module, Budget::default(), &state).unwrap();
        let Step::Finished(outcome) = machine.run(&mut host, u64::MAX) else { panic!("the program has not finished") };
        assert_eq!((outcome.status, SUM_COUNT.get()), (Status::Completed, 1));
    }
}

//! One shard's layers of memtables over the store, and reads that merge them.

use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;
use std::{io, iter, mem};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::writes::visit_writes;
use super::{Key, LoggedValue, Memtable, Slice, Value, ValueRef, decode_writes, encode_write, keys};
use crate::error::Result;
use crate::io::{LogPosition, StoreCursor, StoreView};

/// Prefixes a table's keys in the node's store. A snapshot is installed under a new id, next to the old table.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TableId(pub u32);

impl TableId {
    const PREFIX_BYTES: usize = 1 + size_of::<u32>();

    pub(crate) fn build_store_key(self, key: &[u8]) -> SmallVec<[u8; 128]> {
        let mut store_key = SmallVec::from_slice(b"t");
        store_key.extend_from_slice(&self.0.to_be_bytes());
        store_key.extend_from_slice(key);
        store_key
    }
}

/// What one checkpoint writes of one table.
pub(crate) struct FrozenTable {
    pub id: TableId,
    memtable: Memtable,
    /// Newer than `memtable`.
    deferred_writes: Vec<u8>,
}

impl FrozenTable {
    /// Passes the writes to `visit`, as sorted runs of which the later ones win.
    pub(crate) fn visit_memtables(&self, mut visit: impl FnMut(&Memtable) -> Result<()>) -> Result<()> {
        visit(&self.memtable)?;
        visit(&decode_writes(&self.deferred_writes)?)
    }
}

/// A clone is a consistent snapshot, provided that the log from `first_log_position` is kept.
#[derive(Clone)]
pub(crate) struct Table {
    pub id: TableId,
    pub active: Memtable,
    /// Only a leader reads records. Other replicas just append their writes here, which is several times cheaper,
    /// and sort them in the checkpoint's thread, or in `index_records`.
    deferred_writes: Option<Vec<u8>>,
    /// What the checkpoint in progress is writing.
    frozen: Option<Arc<FrozenTable>>,
    /// The deferred writes of `frozen` are in `active` too.
    is_frozen_indexed: bool,
    store: Rc<dyn StoreView>,
}

impl Table {
    /// The records cannot be read until `index_records`.
    pub(crate) fn new(id: TableId, store: Rc<dyn StoreView>) -> Self {
        Self {
            id,
            active: Memtable::default(),
            deferred_writes: Some(Vec::new()),
            frozen: None,
            is_frozen_indexed: false,
            store,
        }
    }

    pub(crate) fn apply_writes(&mut self, Slice(writes): Slice<'_>) -> Result<()> {
        visit_writes(writes, |key, value| match &mut self.deferred_writes {
            Some(deferred_writes) if keys::is_record(key) => encode_write(key, value, deferred_writes),
            _ => self.active.write(key, value),
        })
    }

    /// Makes the records readable until `defer_records`.
    pub(crate) fn index_records(&mut self) -> Result<()> {
        let was_indexed = mem::replace(&mut self.is_frozen_indexed, true);
        if let Some(frozen) = self.frozen.as_ref().filter(|_| !was_indexed) {
            visit_writes(&frozen.deferred_writes, |key, value| self.active.write(key, value))?;
        }
        visit_writes(&self.deferred_writes.take().unwrap_or_default(), |key, value| self.active.write(key, value))
    }

    pub(crate) fn defer_records(&mut self) {
        self.deferred_writes.get_or_insert_default();
    }

    /// The memory that the next checkpoint would free.
    pub(crate) fn active_bytes(&self) -> usize {
        self.active.memory_bytes() + self.deferred_writes.as_ref().map_or(0, Vec::len)
    }

    /// Freezes the writes so far, except for `logged_values`, which were taken from `active` and stay in the log.
    pub(crate) fn begin_checkpoint(&mut self, logged_values: &[(Key, LoggedValue)]) -> Arc<FrozenTable> {
        assert!(self.frozen.is_none(), "a checkpoint of {:?} is already in progress", self.id);
        let deferred_writes = self.deferred_writes.as_mut().map(mem::take).unwrap_or_default();
        let frozen = FrozenTable { id: self.id, memtable: mem::take(&mut self.active), deferred_writes };
        self.is_frozen_indexed = false;
        self.restore_logged(logged_values);
        self.frozen.insert(Arc::new(frozen)).clone()
    }

    pub(crate) fn restore_logged(&mut self, logged_values: &[(Key, LoggedValue)]) {
        logged_values.iter().for_each(|(key, value)| self.active.insert_new(key.clone(), Value::Logged(*value)));
    }

    pub(crate) fn finish_checkpoint(&mut self, store: Rc<dyn StoreView>) {
        self.frozen = None;
        self.store = store;
    }

    pub(crate) fn first_log_position(&self) -> Option<LogPosition> {
        self.read().layers.iter().filter_map(|layer| layer.first_log_position()).min()
    }

    pub(crate) fn read(&self) -> TableReader<'_> {
        let has_records = self.deferred_writes.is_none();
        let reader = TableReader { id: self.id, layers: SmallVec::new(), store: &*self.store, has_records };
        reader.overlay(self.frozen.iter().map(|frozen| &frozen.memtable).chain([&self.active]))
    }

    pub(crate) fn delete_prefix(&mut self, prefix: &[u8]) -> Result<()> {
        let mut keys = Vec::new();
        self.read().scan(prefix, prefix, |key, _| {
            keys.push(Key::from_slice(key));
            Ok(ControlFlow::Continue(()))
        })?;
        keys.into_iter().for_each(|key| self.active.delete(key));
        Ok(())
    }
}

pub(crate) struct TableReader<'a> {
    id: TableId,
    /// The oldest first.
    layers: SmallVec<[&'a Memtable; 8]>,
    store: &'a dyn StoreView,
    has_records: bool,
}

struct EmptyStore;

impl StoreView for EmptyStore {
    fn get(&self, _: &[u8]) -> io::Result<Option<&[u8]>> {
        Ok(None)
    }

    fn scan(&self, _: &[u8]) -> io::Result<StoreCursor<'_>> {
        Ok(Box::new(iter::empty()))
    }
}

impl<'a> TableReader<'a> {
    pub(crate) fn from_memtable(memtable: &'a Memtable) -> Self {
        Self {
            id: TableId::default(),
            layers: SmallVec::from_slice(&[memtable]),
            store: &EmptyStore,
            has_records: true,
        }
    }

    /// Adds newer layers, the oldest first.
    pub(crate) fn overlay<'b>(&self, layers: impl IntoIterator<Item = &'b Memtable>) -> TableReader<'b>
    where
        'a: 'b,
    {
        let mut reader = TableReader {
            id: self.id,
            layers: SmallVec::from_slice(&self.layers[..]),
            store: self.store,
            has_records: self.has_records,
        };
        reader.layers.extend(layers.into_iter().filter(|layer| !layer.is_empty()));
        reader
    }

    pub(crate) fn get(&self, key: &[u8]) -> Result<Option<ValueRef<'a>>> {
        assert!(self.has_records || !keys::is_record(key), "the records of {:?} are not indexed", self.id);
        match self.layers.iter().rev().find_map(|layer| layer.get(key)) {
            Some(value) => Ok(value),
            None => Ok(self.store.get(&self.id.build_store_key(key))?.map(ValueRef::Inline)),
        }
    }

    pub(crate) fn get_inline(&self, key: &[u8]) -> Result<Option<&'a [u8]>> {
        Ok(self.get(key)?.map(ValueRef::expect_inline))
    }

    /// Visits, in order, the keys that start with `prefix` and are not less than `first_key`.
    pub(crate) fn scan(
        &self,
        prefix: &[u8],
        first_key: &[u8],
        mut visit: impl FnMut(&'a [u8], ValueRef<'a>) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        let needs_records = prefix.is_empty() || keys::is_record(prefix);
        assert!(self.has_records || !needs_records, "the records of {:?} are not indexed", self.id);
        let first_key = first_key.max(prefix);
        // Each cursor is a layer's next slot and the rest. Newer layers come first, so they win ties.
        let mut cursors: SmallVec<[_; 4]> = SmallVec::new();
        for layer in self.layers.iter().rev() {
            let mut rest = layer.iter_from(first_key).take_while(|(key, _)| key.starts_with(prefix));
            cursors.extend(rest.next().map(|head| (head, rest)));
        }
        let store_prefix = self.id.build_store_key(prefix);
        let mut store_cursor = self.store.scan(&self.id.build_store_key(first_key))?;
        let mut read_stored = || -> Result<_> {
            let stored = store_cursor.next().transpose()?.filter(|(key, _)| key.starts_with(&store_prefix));
            Ok(stored.map(|(key, value)| (&key[TableId::PREFIX_BYTES..], value)))
        };
        let mut stored = read_stored()?;
        loop {
            let recent = cursors.iter().map(|(head, _)| *head).min_by_key(|(key, _)| *key);
            while let Some((key, value)) = stored {
                let order = recent.map(|(recent_key, _)| key.cmp(recent_key));
                if order.is_some_and(|order| order.is_gt()) {
                    break;
                }
                if order.is_none_or(|order| order.is_lt()) && visit(key, ValueRef::Inline(value))?.is_break() {
                    return Ok(());
                }
                stored = read_stored()?;
            }
            let Some((key, value)) = recent else { return Ok(()) };
            if let Some(value) = value
                && visit(key, value)?.is_break()
            {
                return Ok(());
            }
            cursors.retain(|(head, rest)| head.0 != key || rest.next().map(|next| *head = next).is_some());
        }
    }
}

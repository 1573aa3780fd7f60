//! Reads of the store that fail instead of waiting for the disk, and the queue in which their callers wait.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;

use super::{TableId, keys};
use crate::io::{LoadSequence, StoreCursor, StoreView};

/// After this many loads for one stop or request, it reads with blocking. That bounds its repeated work, and it
/// proceeds also if the loaded pages are evicted at once.
pub(crate) const LOAD_COUNT_MAX: u8 = 32;
/// A scan first requires this many bytes to be resident, and doubles that whenever it has read half.
const FIRST_SCAN_BYTES: usize = 32 << 10;

/// Forwards to `store`. Within `call_without_blocking`, a read of records that are not resident fails.
#[derive(Clone)]
pub(super) struct NonBlockingStore {
    store: Rc<dyn StoreView>,
    is_enabled: Cell<bool>,
    last_load: Cell<Option<LoadSequence>>,
}

impl NonBlockingStore {
    pub(super) fn new(store: Rc<dyn StoreView>) -> Self {
        Self { store, is_enabled: false.into(), last_load: None.into() }
    }

    pub(super) fn call_without_blocking<T>(&self, read: impl FnOnce() -> T) -> Result<T, LoadSequence> {
        self.is_enabled.set(true);
        let result = read();
        self.is_enabled.set(false);
        self.last_load.take().map_or(Ok(result), Err)
    }

    fn require_resident(&self, first_key: &[u8], bytes_max: usize) -> io::Result<()> {
        let Some(partition) = keys::get_partition_prefix(&first_key[TableId::PREFIX_BYTES..]) else { return Ok(()) };
        let prefix = &first_key[..TableId::PREFIX_BYTES + partition.len()];
        let Some(load) = self.store.prefetch(first_key, prefix, bytes_max) else { return Ok(()) };
        self.last_load.set(Some(load));
        Err(io::ErrorKind::WouldBlock.into())
    }
}

impl StoreView for NonBlockingStore {
    fn get(&self, key: &[u8]) -> io::Result<Option<&[u8]>> {
        if self.is_enabled.get() {
            self.require_resident(key, 0)?;
        }
        self.store.get(key)
    }

    fn scan(&self, first_key: &[u8]) -> io::Result<StoreCursor<'_>> {
        if !self.is_enabled.get() {
            return self.store.scan(first_key);
        }
        self.require_resident(first_key, FIRST_SCAN_BYTES)?;
        let (mut read_bytes, mut resident_bytes) = (0, FIRST_SCAN_BYTES);
        Ok(Box::new(self.store.scan(first_key)?.map(move |entry| {
            let (key, value) = entry?;
            read_bytes += key.len() + value.len();
            // The store counts some bytes per entry that this does not see.
            if read_bytes >= resident_bytes / 2 {
                self.require_resident(key, resident_bytes * 3 / 2)?;
                resident_bytes *= 2;
            }
            Ok((key, value))
        })))
    }

    fn prefetch(&self, first_key: &[u8], prefix: &[u8], bytes_max: usize) -> Option<LoadSequence> {
        self.store.prefetch(first_key, prefix, bytes_max)
    }
}

/// Items that wait for loads, which finish in order.
pub(crate) struct LoadQueue<T>(VecDeque<(LoadSequence, T)>);

impl<T> Default for LoadQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> LoadQueue<T> {
    pub(crate) fn push(&mut self, load: LoadSequence, item: T) {
        self.0.push_back((load, item));
    }

    pub(crate) fn pop_loaded(&mut self, finished_load: LoadSequence) -> Option<T> {
        self.0.pop_front_if(|(load, _)| *load <= finished_load).map(|(_, item)| item)
    }

    pub(crate) fn iter(&self) -> impl ExactSizeIterator<Item = &T> {
        self.0.iter().map(|(_, item)| item)
    }
}

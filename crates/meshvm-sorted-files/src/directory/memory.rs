//! A directory in memory, with a page cache, power losses, failures and a capacity. It is deterministic.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use rand::Rng;

use super::{Directory, ReadableFile, WritableFile};
use crate::lock;

/// The unit of torn writes and of the page cache. It is small, so that small files have many.
const PAGE_BYTES: usize = 128;

#[derive(Clone, Default)]
struct Content {
    bytes: Arc<Vec<u8>>,
    synced_length: usize,
    evicted_pages: BTreeSet<usize>,
}

type Inode = Arc<Mutex<Content>>;

#[derive(Default)]
struct State {
    names: BTreeMap<String, Inode>,
    durable_names: BTreeMap<String, Inode>,
    /// The names that have been bound or removed since the last sync, in order.
    unsynced_changes: Vec<(String, Option<Inode>)>,
    /// After this many more changes and syncs, all of them fail.
    remaining_operation_count: Option<u64>,
    /// The same for reads.
    remaining_read_count: Option<u64>,
    capacity: Option<u64>,
    read_count: u64,
    written_bytes: u64,
}

impl State {
    fn begin_operation(&mut self) -> io::Result<()> {
        decrement_limit(&mut self.remaining_operation_count)
    }

    fn bind_name(&mut self, name: &str, inode: Option<Inode>) {
        apply_change(&mut self.names, name, inode.clone());
        self.unsynced_changes.push((name.into(), inode));
    }

    fn get_inode(&self, name: &str) -> io::Result<Inode> {
        self.names.get(name).cloned().ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    fn count_bytes(&self) -> u64 {
        self.names.values().map(|inode| lock(inode).bytes.len() as u64).sum()
    }
}

fn decrement_limit(remaining_count: &mut Option<u64>) -> io::Result<()> {
    if let Some(count) = remaining_count {
        *count = count.checked_sub(1).ok_or_else(|| io::Error::other("the simulated disk has failed"))?;
    }
    Ok(())
}

fn apply_change(names: &mut BTreeMap<String, Inode>, name: &str, inode: Option<Inode>) {
    match inode {
        Some(inode) => names.insert(name.into(), inode),
        None => names.remove(name),
    };
}

/// A handle, whose clones share the files.
#[derive(Clone, Default)]
pub struct MemoryDirectory(Arc<Mutex<State>>);

impl MemoryDirectory {
    /// Returns an independent directory with the same files, as durable as these. It shares their bytes.
    pub fn copy(&self) -> Self {
        let state = lock(&self.0);
        let mut copies = BTreeMap::new();
        let mut copy_inode = |inode: &Inode| {
            let copy = copies.entry(Arc::as_ptr(inode)).or_insert_with(|| Arc::new(Mutex::new(lock(inode).clone())));
            Inode::clone(copy)
        };
        let [names, durable_names] = [&state.names, &state.durable_names]
            .map(|names| names.iter().map(|(name, inode)| (name.clone(), copy_inode(inode))).collect());
        let changes =
            state.unsynced_changes.iter().map(|(name, inode)| (name.clone(), inode.as_ref().map(&mut copy_inode)));
        let unsynced_changes = changes.collect();
        Self(Arc::new(Mutex::new(State { names, durable_names, unsynced_changes, ..State::default() })))
    }

    /// Keeps a random subset of the unsynced changes of names and of the unsynced pages, and empties the page cache.
    pub fn lose_power(&self, random: &mut impl Rng) {
        let state = &mut *lock(&self.0);
        let survival_probability = [0.0, 0.5, 1.0][random.random_range(0..3)];
        for (name, inode) in state.unsynced_changes.drain(..) {
            if random.random_bool(survival_probability) {
                apply_change(&mut state.durable_names, &name, inode);
            }
        }
        for inode in state.durable_names.values() {
            let content = &mut *lock(inode);
            if content.synced_length < content.bytes.len() {
                let bytes = Arc::make_mut(&mut content.bytes);
                if random.random() {
                    bytes.truncate(random.random_range(content.synced_length..=bytes.len()));
                }
                let lost_pages = bytes[content.synced_length..].chunks_mut(PAGE_BYTES).filter(|_| random.random());
                lost_pages.for_each(|page| page.fill(0));
                content.synced_length = bytes.len();
            }
            content.evicted_pages = (0..content.bytes.len().div_ceil(PAGE_BYTES)).collect();
        }
        state.names = state.durable_names.clone();
        (state.remaining_operation_count, state.remaining_read_count) = (None, None);
    }

    /// Lets `operation_count` more changes and syncs succeed, and makes all later ones fail. `None` ends that.
    pub fn fail_after(&self, operation_count: Option<u64>) {
        lock(&self.0).remaining_operation_count = operation_count;
    }

    /// Like [`Self::fail_after`], for reads.
    pub fn fail_reads_after(&self, read_count: Option<u64>) {
        lock(&self.0).remaining_read_count = read_count;
    }

    /// An append beyond `byte_count` in all files writes what fits, and fails with `StorageFull`.
    pub fn set_capacity(&self, byte_count: Option<u64>) {
        lock(&self.0).capacity = byte_count;
    }

    /// Empties the page cache.
    pub fn evict_pages(&self) {
        for inode in lock(&self.0).names.values() {
            let content = &mut *lock(inode);
            content.evicted_pages = (0..content.synced_length.div_ceil(PAGE_BYTES)).collect();
        }
    }

    /// Changes the bytes of a file in place, durably. Open files see the change.
    pub fn modify_file<T>(&self, name: &str, modify: impl FnOnce(&mut Vec<u8>) -> T) -> io::Result<T> {
        let inode = lock(&self.0).get_inode(name)?;
        let content = &mut *lock(&inode);
        let result = modify(Arc::make_mut(&mut content.bytes));
        content.synced_length = content.bytes.len();
        Ok(result)
    }

    pub fn get_byte_count(&self) -> u64 {
        lock(&self.0).count_bytes()
    }

    pub fn get_read_count(&self) -> u64 {
        lock(&self.0).read_count
    }

    pub fn get_written_bytes(&self) -> u64 {
        lock(&self.0).written_bytes
    }
}

impl Directory for MemoryDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        let (mut state, inode) = (lock(&self.0), Inode::default());
        state.begin_operation()?;
        state.bind_name(name, Some(inode.clone()));
        Ok(Box::new(MemoryFile { directory: self.clone(), inode }))
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadableFile>> {
        Ok(Arc::new(MemoryFile { directory: self.clone(), inode: lock(&self.0).get_inode(name)? }))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.begin_operation()?;
        let inode = state.get_inode(name)?;
        state.bind_name(name, None);
        state.bind_name(new_name, Some(inode));
        Ok(())
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let mut state = lock(&self.0);
        state.begin_operation()?;
        state.get_inode(name)?;
        state.bind_name(name, None);
        Ok(())
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        Ok(lock(&self.0).names.keys().cloned().collect())
    }

    fn sync(&self) -> io::Result<()> {
        let state = &mut *lock(&self.0);
        state.begin_operation()?;
        for (name, inode) in state.unsynced_changes.drain(..) {
            apply_change(&mut state.durable_names, &name, inode);
        }
        Ok(())
    }
}

/// The type of the files that a [`MemoryDirectory`] opens.
pub struct MemoryFile {
    directory: MemoryDirectory,
    inode: Inode,
}

fn get_pages(offset: u64, length: usize) -> Range<usize> {
    offset as usize / PAGE_BYTES..(offset as usize + length).div_ceil(PAGE_BYTES)
}

impl WritableFile for MemoryFile {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut state = lock(&self.directory.0);
        state.begin_operation()?;
        let free_bytes = state.capacity.map_or(u64::MAX, |capacity| capacity.saturating_sub(state.count_bytes()));
        let length = free_bytes.min(bytes.len() as u64);
        state.written_bytes += length;
        Arc::make_mut(&mut lock(&self.inode).bytes).extend_from_slice(&bytes[..length as usize]);
        if length < bytes.len() as u64 { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&mut self) -> io::Result<()> {
        lock(&self.directory.0).begin_operation()?;
        let content = &mut *lock(&self.inode);
        content.synced_length = content.bytes.len();
        Ok(())
    }
}

impl ReadableFile for MemoryFile {
    /// Also loads the pages into the page cache.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let mut state = lock(&self.directory.0);
        decrement_limit(&mut state.remaining_read_count)?;
        state.read_count += 1;
        let content = &mut *lock(&self.inode);
        let bytes = content.bytes.get(offset as usize..).and_then(|bytes| bytes.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        if !content.evicted_pages.is_empty() {
            get_pages(offset, buffer.len()).for_each(|page| _ = content.evicted_pages.remove(&page));
        }
        Ok(())
    }

    fn read_resident_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        let content = lock(&self.inode);
        let is_in_bounds = offset as usize + buffer.len() <= content.bytes.len();
        if is_in_bounds && content.evicted_pages.range(get_pages(offset, buffer.len())).next().is_some() {
            return Ok(false);
        }
        drop(content);
        self.read_at(offset, buffer).map(|()| true)
    }
}

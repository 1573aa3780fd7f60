//! Counts the reads of a simulated disk, and makes one of them fail or return wrong bytes.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use meshvm_sorted_files::{Directory, MemoryDirectory, ReadableFile, WritableFile};

#[derive(Default)]
pub(crate) struct ReadState {
    /// The number of reads that succeed before an injected error.
    pub(crate) reads_until_error: Option<u32>,
    pub(crate) has_injected_error: bool,
    /// The number of reads of record files that precede one with a flipped bit, and a number that selects the bit.
    pub(crate) pending_damage: Option<(u32, usize)>,
    pub(crate) has_injected_damage: bool,
    /// The reads of record files that may wait for the disk, and those that may not.
    pub(crate) blocking_read_count: u64,
    pub(crate) non_blocking_read_count: u64,
}

/// A handle that the log, the store and the record files of one disk share.
#[derive(Clone, Default)]
pub(crate) struct ReadMonitor(Arc<Mutex<ReadState>>);

impl ReadMonitor {
    pub(crate) fn lock(&self) -> MutexGuard<'_, ReadState> {
        self.0.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn begin_read(&self) -> io::Result<()> {
        let mut state = self.lock();
        let Some(count) = state.reads_until_error else { return Ok(()) };
        state.reads_until_error = count.checked_sub(1);
        state.has_injected_error |= count == 0;
        if count == 0 { Err(io::Error::other("injected read error")) } else { Ok(()) }
    }

    fn inject_damage(&self, buffer: &mut [u8]) {
        let mut state = self.lock();
        let Some((count, bit_index)) = state.pending_damage else { return };
        state.pending_damage = count.checked_sub(1).map(|count| (count, bit_index));
        if count == 0 {
            buffer[bit_index / 8 % buffer.len()] ^= 1 << (bit_index % 8);
            state.has_injected_damage = true;
        }
    }
}

pub(crate) struct MonitoredDirectory(pub(crate) MemoryDirectory, pub(crate) ReadMonitor);

impl Directory for MonitoredDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        self.0.create_file(name)
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadableFile>> {
        Ok(Arc::new(MonitoredFile(self.0.open_file(name)?, self.1.clone())))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        self.0.list_files()
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

struct MonitoredFile(Arc<dyn ReadableFile>, ReadMonitor);

impl ReadableFile for MonitoredFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.1.lock().blocking_read_count += 1;
        self.1.begin_read().and_then(|()| self.0.read_at(offset, buffer))?;
        self.1.inject_damage(buffer);
        Ok(())
    }

    fn read_resident_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.1.lock().non_blocking_read_count += 1;
        let is_resident = self.1.begin_read().and_then(|()| self.0.read_resident_at(offset, buffer))?;
        if is_resident {
            self.1.inject_damage(buffer);
        }
        Ok(is_resident)
    }
}

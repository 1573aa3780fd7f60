//! The directory that the shards of a node share, and the lifetime of its files.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, Weak};

use twox_hash::XxHash3_128;

use crate::cache::BlockCache;
use crate::codec::Dictionary;
use crate::directory::{Directory, WritableFile};
use crate::error::Result;
use crate::file::{FILE_EXTENSION, FileReference, SortedFile};
use crate::lock;
use crate::options::Options;

const TEMPORARY_EXTENSION: &str = ".partial";
/// A sync of more would delay the syncs of the log, which shares the disk.
const UNSYNCED_BYTES_MAX: usize = 2 << 20;

/// Keeps the file of one name from being removed.
pub(crate) type NamePin = Arc<()>;

pub(crate) struct Shared {
    pub directory: Arc<dyn Directory>,
    options: Options,
    pins: Mutex<BTreeMap<String, Weak<()>>>,
    dictionaries: Mutex<BTreeMap<u128, Weak<Dictionary>>>,
    temporary_count: AtomicU64,
    pub cache: Mutex<BlockCache>,
    pub index_bytes: AtomicUsize,
}

/// A handle, whose clones share everything. A directory must have only one store at a time.
#[derive(Clone)]
pub struct FileStore {
    pub(crate) shared: Arc<Shared>,
}

impl FileStore {
    pub fn new(directory: Arc<dyn Directory>, options: Options) -> Self {
        let shared = Shared {
            directory,
            cache: Mutex::new(BlockCache::new(options.cache_bytes)),
            options,
            pins: Mutex::default(),
            dictionaries: Mutex::default(),
            temporary_count: 0.into(),

            index_bytes: 0.into(),
        };
        Self { shared: Arc::new(shared) }
    }

    pub fn get_options(&self) -> &Options {
        &self.shared.options
    }

    /// The memory of the indexes, filters and dictionaries of all open files, and of the block cache.
    pub fn get_heap_bytes(&self) -> usize {
        let dictionaries = lock(&self.shared.dictionaries);
        let dictionary_bytes: usize =
            dictionaries.values().filter_map(Weak::upgrade).map(|dictionary| dictionary.get_heap_bytes()).sum();
        self.shared.index_bytes.load(Ordering::Relaxed) + dictionary_bytes + lock(&self.shared.cache).get_heap_bytes()
    }

    fn pin_name(&self, name: &str) -> NamePin {
        let mut pins = lock(&self.shared.pins);
        pins.get(name).and_then(Weak::upgrade).unwrap_or_else(|| {
            let pin = NamePin::default();
            pins.insert(name.into(), Arc::downgrade(&pin));
            pin
        })
    }

    pub(crate) fn load_dictionary(&self, bytes: Vec<u8>) -> Option<Arc<Dictionary>> {
        let hash = XxHash3_128::oneshot(&bytes);
        let loaded = lock(&self.shared.dictionaries).get(&hash).and_then(Weak::upgrade);
        loaded.or_else(|| {
            let dictionary = Arc::new(Dictionary::load(bytes)?);
            let mut dictionaries = lock(&self.shared.dictionaries);
            dictionaries.retain(|_, dictionary| dictionary.strong_count() > 0);
            dictionaries.insert(hash, Arc::downgrade(&dictionary));
            Some(dictionary)
        })
    }

    /// Opens a file that is known to be durable, and verifies its footer. A missing file is damage.
    pub fn open_file(&self, reference: FileReference) -> Result<Arc<SortedFile>> {
        let name = reference.get_name();
        let pin = self.pin_name(&name);
        let handle = self.shared.directory.open_file(&name).map_err(|error| reference.convert_read_error(error))?;
        SortedFile::open(self, reference, handle, pin).map(Arc::new)
    }

    pub(crate) fn create_temporary_file(&self) -> Result<TemporaryFile> {
        let name = format!("{}{TEMPORARY_EXTENSION}", self.shared.temporary_count.fetch_add(1, Ordering::Relaxed));
        let pin = self.pin_name(&name);
        let output = self.shared.directory.create_file(&name)?;
        Ok(TemporaryFile { store: self.clone(), name, pin, output, byte_count: 0, unsynced_bytes: 0 })
    }

    /// Removes the files that no value of this crate uses, and returns their number. The caller must hold a
    /// [`crate::FileSet`] or [`crate::Run`] for everything that it could open after a crash.
    pub fn remove_unreferenced_files(&self) -> Result<usize> {
        let mut removed_count = 0;
        for name in self.shared.directory.list_files()? {
            // The lock keeps a writer from publishing a file of this name between the check and the removal.
            let pins = lock(&self.shared.pins);
            let is_pinned = pins.get(&name).is_some_and(|pin| pin.strong_count() > 0);
            if !is_pinned && (name.ends_with(FILE_EXTENSION) || name.ends_with(TEMPORARY_EXTENSION)) {
                match self.shared.directory.remove_file(&name) {
                    Ok(()) => removed_count += 1,
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    Err(error) => return Err(error.into()),
                }
            }
        }
        lock(&self.shared.pins).retain(|_, pin| pin.strong_count() > 0);
        Ok(removed_count)
    }
}

/// A file that has no final name yet. If it is dropped, [`FileStore::remove_unreferenced_files`] removes it.
pub(crate) struct TemporaryFile {
    store: FileStore,
    name: String,
    pin: NamePin,
    output: Box<dyn WritableFile>,
    pub byte_count: u64,
    unsynced_bytes: usize,
}

impl TemporaryFile {
    pub(crate) fn append(&mut self, bytes: &[u8]) -> Result<()> {
        if self.unsynced_bytes >= UNSYNCED_BYTES_MAX {
            self.output.sync()?;
            self.unsynced_bytes = 0;
        }
        self.output.append(bytes)?;
        self.byte_count += bytes.len() as u64;
        self.unsynced_bytes += bytes.len();
        Ok(())
    }

    pub(crate) fn verify(&self, reference: FileReference) -> Result<()> {
        let handle = self.store.shared.directory.open_file(&self.name)?;
        SortedFile::open(&self.store, reference, handle, self.pin.clone())?.verify()
    }

    /// Gives the file its final name, which is durable after the next sync of the directory. That name may belong to
    /// a committed file with the same content, so the content is synced first.
    pub(crate) fn publish(mut self, reference: FileReference) -> Result<Arc<SortedFile>> {
        self.output.sync()?;
        let name = reference.get_name();
        let _pin = self.store.pin_name(&name);
        self.store.shared.directory.rename_file(&self.name, &name)?;
        self.store.open_file(reference)
    }
}

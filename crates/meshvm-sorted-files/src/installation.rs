//! Files that are built in memory, travel as one byte string, and are added to a file set one at a time.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use twox_hash::XxHash3_128;

use crate::directory::{MemoryDirectory, ReadableFile};
use crate::error::{Error, Result};
use crate::file::{FileReference, ReadMode, SortedFile};
use crate::file_set::FileSet;
use crate::file_store::FileStore;
use crate::footer::decode_footer_length;
use crate::options::Options;
use crate::run::Run;
use crate::run_writer::RunWriter;

/// The cache of decoded blocks of each file in memory.
const CACHE_BYTES: usize = 256 << 10;

struct MemoryBytes<B>(B);

impl<B: AsRef<[u8]> + Send + Sync + 'static> ReadableFile for MemoryBytes<B> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bytes = self.0.as_ref().get(offset as usize..).and_then(|rest| rest.get(..buffer.len()));
        buffer.copy_from_slice(bytes.ok_or(io::ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn read_resident_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        self.read_at(offset, buffer).map(|()| true)
    }
}

fn create_memory_store(options: Options) -> FileStore {
    FileStore::new(Arc::new(MemoryDirectory::default()), Options { cache_bytes: CACHE_BYTES, ..options })
}

impl SortedFile {
    /// Verifies every byte. Refuses a file with tombstones, which may be right only above the files of its own list.
    pub fn from_bytes(bytes: impl AsRef<[u8]> + Send + Sync + 'static) -> Result<Arc<Self>> {
        let file = Self::open_copy(bytes)?;
        if file.tombstone_count > 0 {
            return Err(Error::InvalidInput(format!(
                "the record file {} has tombstones",
                file.get_reference().get_name()
            )));
        }
        Ok(file)
    }

    /// Like [`Self::from_bytes`], for the [`Self::read_content`] of any file.
    pub fn open_copy(bytes: impl AsRef<[u8]> + Send + Sync + 'static) -> Result<Arc<Self>> {
        let content = bytes.as_ref();
        let footer_length = content.last_chunk().and_then(decode_footer_length);
        let footer = footer_length.and_then(|length| content.get(content.len().checked_sub(length)?..));
        let footer = footer.ok_or_else(|| Error::InvalidInput("the record file has no footer".into()))?;
        let reference = FileReference { hash: XxHash3_128::oneshot(footer), byte_count: content.len() as u64 };
        let store = create_memory_store(Options::default());
        let file = Self::open(&store, reference, Arc::new(MemoryBytes(bytes)), Arc::default())?;
        file.verify()?;
        Ok(Arc::new(file))
    }

    /// Returns all bytes of the file, verified.
    pub fn read_content(&self) -> Result<Vec<u8>> {
        let mut content = Vec::with_capacity(self.get_reference().byte_count as usize);
        self.visit_bytes(|bytes| {
            content.extend_from_slice(bytes);
            Ok(())
        })?;
        Ok(content)
    }

    /// Calls `visit` with all bytes of the file, in parts.
    fn visit_bytes(&self, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut offset = 0;
        while offset < self.get_reference().byte_count {
            let bytes = self.read_bytes(offset, 1 << 20, ReadMode::Background)?;
            offset += bytes.len() as u64;
            visit(&bytes)?;
        }
        Ok(())
    }

    /// Includes the keys of all entries.
    pub fn get_key_range(&self) -> Range<&[u8]> {
        &self.first_key[..]..&self.index.end_key[..]
    }

    pub fn get_put_count(&self) -> u64 {
        self.put_count
    }
}

impl FileStore {
    /// Returns a durable copy of `file`, which belongs to another store.
    pub fn copy_file(&self, file: &SortedFile) -> Result<Arc<SortedFile>> {
        let mut copy = self.receive_file(file.get_reference())?;
        file.visit_bytes(|bytes| copy.append(bytes))?;
        copy.finish()
    }
}

impl Run {
    fn overlaps(&self, keys: &Range<&[u8]>) -> bool {
        self.files.get(self.find_file(keys.start)).is_some_and(|file| &file.first_key[..] < keys.end)
    }

    /// `file` must not overlap the run.
    fn insert_file(&self, file: Arc<SortedFile>) -> Self {
        let mut files = self.files.to_vec();
        files.insert(self.find_file(&file.first_key), file);
        Self { files: files.into() }
    }
}

impl FileSet {
    /// Returns a set with the records of `file`, which has no tombstones, above all records of this one.
    ///
    /// The file joins the base if it overlaps no run, and else the newest delta if it does not overlap that. So a sequence of
    /// files with ascending keys adds at most one delta. A merge of the run that it joins starts again.
    pub fn add_file(&self, file: Arc<SortedFile>) -> Self {
        let (keys, mut set) = (file.get_key_range(), self.add_run(Run { files: [file.clone()].into() }));
        let mut deltas = self.deltas.to_vec();
        if !self.iter_runs().any(|run| run.overlaps(&keys)) {
            // This abandons a merge of deltas, whose range tombstones would be right only above the old base.
            deltas.iter_mut().for_each(|delta| delta.header.id = delta.header.id.wrapping_add(set.content_id));
            (set.base, set.deltas) = (self.base.insert_file(file), deltas.into());
        } else if let Some(newest) = deltas.last_mut().filter(|delta| !delta.run.overlaps(&keys)) {
            (newest.header.id, newest.run) = (set.content_id, newest.run.insert_file(file));
            set.deltas = deltas.into();
        }
        set
    }
}

/// Like a [`RunWriter`], but it returns each file's bytes for [`SortedFile::from_bytes`], and holds only one file.
pub struct MemoryRunWriter {
    store: FileStore,
    writer: RunWriter,
}

impl MemoryRunWriter {
    /// See [`RunWriter::new`].
    pub fn new(options: Options, is_delta: bool) -> Self {
        let store = create_memory_store(options);
        Self { writer: RunWriter::new(&store, is_delta), store }
    }

    /// Keys must ascend. Returns the file that has ended before this record, if any.
    pub fn push(&mut self, key: &[u8], value: &[u8]) -> Result<Option<Vec<u8>>> {
        self.writer.push(key, Some(value))?;
        self.writer.files.pop().map(|file| take_bytes(file, &self.store)).transpose()
    }

    /// Returns the last file, unless the writer has got no record.
    pub fn finish(self) -> Result<Option<Vec<u8>>> {
        self.writer.finish()?.files.first().map(|file| take_bytes(file.clone(), &self.store)).transpose()
    }
}

fn take_bytes(file: Arc<SortedFile>, store: &FileStore) -> Result<Vec<u8>> {
    let content = file.read_content()?;
    drop(file);
    store.remove_unreferenced_files()?;
    // A directory in memory keeps removed files until then.
    store.shared.directory.sync()?;
    Ok(content)
}

//! The file operations that the store needs.

mod memory;
mod os;

use std::any::Any;
use std::io;
use std::sync::Arc;

pub use self::memory::{MemoryDirectory, MemoryFile};
pub use self::os::{OsDirectory, OsFile};

/// A flat directory. Changes of names are durable only after [`Directory::sync`].
pub trait Directory: Send + Sync {
    /// Replaces any file of that name.
    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>>;

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadableFile>>;

    /// Replaces any file named `new_name`, atomically.
    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()>;

    fn remove_file(&self, name: &str) -> io::Result<()>;

    fn list_files(&self) -> io::Result<Vec<String>>;

    fn sync(&self) -> io::Result<()>;
}

pub trait WritableFile: Send {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()>;

    fn sync(&mut self) -> io::Result<()>;
}

/// It may be opened again for any read, so its name must stay, and may be replaced only by the same content.
pub trait ReadableFile: Any + Send + Sync {
    /// Fills `buffer`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()>;

    /// Like [`Self::read_at`], but returns false instead of waiting for the disk.
    fn read_resident_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool>;
}

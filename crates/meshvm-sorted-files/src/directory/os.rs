//! A directory of the operating system.

use std::fs::DirBuilder;
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use fs_err::os::unix::fs::OpenOptionsExt;
use fs_err::{self as fs, File};

use super::{Directory, ReadableFile, WritableFile};

pub struct OsDirectory {
    path: PathBuf,
}

impl OsDirectory {
    /// Creates the directory, durably, if it is missing. Its parent must exist.
    pub fn open(path: &Path) -> io::Result<Self> {
        match DirBuilder::new().mode(0o700).create(path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                return Err(io::Error::new(error.kind(), format!("failed to create directory {path:?}: {error}")));
            }
            _ => File::open(path.join(".."))?.sync_all()?,
        }
        Ok(Self { path: path.into() })
    }
}

impl Directory for OsDirectory {
    fn create_file(&self, name: &str) -> io::Result<Box<dyn WritableFile>> {
        // Truncating a leftover would be wrong if a crash had left it with a second name.
        match self.remove_file(name) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(Box::new(File::options().write(true).create_new(true).mode(0o600).open(self.path.join(name))?)),
        }
    }

    fn open_file(&self, name: &str) -> io::Result<Arc<dyn ReadableFile>> {
        let file = File::open(self.path.join(name))?.into_file();
        // Scans read ahead by themselves, and a read of one partition should load only its pages.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
        Ok(Arc::new(OsFile(Arc::new(file))))
    }

    fn rename_file(&self, name: &str, new_name: &str) -> io::Result<()> {
        fs::rename(self.path.join(name), self.path.join(new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    fn list_files(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn sync(&self) -> io::Result<()> {
        File::open(&self.path)?.sync_all()
    }
}

impl WritableFile for File {
    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.write_all(bytes)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }
}

/// The type of the files that an [`OsDirectory`] opens.
pub struct OsFile(pub Arc<std::fs::File>);

impl ReadableFile for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_exact_at(buffer, offset)
    }

    fn read_resident_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        #[cfg(target_os = "linux")]
        {
            use rustix::io::{Errno, ReadWriteFlags, preadv2};
            match preadv2(&*self.0, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
                Ok(length) if length == buffer.len() => return Ok(true),
                Ok(_) if self.0.metadata()?.len() < offset + buffer.len() as u64 => {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                Ok(_) | Err(Errno::AGAIN | Errno::INTR) => return Ok(false),
                // File systems such as tmpfs do not support the flag.
                Err(Errno::OPNOTSUPP | Errno::NOSYS) => {}
                Err(error) => return Err(error.into()),
            }
        }
        self.read_at(offset, buffer).map(|()| true)
    }
}

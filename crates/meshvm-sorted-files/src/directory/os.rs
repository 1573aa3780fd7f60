//! A directory of the operating system.

use std::fs::DirBuilder;
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};

use fs_err::os::unix::fs::OpenOptionsExt;
use fs_err::{self as fs, File};

use super::{Directory, ReadableFile, WritableFile};

pub struct OsDirectory {
    path: PathBuf,
    descriptors: DescriptorBudget,
}

#[derive(Clone)]
struct DescriptorBudget {
    count_max: usize,
    /// Each kept descriptor holds one weak reference.
    counter: Arc<()>,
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
        Ok(Self { path: path.into(), descriptors: DescriptorBudget { count_max: usize::MAX, counter: Arc::default() } })
    }

    /// Only about `count_max` readable files keep a descriptor. Each read of any other file opens it.
    pub fn with_descriptor_limit(mut self, count_max: usize) -> Self {
        self.descriptors.count_max = count_max;
        self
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
        let file = OsFile { path: self.path.join(name), budget: self.descriptors.clone(), kept: OnceLock::new() };
        file.open_descriptor()?;
        Ok(Arc::new(file))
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
pub struct OsFile {
    path: PathBuf,
    budget: DescriptorBudget,
    kept: OnceLock<(Arc<std::fs::File>, Weak<()>)>,
}

impl OsFile {
    /// The result may be outside the directory's descriptor limit, so drop it after one use.
    pub fn open_descriptor(&self) -> io::Result<Arc<std::fs::File>> {
        if let Some((file, _)) = self.kept.get() {
            return Ok(file.clone());
        }
        let file = Arc::new(File::open(&self.path)?.into_file());
        // Scans read ahead by themselves, and a read of one partition should load only its pages.
        #[cfg(target_os = "linux")]
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
        if Arc::weak_count(&self.budget.counter) < self.budget.count_max {
            self.kept.get_or_init(|| (file.clone(), Arc::downgrade(&self.budget.counter)));
        }
        Ok(file)
    }
}

impl ReadableFile for OsFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.open_descriptor()?.read_exact_at(buffer, offset)
    }

    fn read_resident_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<bool> {
        #[cfg(target_os = "linux")]
        {
            use rustix::io::{Errno, ReadWriteFlags, preadv2};
            let file = self.open_descriptor()?;
            match preadv2(&file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
                Ok(length) if length == buffer.len() => return Ok(true),
                Ok(_) if file.metadata()?.len() < offset + buffer.len() as u64 => {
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

//! The file or standard output that receives results or records.

use std::fs::{File, Metadata, OpenOptions, TryLockError};
use std::io::{self, IsTerminal, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{Access, AtFlags, CWD, StatxAttributes, StatxFlags, access, listxattr, statx};
use rustix::io::Errno;

use super::{OutputEncoder, OutputFormat, TableKind};
use crate::input::{FileFormat, infer_format};

/// The most results that the sync at the end of a run has to write.
const WRITEBACK_BYTES: usize = 1 << 20;

/// An unbuffered file or stdout. An existing file keeps its contents until there is something to replace them with.
pub struct OutputFile {
    name: String,
    file: File,
    /// Whether the output is a regular file that the user has named.
    is_named_file: bool,
    kind: TableKind,
    /// Present from the first write.
    encoder: Option<OutputEncoder>,
    /// The canonical path of the named file. At the end it gets the contents of `file`, unless it names that. So two
    /// commands can write one path, and neither waits for the other or damages its output.
    replaced_path: Option<PathBuf>,
    path: PathBuf,
    is_terminal: bool,
    /// The lines since the last `start_writeback`.
    unwritten_bytes: usize,
    writeback_offset: u64,
}

/// Fails if an import would read `path` in another format than it is written in.
fn check_extension(path: &Path) -> io::Result<()> {
    let is_parquet = OutputFormat::from_extension(path) == OutputFormat::Parquet;
    match infer_format(&path.to_string_lossy()) {
        Ok(None | Some(FileFormat::JsonLines)) => Ok(()),
        Ok(Some(FileFormat::Parquet)) if is_parquet => Ok(()),
        _ => Err(io::Error::other("its extension names another format than .jsonl, .jsonl.gz, .jsonl.zst or .parquet")),
    }
}

impl OutputFile {
    /// Opens `path`, or stdout if it is `None` or `-`.
    pub fn open(path: Option<&Path>) -> io::Result<Self> {
        let (name, file, is_named_file) = match path.filter(|&path| path != Path::new("-")) {
            Some(path) => {
                let file = check_extension(path)
                    .and_then(|()| open_file(path))
                    .map_err(add_context("cannot write to", &path.to_string_lossy()))?;
                let is_regular = file.metadata()?.is_file();
                (path.display().to_string(), file, is_regular)
            }
            None => ("standard output".to_owned(), io::stdout().as_fd().try_clone_to_owned()?.into(), false),
        };
        Ok(Self {
            name,
            is_terminal: file.is_terminal(),
            file,
            is_named_file,
            kind: TableKind::Results,
            encoder: None,
            unwritten_bytes: 0,
            writeback_offset: 0,
            replaced_path: None,
            path: path.map(Path::to_owned).unwrap_or_default(),
        })
    }

    /// Gives a Parquet file the columns of records instead of results, and replaces a named file only at the end.
    /// Call it before the first write.
    pub fn for_records(self) -> Self {
        Self { kind: TableKind::Records, ..self }
    }

    pub fn is_terminal(&self) -> bool {
        self.is_terminal
    }

    pub fn refuse_to_overwrite(&self, input_path: &Path) -> io::Result<()> {
        let output = self.file.metadata()?;
        if is_same_file(input_path, &output) && output.is_file() {
            return Err(io::Error::other(format!("the output would overwrite {}", input_path.display())));
        }
        Ok(())
    }

    /// Writes whole JSON lines, in the format that the extension of the path names.
    pub fn write_block(&mut self, block: &[u8]) -> io::Result<()> {
        let encoder = self.take_encoder()?;
        let outcome = self.encoder.insert(encoder).write_lines(block, &self.file);
        self.unwritten_bytes += block.len();
        if self.unwritten_bytes >= WRITEBACK_BYTES && self.is_named_file && matches!(self.kind, TableKind::Results) {
            self.start_writeback();
        }
        outcome.map_err(add_context("cannot write to", &self.name))
    }

    /// Does not wait. The final sync reports errors.
    fn start_writeback(&mut self) {
        // Linux starts to write the dirty pages of the range, and keeps them cached.
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, self.writeback_offset, None, rustix::fs::Advice::DontNeed);
        (self.unwritten_bytes, self.writeback_offset) =
            (0, self.file.stream_position().unwrap_or(self.writeback_offset));
    }

    pub fn finish(self) -> io::Result<()> {
        let needs_sync = self.kind == TableKind::Records;
        self.complete_file(needs_sync)
    }

    /// Makes the blocks that were written before a failure readable, if there are any.
    pub fn finish_partial(self) -> io::Result<()> {
        if self.encoder.is_some() { self.finish() } else { Ok(()) }
    }

    /// Like `finish`, and syncs a named file.
    pub fn finish_durably(self) -> io::Result<()> {
        self.complete_file(true)
    }

    fn complete_file(mut self, needs_sync: bool) -> io::Result<()> {
        self.take_encoder()?.finish(&mut self.file).map_err(add_context("cannot write to", &self.name))?;
        if needs_sync && self.is_named_file {
            self.file.sync_data().map_err(add_context("cannot sync", &self.name))?;
        }
        self.replace_shared_file().map_err(add_context("cannot replace", &self.name))?;
        if needs_sync && self.is_named_file {
            sync_directory_entry(&self.path).map_err(add_context("cannot sync the directory of", &self.name))?;
        }
        Ok(())
    }

    /// The first call truncates a named file of results.
    fn take_encoder(&mut self) -> io::Result<OutputEncoder> {
        if let Some(encoder) = self.encoder.take() {
            return Ok(encoder);
        }
        if self.is_named_file {
            self.claim_file().map_err(add_context("cannot truncate", &self.name))?;
        }
        let directory = self.path.parent().filter(|_| self.is_named_file).map(|parent| Path::new(".").join(parent));
        let format = OutputFormat::from_extension(&self.path);
        OutputEncoder::new(format, self.kind, &directory.unwrap_or_else(std::env::temp_dir))
            .map_err(add_context("cannot create a temporary file for", &self.name))
    }

    fn claim_file(&mut self) -> io::Result<()> {
        // Another command may have replaced the file since `open`.
        self.file = open_file(&self.path)?;
        // `replace_shared_file` may have to read it.
        if let Ok(file) = OpenOptions::new().read(true).write(true).open(&self.path) {
            self.file = file;
        }
        let path = self.replaced_path.insert(self.path.canonicalize().unwrap_or_else(|_| self.path.clone()));
        let is_shared = matches!(self.file.try_lock(), Err(TryLockError::WouldBlock));
        let directory = path.parent().unwrap_or(path);
        if is_shared
            || self.kind == TableKind::Records
                && access(directory, Access::WRITE_OK).is_ok()
                && !is_descriptor(&self.path)
        {
            let permissions = self.file.metadata()?.permissions();
            self.file = tempfile::tempfile_in(directory)?;
            return self.file.set_permissions(permissions);
        }
        self.file.set_len(0)
    }

    fn replace_shared_file(&mut self) -> io::Result<()> {
        let metadata = self.file.metadata()?;
        let Some(path) = self.replaced_path.as_ref().filter(|path| !is_same_file(path, &metadata)) else {
            return Ok(());
        };
        let mut copy = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        self.file.rewind()?;
        if self.kind == TableKind::Records && !is_replaceable(path, copy.path(), &copy.as_file().metadata()?) {
            let mut file = open_file(path)?;
            file.set_len(0)?;
            io::copy(&mut self.file, &mut file)?;
            return file.sync_data();
        }
        io::copy(&mut self.file, copy.as_file_mut())?;
        copy.as_file().set_permissions(metadata.permissions())?;
        copy.as_file().sync_data()?;
        Ok(copy.persist(path).map(drop)?)
    }
}

fn is_same_file(path: &Path, metadata: &Metadata) -> bool {
    path.metadata().is_ok_and(|other| (other.dev(), other.ino()) == (metadata.dev(), metadata.ino()))
}

/// `path` has been opened, so its links have no cycle.
fn is_descriptor(path: &Path) -> bool {
    let directory = Path::new(".").join(path.parent().unwrap_or(path));
    directory.canonicalize().is_ok_and(|directory| directory.starts_with("/proc"))
        || path.read_link().is_ok_and(|target| is_descriptor(&directory.join(target)))
}

/// A rename fails on a mounted file, and would change an owner, a hard link or an extended attribute such as an ACL.
fn is_replaceable(path: &Path, replacement_path: &Path, replacement: &Metadata) -> bool {
    let Ok(status) = statx(CWD, path, AtFlags::empty(), StatxFlags::BASIC_STATS) else { return true };
    (status.stx_uid, status.stx_gid, status.stx_nlink) == (replacement.uid(), replacement.gid(), 1)
        && !status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        && [path, replacement_path].iter().all(|&path| listxattr(path, &mut [0_u8; 1]) != Err(Errno::RANGE))
}

/// Makes the name of a new or renamed `path` durable, which a sync of `path` itself does not (fsync(2)). Does nothing if
/// the directory is not readable, or its file system cannot sync directories.
pub fn sync_directory_entry(path: &Path) -> io::Result<()> {
    let path = path.canonicalize()?;
    match File::open(path.parent().unwrap_or(&path)).and_then(|directory| directory.sync_all()) {
        Err(error) if matches!(error.kind(), io::ErrorKind::PermissionDenied | io::ErrorKind::InvalidInput) => Ok(()),
        outcome => outcome,
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Keeps the kind, by which callers recognize a closed pipe.
fn add_context(action: &str, name: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{action} {name}: {error}"))
}

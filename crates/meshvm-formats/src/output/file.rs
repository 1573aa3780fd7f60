//! The file or standard output that receives results or records.

use std::fs::{File, Metadata, OpenOptions};
use std::io::{self, ErrorKind, IsTerminal, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use super::replacement::{NEW_FILE_MODE, get_directory, is_refusal, replace_file};
use super::{OutputEncoder, OutputFormat, TableKind};
use crate::input::{FileFormat, infer_format};

/// The most bytes that the final sync has to write.
const WRITEBACK_BYTES: usize = 1 << 20;

/// An unbuffered file or stdout. The path of a regular file changes only once the output is complete, so dropping this
/// leaves the earlier file, and two commands can write one path.
pub struct OutputFile {
    name: String,
    file: File,
    /// The path, without symbolic links, that gets the contents of `file` at the end. `None` if `file` is the output.
    replaced_path: Option<PathBuf>,
    /// Where `file` is, if it is temporary, and where Parquet rows wait.
    spool_directory: PathBuf,
    /// Whether `file` is a regular file that the user has named, or that replaces one.
    is_named_file: bool,
    is_incremental: bool,
    format: OutputFormat,
    kind: TableKind,
    /// Present from the first write.
    encoder: Option<OutputEncoder>,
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
        match path.filter(|&path| path != Path::new("-")) {
            Some(path) => Self::open_path(path).map_err(add_context("cannot write to", &path.to_string_lossy())),
            None => Ok(Self::new("standard output".to_owned(), io::stdout().as_fd().try_clone_to_owned()?.into())),
        }
    }

    fn new(name: String, file: File) -> Self {
        Self {
            name,
            is_terminal: file.is_terminal(),
            file,
            replaced_path: None,
            spool_directory: std::env::temp_dir(),
            is_named_file: false,
            is_incremental: false,
            format: OutputFormat::JsonLines,
            kind: TableKind::Results,
            encoder: None,
            unwritten_bytes: 0,
            writeback_offset: 0,
        }
    }

    fn open_path(path: &Path) -> io::Result<Self> {
        check_extension(path)?;
        let (name, format) = (path.display().to_string(), OutputFormat::from_extension(path));
        let earlier = match OpenOptions::new().write(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound && !name.ends_with('/') && !name.is_empty() => None,
            outcome => Some(outcome?),
        };
        let is_named_file = earlier.as_ref().map(File::metadata).transpose()?.is_none_or(|metadata| metadata.is_file());
        let (target, exists) = (resolve_links(path)?, earlier.is_some());
        // A path such as /dev/stdout names a file that is open already.
        if let Some(file) = earlier.filter(|_| !is_named_file || target.starts_with("/proc")) {
            return Ok(Self { is_named_file, format, ..Self::new(name, file) });
        }
        let create_file = |directory: &Path| tempfile::tempfile_in(directory).map(|file| (file, directory.to_owned()));
        let (file, spool_directory) = match create_file(get_directory(&target)) {
            Err(error) if exists && is_refusal(&error) => create_file(&std::env::temp_dir())?,
            outcome => outcome?,
        };
        Ok(Self { replaced_path: Some(target), spool_directory, is_named_file, format, ..Self::new(name, file) })
    }

    /// Writes plain JSON Lines to the path as they arrive if that replaces nothing, because the file is new or empty.
    /// Call it before the first write.
    pub fn with_incremental_writes(self) -> Self {
        Self { is_incremental: self.format == OutputFormat::JsonLines, ..self }
    }

    /// Gives a Parquet file the columns of records instead of results. Call it before the first write.
    pub fn for_records(self) -> Self {
        Self { kind: TableKind::Records, ..self }
    }

    pub fn is_terminal(&self) -> bool {
        self.is_terminal
    }

    /// `input_path` is a file, or a directory whose files a repeat of the command would read.
    pub fn refuse_to_overwrite(&self, input_path: &Path) -> io::Result<()> {
        let directory = input_path.canonicalize().ok().filter(|path| path.is_dir());
        if directory.zip(self.replaced_path.as_ref()).is_some_and(|(directory, path)| path.starts_with(directory)) {
            return Err(io::Error::other(format!("the output would become an input in {}", input_path.display())));
        }
        let output = self.replaced_path.as_ref().map_or_else(|| self.file.metadata(), |path| path.metadata());
        if output.is_ok_and(|output| output.is_file() && is_same_file(input_path, &output)) {
            return Err(io::Error::other(format!("the output would overwrite {}", input_path.display())));
        }
        Ok(())
    }

    /// Writes whole JSON lines, in the format that the extension of the path names.
    pub fn write_block(&mut self, block: &[u8]) -> io::Result<()> {
        let encoder = self.take_encoder()?;
        let outcome = self.encoder.insert(encoder).write_lines(block, &self.file);
        self.unwritten_bytes += block.len();
        if self.unwritten_bytes >= WRITEBACK_BYTES && self.is_named_file {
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

    /// Makes the blocks that were written before a failure readable, if there are any. They replace no earlier file,
    /// but go to `partial-NAME` beside it.
    pub fn finish_partial(mut self) -> io::Result<()> {
        if self.encoder.is_none() {
            return Ok(());
        }
        if let Some(path) = self.replaced_path.as_mut().filter(|path| path.metadata().is_ok_and(|file| file.len() > 0))
        {
            *path = path.with_file_name(format!("partial-{}", path.file_name().unwrap_or_default().display()));
            tracing::warn!("{} is unchanged, and the incomplete output goes to {}", self.name, path.display());
            self.name = path.display().to_string();
        }
        self.finish()
    }

    /// Like `finish`, and syncs a named file.
    pub fn finish_durably(self) -> io::Result<()> {
        self.complete_file(true)
    }

    fn complete_file(mut self, needs_sync: bool) -> io::Result<()> {
        self.take_encoder()?.finish(&mut self.file).map_err(add_context("cannot write to", &self.name))?;
        let metadata = self.file.metadata()?;
        // Another command may have replaced an incremental output.
        match self.replaced_path.as_ref().filter(|path| !is_same_file(path, &metadata)) {
            Some(path) => {
                replace_file(path, &mut self.file, needs_sync).map_err(add_context("cannot replace", &self.name))?
            }
            None if needs_sync && self.is_named_file => {
                self.file.sync_data().map_err(add_context("cannot sync", &self.name))?
            }
            None => {}
        }
        let path = self.replaced_path.filter(|_| needs_sync);
        path.map_or(Ok(()), |path| sync_directory_entry(&path))
            .map_err(add_context("cannot sync the directory of", &self.name))
    }

    fn take_encoder(&mut self) -> io::Result<OutputEncoder> {
        if let Some(encoder) = self.encoder.take() {
            return Ok(encoder);
        }
        match &self.replaced_path {
            Some(path)
                if self.is_incremental
                    && let Some(file) = claim_empty_file(path) =>
            {
                self.file = file
            }
            None if self.is_named_file => self.file.set_len(0).map_err(add_context("cannot truncate", &self.name))?,
            _ => {}
        }
        OutputEncoder::new(self.format, self.kind, &self.spool_directory)
            .map_err(add_context("cannot create a temporary file for", &self.name))
    }
}

/// Returns the file at `path` if it is new or empty, and no other command has claimed it.
fn claim_empty_file(path: &Path) -> Option<File> {
    let file =
        OpenOptions::new().read(true).write(true).create(true).truncate(false).mode(NEW_FILE_MODE).open(path).ok()?;
    let is_shared = matches!(file.try_lock(), Err(std::fs::TryLockError::WouldBlock));
    (!is_shared && file.metadata().is_ok_and(|metadata| metadata.len() == 0)).then_some(file)
}

fn is_same_file(path: &Path, metadata: &Metadata) -> bool {
    path.metadata().is_ok_and(|other| (other.dev(), other.ino()) == (metadata.dev(), metadata.ino()))
}

/// Unlike `canonicalize`, it accepts a missing file, and stops in /proc. `open` has found no cycle in the links.
fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let directory = get_directory(path).canonicalize()?;
    match path.read_link() {
        Ok(target) if !directory.starts_with("/proc") => resolve_links(&directory.join(target)),
        _ => Ok(directory.join(path.file_name().ok_or(ErrorKind::IsADirectory)?)),
    }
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

/// Keeps the kind, by which callers recognize a closed pipe.
fn add_context(action: &str, name: &str) -> impl FnOnce(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{action} {name}: {error}"))
}

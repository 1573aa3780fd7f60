//! The destination of results and records, and the progress bar that shares a terminal with it.

use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, IsTerminal, Seek, Write};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use meshvm_client::TaskStream;

pub(crate) const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

/// Creates a bar that is drawn only if stderr is a terminal, and cleared when it is dropped.
pub(crate) fn create_progress_bar(total: Option<u64>, unit: &str) -> ProgressBar {
    let (bar, template) = match total {
        Some(total) => (ProgressBar::new(total), "{elapsed_precise} {wide_bar} {human_pos}/{human_len}"),
        None => (ProgressBar::no_length(), "{elapsed_precise} {human_pos}"),
    };
    let style = ProgressStyle::with_template(&format!("{template} {unit}{{msg}}")).expect("the template is valid");
    bar.with_style(style).with_finish(ProgressFinish::AndClear)
}

/// An unbuffered file or stdout. An existing file keeps its contents until there is something to replace them with.
pub(crate) struct DataOutput {
    name: String,
    file: File,
    /// Whether the output is a regular file that the user has named.
    is_named_file: bool,
    needs_truncation: bool,
    /// Present if another command is writing the named file. `file` is then a temporary file, whose contents replace
    /// this path at the end, so that neither command waits for the other or damages its output.
    replaced_path: Option<PathBuf>,
    path: PathBuf,
    is_terminal: bool,
}

impl DataOutput {
    /// Opens `path`, or stdout if it is `None` or `-`.
    pub(crate) fn open(path: Option<&Path>) -> Result<Self> {
        let (name, file, is_named_file) = match path.filter(|&path| path != Path::new("-")) {
            Some(path) => {
                let file = open_file(path).with_context(|| format!("cannot write to {}", path.display()))?;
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
            needs_truncation: is_named_file,
            replaced_path: None,
            path: path.map(Path::to_owned).unwrap_or_default(),
        })
    }

    pub(crate) fn refuse_to_overwrite(&self, input_path: &Path) -> Result<()> {
        let output = self.file.metadata()?;
        let is_same =
            input_path.metadata().is_ok_and(|input| (input.dev(), input.ino()) == (output.dev(), output.ino()));
        ensure!(!(is_same && output.is_file()), "the output would overwrite {}", input_path.display());
        Ok(())
    }

    pub(crate) fn write_block(&mut self, block: &[u8], progress_bar: &ProgressBar) -> Result<()> {
        self.truncate_once()?;
        let mut write = || self.file.write_all(block);
        let outcome = if self.is_terminal { progress_bar.suspend(write) } else { write() };
        outcome.with_context(|| format!("cannot write to {}", self.name))
    }

    /// Writes every block of JSON lines in `blocks`.
    pub(crate) async fn write_records(mut self, mut blocks: TaskStream<Vec<u8>>) -> Result<()> {
        let progress_bar = create_progress_bar(None, "records");
        while let Some(block) = blocks.next().await? {
            self.write_block(&block, &progress_bar)?;
            progress_bar.inc(block.iter().filter(|&&byte| byte == b'\n').count() as u64);
        }
        self.finish()
    }

    pub(crate) fn finish(mut self) -> Result<()> {
        self.truncate_once()?;
        self.replace_shared_file().with_context(|| format!("cannot replace {}", self.name))
    }

    /// Like `finish`, and syncs a named file.
    pub(crate) fn finish_durably(mut self) -> Result<()> {
        self.truncate_once()?;
        if self.is_named_file {
            self.file.sync_data().with_context(|| format!("cannot sync {}", self.name))?;
        }
        self.finish()
    }

    fn truncate_once(&mut self) -> Result<()> {
        if std::mem::take(&mut self.needs_truncation) {
            self.claim_file().with_context(|| format!("cannot truncate {}", self.name))?;
        }
        Ok(())
    }

    fn claim_file(&mut self) -> io::Result<()> {
        // Another command may have replaced the file since `open`.
        self.file = open_file(&self.path)?;
        if !matches!(self.file.try_lock(), Err(TryLockError::WouldBlock)) {
            return self.file.set_len(0);
        }
        let path = self.replaced_path.insert(self.path.canonicalize()?);
        let permissions = self.file.metadata()?.permissions();
        self.file = tempfile::tempfile_in(path.parent().unwrap_or(path))?;
        self.file.set_permissions(permissions)
    }

    fn replace_shared_file(&mut self) -> io::Result<()> {
        let Some(path) = &self.replaced_path else { return Ok(()) };
        let mut copy = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
        self.file.rewind()?;
        io::copy(&mut self.file, copy.as_file_mut())?;
        copy.as_file().set_permissions(self.file.metadata()?.permissions())?;
        copy.as_file().sync_data()?;
        Ok(copy.persist(path).map(drop)?)
    }
}

fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().write(true).create(true).truncate(false).open(path)
}

//! Making files durable.

use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};

/// Replaces the file `file_name` in `directory`, which is created if needed, atomically and durably.
pub fn replace_file(directory: &Path, file_name: &str, content: &str) -> Result<()> {
    fs_err::create_dir_all(directory)?;
    let mut file = tempfile::NamedTempFile::new_in(directory)?;
    writeln!(file, "{content}")?;
    file.as_file().sync_all()?;
    file.persist(directory.join(file_name))?;
    Ok(fs_err::File::open(directory)?.sync_all()?)
}

/// Waits until the disk has all that any process has written to the file system of `directory`.
pub fn flush_file_system(directory: &Path) -> Result<()> {
    let flush = || Ok::<_, std::io::Error>(rustix::fs::syncfs(std::fs::File::open(directory)?)?);
    flush().with_context(|| format!("cannot flush the file system of {}", directory.display()))
}

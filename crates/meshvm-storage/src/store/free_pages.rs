//! Returns the space of unused pages to the file system. Unlike a compaction, that needs no free space.

use std::fs::File;
use std::io;

use rustix::fs::{FallocateFlags, fallocate};

use super::data_file::list_free_pages;
use super::{DATA_FILE, Store};
use crate::files::{IoContext, build_write_options};

impl Store {
    fn open_for_writing(&self) -> io::Result<File> {
        let path = self.paths.directory.join(DATA_FILE);
        build_write_options().open(&path).add_context("open", &path)
    }

    /// Removes what a failed transaction has written behind the last commit. No transaction may be open.
    pub(super) fn truncate_file(&self) -> io::Result<()> {
        let file_bytes = self.measure_size().file_bytes;
        if file_bytes > 0 && self.file.metadata()?.len() > file_bytes {
            self.open_for_writing()?.set_len(file_bytes).add_context("truncate the store in", &self.paths.directory)?;
        }
        Ok(())
    }

    /// Punches a hole for each free page. Returns `false`, without an effect, while a snapshot of an earlier commit may read
    /// those. No transaction may be open.
    pub(super) fn punch_free_pages(&self) -> io::Result<bool> {
        let Some(commit) = self.lock_page_hashes().commit else { return Ok(true) };
        if !self.lock_earlier_hashes().is_empty() {
            return Ok(false);
        }
        let (file, page_bytes) = (self.open_for_writing()?, commit.page_bytes as u64);
        let mut pages = list_free_pages(&self.file, commit)?;
        pages.sort_unstable();
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // Some file systems do not support this, or need space for it. Then only a compaction frees the pages.
        let _ = pages
            .chunk_by(|page, next_page| page + 1 == *next_page)
            .try_for_each(|run| fallocate(&file, flags, run[0] * page_bytes, run.len() as u64 * page_bytes));
        Ok(true)
    }
}

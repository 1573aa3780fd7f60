//! The write path for a whole record file. It has the hooks of [`Tail::propose`], for a range of keys.

use std::sync::Arc;

use bytes::Bytes;
use meshvm_protocol::Author;
use meshvm_sorted_files::{Cursor, FileSet, ReadMode, SortedFile};

use super::history::HistoryItem;
use super::{Proposal, Tail};
use crate::context::Context;
use crate::error::Result;
use crate::state::{Command, Shard};
use crate::store::{Key, WrittenValue, keys};

/// The keys of a file enter the history as commands of this length, because each page of a block unpacks all of it.
const HISTORY_KEY_COUNT: usize = 1024;
/// The values of a file enter the history in one step of the core.
const FEED_BYTES_MAX: usize = 8 << 20;

fn open_cursor(file: &Arc<SortedFile>) -> Cursor {
    FileSet::default().add_file(file.clone()).scan_range(&[], None, ReadMode::Background)
}

impl Tail {
    /// An open cut needs the old value of each record.
    pub(crate) fn can_install_file(&self) -> bool {
        !self.cuts.has_open_cuts()
    }

    /// Whether the records of `file` that the feeds need are too large for one entry.
    pub(crate) fn exceeds_feed_limit(&self, file: &Arc<SortedFile>) -> Result<bool> {
        let (mut cursor, mut byte_count) = (open_cursor(file), 0);
        while !self.feeds.feeds.is_empty()
            && byte_count <= FEED_BYTES_MAX
            && let Some(record) = cursor.read_next()?
        {
            if self.feeds.covers_key(record.get_key()) {
                byte_count += record.get_key().len() + record.get_value().len();
            }
        }
        Ok(byte_count > FEED_BYTES_MAX)
    }

    pub(crate) fn has_proposed_file(&self) -> bool {
        self.proposals.get_file().is_some()
    }

    /// Adds a command that installs `file`, whose content is `bytes`. The writes of `proposal` have no record.
    ///
    /// No key of the file may be locked, `can_install_file` must hold, and `has_proposed_file` and
    /// `exceeds_feed_limit` must not.
    pub(crate) fn propose_file(
        &mut self,
        file: Arc<SortedFile>,
        bytes: &Bytes,
        proposal: Proposal,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        let range = file.get_key_range();
        let range = Key::from_slice(range.start)..Key::from_slice(range.end);
        let may_change = |prefix: &Key| *prefix < range.end && keys::get_prefix_end(prefix) > range.start;
        self.watches.record_range(&range);
        self.watches.imports.record_unknown_writes(shard.applied.index);
        self.versions.untrack_partitions(may_change);
        let history = self.build_file_history(&file, shard, context)?;
        let hidden_records = self.read(shard).find_hidden_records(&file)?;
        self.append_with_history(proposal, history, context, |entry, writes| Command::InstallFile {
            file: entry.add_payload(bytes),
            writes,
        });
        self.proposals.expose_file(file, hidden_records, may_change);
        Ok(())
    }

    fn build_file_history(
        &mut self,
        file: &Arc<SortedFile>,
        shard: &Shard,
        context: &Context,
    ) -> Result<Vec<HistoryItem>> {
        let (mut items, author) = (Vec::new(), self.find_untracked_author(shard)?);
        if author.is_none() && self.feeds.feeds.is_empty() {
            return Ok(items);
        }
        let mut cursor = open_cursor(file);
        loop {
            let mut records = Vec::with_capacity(HISTORY_KEY_COUNT);
            while records.len() < HISTORY_KEY_COUNT
                && let Some(record) = cursor.read_next()?
            {
                let document = if self.feeds.covers_key(record.get_key()) { record.get_value() } else { &[] };
                records.push((Key::from_slice(record.get_key()), document.to_vec()));
            }
            if records.is_empty() {
                return Ok(items);
            }
            let writes = records.iter().map(|(key, document)| (&key[..], WrittenValue::new(Some(document), false)));
            let writes = std::iter::repeat(author.unwrap_or(Author::Other)).zip(writes);
            items.extend(self.build_untracked_items(writes, author.is_some(), self.cuts.clock, shard, context)?);
        }
    }
}

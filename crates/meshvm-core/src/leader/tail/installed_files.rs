//! The write path for a whole record file. It has the hooks of [`Tail::propose`], for a range of keys.

use std::sync::Arc;

use bytes::Bytes;
use meshvm_sorted_files::{FileSet, ReadMode, SortedFile};

use super::history::HistoryItem;
use super::{Proposal, Tail};
use crate::context::Context;
use crate::error::Result;
use crate::state::history::encode_untracked_command;
use crate::state::{Command, Shard};
use crate::store::{Key, keys};

/// The keys of a file enter the history as commands of this length, because each page of a block unpacks all of it.
const HISTORY_KEY_COUNT: usize = 1024;

impl Tail {
    /// An open cut needs the old value of each record.
    pub(crate) fn can_install_file(&self) -> bool {
        !self.cuts.has_open_cuts()
    }

    pub(crate) fn has_proposed_file(&self) -> bool {
        self.proposals.get_file().is_some()
    }

    /// Adds a command that installs `file`, whose content is `bytes`. The writes of `proposal` have no record.
    ///
    /// No key of the file may be locked, `can_install_file` must hold, and `has_proposed_file` must not.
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
        let mut items = Vec::new();
        let Some(author) = self.find_untracked_author(shard)? else { return Ok(items) };
        let mut cursor = FileSet::default().add_file(file.clone()).scan_range(&[], None, ReadMode::Background);
        loop {
            let mut keys = Vec::with_capacity(HISTORY_KEY_COUNT);
            while keys.len() < HISTORY_KEY_COUNT
                && let Some(record) = cursor.read_next()?
            {
                keys.push(Key::from_slice(record.get_key()));
            }
            if keys.is_empty() {
                return Ok(items);
            }
            let (position, mut encoded) = (self.allocate_position(None, shard, context)?, Vec::new());
            encode_untracked_command(author, self.cuts.clock, keys.iter().map(|key| (&key[..], false)), &mut encoded);
            items.push(HistoryItem { position, job: None, encoded });
        }
    }
}

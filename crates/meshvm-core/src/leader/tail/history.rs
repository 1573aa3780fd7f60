//! Adds each command that writes records to the shard's history (see `state::history`), in the command's own log entry.

use std::ops::ControlFlow;

use meshvm_protocol::{Author, CLUSTER_VERSION_5, HistoryPosition, JobNumber, ProgramReference, REPLACED_BYTES_MAX};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use super::{Proposal, StoredRestore, Tail};
use crate::codec::{decode, encode, encode_into};
use crate::context::Context;
use crate::error::Result;
use crate::state::history::{CommandHeader, HistorySpan, OldValue, encode_block, encode_command};
use crate::state::{Command, Shard};
use crate::store::{Key, Memtable, Slice, TableReader, WrittenValue, keys};
use crate::token::ProgramKey;

/// A job's span is extended by this many commands at a time.
const SPAN_STEP: u64 = 4096;
/// Bounds a block of several commands, and so what one write of a job can keep of the values of deleted jobs.
const BLOCK_BYTES_MAX: usize = 32 << 10;
/// The history of a command is split after this many bytes, because each page of a block unpacks all of it.
const ITEM_BYTES: usize = 256 << 10;

/// Who makes the writes of a command.
#[derive(Clone, Copy)]
pub(crate) enum Writer<'a> {
    Program(ProgramKey),
    /// The author of each written record, in key order, and whether the write changes the record.
    Undo(&'a [(Author, bool)]),
    Other,
}

/// The history of one command, or a part of it.
pub(super) struct HistoryItem {
    pub position: HistoryPosition,
    pub job: Option<JobNumber>,
    /// Present while the shard has a feed.
    pub time_ms: Option<u64>,
    pub encoded: Vec<u8>,
}

/// The commands that are not in a block yet.
#[derive(Default)]
pub(super) struct OpenBlock {
    /// Of the first one.
    pub position: Option<HistoryPosition>,
    /// Of the last one.
    time_ms: Option<u64>,
    jobs: SmallVec<[JobNumber; 4]>,
    commands: Vec<u8>,
}

impl OpenBlock {
    pub(super) fn len(&self) -> usize {
        self.commands.len()
    }

    pub(super) fn has_room(&self, item: &HistoryItem) -> bool {
        self.len() + item.encoded.len() <= BLOCK_BYTES_MAX
    }

    pub(super) fn add_item(&mut self, HistoryItem { position, job, time_ms, encoded }: HistoryItem) {
        self.time_ms = time_ms;
        self.position.get_or_insert(position);
        self.jobs.extend(job.filter(|job| !self.jobs.contains(job)));
        self.commands.extend_from_slice(&encoded);
    }

    /// Returns the key and the value of the block, unless it is empty.
    pub(super) fn take_block(&mut self) -> Option<(Key, Vec<u8>)> {
        let Self { position, time_ms, jobs, commands } = std::mem::take(self);
        let key = match time_ms {
            Some(time_ms) => keys::encode_timed_history(position?, time_ms),
            None => keys::encode_history(position?),
        };
        Some((key, encode_block(&jobs, &commands)))
    }
}

pub(super) struct HistoryRecorder {
    next_position: HistoryPosition,
    /// The jobs whose span reaches the next multiple of `SPAN_STEP`.
    covered_jobs: FxHashSet<JobNumber>,
}

impl HistoryRecorder {
    pub(super) fn new(shard: &Shard) -> Self {
        let next_position = HistoryPosition { leader_index: shard.applied.index, ..HistoryPosition::default() };
        Self { next_position, covered_jobs: FxHashSet::default() }
    }
}

pub(crate) fn read_span(job: JobNumber, reader: &TableReader<'_>) -> Result<Option<HistorySpan>> {
    reader.get_inline(&keys::encode_history_span(job))?.map(decode).transpose()
}

/// Whether a write could be later than a change of a job. The records of a restore of jobs are not, unless a job has
/// written here since a recovery returned the shard to that restore.
fn has_earlier_changes(has_open_block: bool, reader: &TableReader<'_>) -> Result<bool> {
    let mut has_span = false;
    reader.scan(&keys::get_history_span_prefix(), &[], |_, span| {
        // Nobody can undo that job, and its purge would have to remove each new block.
        if decode::<HistorySpan>(span.expect_inline())?.is_purging {
            return Ok(ControlFlow::Continue(()));
        }
        has_span = true;
        Ok(ControlFlow::Break(()))
    })?;
    if has_span && StoredRestore::read(reader)?.is_some_and(StoredRestore::is_loading_jobs) {
        let first_unrestored_key = keys::encode_history(HistoryPosition::default());
        return Ok(has_open_block || reader.has_key(&keys::get_history_prefix(), &first_unrestored_key)?);
    }
    Ok(has_span)
}

fn omit_document(value: WrittenValue<'_>) -> WrittenValue<'static> {
    WrittenValue::new(Some(&[]), value.is_sum())
}

impl Tail {
    /// Makes the history of all commands so far visible to `read`.
    pub(crate) fn seal_history(&mut self) {
        self.proposals.seal_history();
    }

    /// Returns the position of the next writing command.
    pub(crate) fn get_history_end(&self) -> HistoryPosition {
        self.history.next_position
    }

    /// Returns the author of an import's writes, if the history needs their keys.
    pub(super) fn find_untracked_author(&self, shard: &Shard) -> Result<Option<Author>> {
        if !has_earlier_changes(self.proposals.has_open_history(), &self.read(shard))? {
            return Ok(None);
        }
        let is_restore = StoredRestore::read(&self.read(shard))?.is_some_and(StoredRestore::is_loading);
        Ok(Some(if is_restore { Author::Restore } else { Author::Other }))
    }

    /// Must precede the command of `proposal`. Returns no item if the history does not need it.
    pub(super) fn build_history_items(
        &mut self,
        writer: Writer<'_>,
        proposal: &Proposal,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<SmallVec<[HistoryItem; 1]>> {
        let mut items = SmallVec::new();
        // Records have the least keys.
        let iter_writes = || proposal.writes.iter_written_values().take_while(|(key, _)| keys::is_record(key));
        let Some((first_key, _)) = iter_writes().next() else { return Ok(items) };
        let clock = proposal.decision_clock.unwrap_or(self.cuts.clock);
        let (author, job) = match writer {
            Writer::Program(ProgramKey { job, home, serial }) => {
                (Author::Program(ProgramReference { restore_count: 0, home, serial }), Some(job))
            }
            Writer::Undo(authors) => {
                // A feed omits a revert without a value, which version 4 would report.
                let omits_values = context.cluster_version >= CLUSTER_VERSION_5;
                let writes = authors.iter().zip(iter_writes()).map(|(&(author, is_change), (key, value))| {
                    (author, (key, if is_change || !omits_values { value } else { omit_document(value) }))
                });
                return self.build_untracked_items(writes, true, clock, shard, context);
            }
            Writer::Other => {
                let author = self.find_untracked_author(shard)?;
                if author.is_none() && self.feeds.feeds.is_empty() {
                    return Ok(items);
                }
                let writes = std::iter::repeat(author.unwrap_or(Author::Other)).zip(iter_writes());
                return self.build_untracked_items(writes, author.is_some(), clock, shard, context);
            }
        };
        let (mut position, time_ms) = (self.allocate_position(job, shard, context)?, self.get_block_time(context));
        // Only the commit of an atomic program can write to several partitions.
        let reader = match keys::get_partition_prefix(first_key).filter(|_| proposal.decision_clock.is_none()) {
            Some(prefix) => self.proposals.read_partition(&Key::from_slice(prefix), 0, shard, context)?,
            None => self.proposals.read(shard),
        };
        let (mut writes, mut replaced_bytes, mut old_values) = (iter_writes().peekable(), 0, Vec::new());
        while writes.peek().is_some() {
            let first_position = position;
            self.write_buffer.clear();
            while let Some((key, value)) = writes.next_if(|_| self.write_buffer.len() + old_values.len() < ITEM_BYTES) {
                value.encode(key, &mut self.write_buffer);
                // Beyond the limit too, because a feed omits the writes that change nothing.
                let stored = reader.get_record(key)?;
                let mut old_value = OldValue::new(stored.as_deref(), value.get_document());
                if let OldValue::Delta { middle, .. } = old_value {
                    replaced_bytes += middle.0.len();
                }
                if replaced_bytes > REPLACED_BYTES_MAX && !matches!(old_value, OldValue::Unchanged) {
                    old_value = OldValue::TooLarge;
                }
                encode_into(&old_value, &mut old_values);
                position.write_index += 1;
            }
            let mut encoded =
                Vec::with_capacity(size_of::<CommandHeader<'_>>() + self.write_buffer.len() + old_values.len());
            encode_into(&CommandHeader { author, job, clock, writes: Slice(&self.write_buffer) }, &mut encoded);
            encoded.append(&mut old_values);
            items.push(HistoryItem { position: first_position, job, time_ms, encoded });
        }
        Ok(items)
    }

    fn get_block_time(&self, context: &Context) -> Option<u64> {
        (!self.feeds.feeds.is_empty()).then(|| self.feed_clock.read_ms(context.now))
    }

    /// For writes that are not a program's. Those of a feed keep their values. The others keep their keys if `needs_keys`.
    pub(super) fn build_untracked_items<'a>(
        &mut self,
        writes: impl Iterator<Item = (Author, (&'a [u8], WrittenValue<'a>))>,
        needs_keys: bool,
        clock: u32,
        shard: &Shard,
        context: &Context,
    ) -> Result<SmallVec<[HistoryItem; 1]>> {
        let mut position = self.allocate_position(None, shard, context)?;
        let (mut items, time_ms) = (SmallVec::new(), self.get_block_time(context));
        let select_value =
            |(author, (key, value)): (Author, (&'a [u8], WrittenValue<'a>))| match self.feeds.covers_key(key) {
                true => Some((author, key, value)),
                false => needs_keys.then(|| (author, key, omit_document(value))),
            };
        let mut writes = writes.filter_map(select_value).peekable();
        while let Some(&(author, ..)) = writes.peek() {
            let (first_position, mut encoded) = (position, Vec::new());
            self.write_buffer.clear();
            while let Some((_, key, value)) =
                writes.next_if(|write| write.0 == author && self.write_buffer.len() < ITEM_BYTES)
            {
                value.encode(key, &mut self.write_buffer);
                position.write_index += 1;
            }
            encode_command(author, clock, &self.write_buffer, &mut encoded);
            items.push(HistoryItem { position: first_position, job: None, time_ms, encoded });
        }
        Ok(items)
    }

    /// Returns the position of the next command, after extending the span of `job` to it.
    pub(super) fn allocate_position(
        &mut self,
        job: Option<JobNumber>,
        shard: &Shard,
        context: &Context,
    ) -> Result<HistoryPosition> {
        let position = self.history.next_position;
        self.history.next_position.command_index += 1;
        if position.command_index.is_multiple_of(SPAN_STEP) {
            self.history.covered_jobs.clear();
        }
        if let Some(number) = job.filter(|&number| self.history.covered_jobs.insert(number)) {
            let command_index = (position.command_index + 1).next_multiple_of(SPAN_STEP);
            let last_key = keys::encode_history(HistoryPosition { command_index, ..position });
            let first_key = keys::encode_history(self.proposals.get_open_history_position().unwrap_or(position));
            let stored = read_span(number, &self.read(shard))?;
            let span = HistorySpan::extend(stored, first_key, last_key);
            let mut writes = Memtable::default();
            writes.put(keys::encode_history_span(number), encode(&span)[..].into());
            self.append_command(Proposal { writes, ..Proposal::default() }, context, |_, writes| {
                Command::Write(writes)
            });
        }
        Ok(position)
    }
}

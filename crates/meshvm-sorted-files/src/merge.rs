//! When runs are merged, and merges as steps of bounded work.

use std::ops::Range;
use std::sync::Arc;

use crate::block::Kind;
use crate::cursor::Cursor;
use crate::delta_writer::CoalescingWriter;
use crate::edit::{Change, Edit};
use crate::error::Result;
use crate::file::{ReadMode, SortedFile};
use crate::file_set::{Delta, FileSet, scan_runs};
use crate::file_store::FileStore;
use crate::run::Run;
use crate::run_writer::RunWriter;

/// The deltas are merged into the base when they and what they make obsolete have this fraction of its bytes.
const BASE_MERGE_DIVISOR: u64 = 4;
/// A delta joins the merge of the newer ones unless it is this many times larger than they are together.
const DELTA_SIZE_RATIO: u64 = 3;
/// A merge into the base replaces about this many files per edit, which bounds the extra disk space.
const GROUP_FILE_COUNT: u64 = 4;
/// A base file below this fraction of `file_bytes` is rewritten with its neighbor, so small files do not accumulate.
const SMALL_FILE_DIVISOR: u64 = 8;
/// The work of an entry apart from its bytes.
const ENTRY_WORK_BYTES: usize = 32;

pub enum MergeStep {
    /// The set needs no merge.
    Idle,
    Unfinished,
    /// Apply this before the next step. Otherwise the merge is abandoned.
    Edit(Edit),
}

/// Merges the runs of one shard. Dropping it abandons its unfinished work.
pub struct Merger {
    store: FileStore,
    base_merge: Option<BaseMerge>,
    /// Merges deltas that are newer than those of `base_merge`.
    delta_merge: Option<DeltaMerge>,
    /// The two merges take turns, because a stream of flushes could keep `delta_merge` busy forever.
    is_base_turn: bool,
    is_full_merge_requested: bool,
}

impl Merger {
    pub fn new(store: &FileStore) -> Self {
        Self {
            store: store.clone(),
            base_merge: None,
            delta_merge: None,
            is_base_turn: false,
            is_full_merge_requested: false,
        }
    }

    /// Makes the following steps merge all deltas into the base, whatever their size.
    pub fn request_full_merge(&mut self) {
        self.is_full_merge_requested = true;
    }

    /// Whether [`Self::run_step`] would do anything. Reads no file.
    pub fn has_work(&self, set: &FileSet) -> bool {
        self.base_merge.is_some()
            || self.delta_merge.is_some()
            || self.needs_base_merge(set)
            || set.deltas.len() > self.store.get_options().delta_count_max.max(1)
    }

    fn needs_base_merge(&self, set: &FileSet) -> bool {
        let Some(oldest) = set.deltas.first() else { return false };
        let weights =
            set.deltas.iter().map(|delta| delta.run.get_byte_count().saturating_add(delta.header.obsolete_bytes));
        self.is_full_merge_requested
            || oldest.header.is_partly_merged
            || weights.fold(0, u64::saturating_add) >= set.base.get_byte_count() / BASE_MERGE_DIVISOR
    }

    /// Returns the index of the oldest delta to merge with all newer ones: the first that is not much larger than them.
    fn select_deltas(&self, set: &FileSet) -> Option<usize> {
        let busy_count = self.base_merge.as_ref().map_or(0, |merge| merge.deltas.len());
        let sizes: Vec<u64> = set.deltas[busy_count..].iter().map(|delta| delta.run.get_byte_count()).collect();
        let last_start = self.store.get_options().delta_count_max.saturating_sub(1);
        let is_small = |&index: &usize| sizes[index] <= DELTA_SIZE_RATIO * sizes[index + 1..].iter().sum::<u64>();
        (sizes.len() > last_start + 1).then(|| busy_count + (0..last_start).find(is_small).unwrap_or(last_start))
    }

    /// Merges about `work_bytes` of uncompressed keys and values. `set` is the shard's newest set, and may have gained
    /// deltas since the last step. An error abandons the unfinished work, and the next step starts again.
    pub fn run_step(&mut self, set: &FileSet, work_bytes: usize) -> Result<MergeStep> {
        let outdated_merge = self.base_merge.take_if(|merge| !set.starts_with(&merge.base, &merge.list_delta_ids()));
        self.is_full_merge_requested |= outdated_merge.is_some_and(|merge| merge.is_requested);
        self.delta_merge.take_if(|merge| set.find_deltas(&merge.inputs).is_none());
        self.is_full_merge_requested &= !set.deltas.is_empty();
        if self.delta_merge.is_none() {
            if self.base_merge.is_none() && self.needs_base_merge(set) {
                self.base_merge = Some(BaseMerge::new(set, std::mem::take(&mut self.is_full_merge_requested)));
            }
            self.delta_merge = self.select_deltas(set).map(|start| DeltaMerge::new(&self.store, set, start));
        }
        self.is_base_turn = !self.is_base_turn && self.base_merge.is_some();
        if let Some(mut merge) = self.delta_merge.take_if(|_| !self.is_base_turn) {
            let push_entry = |key: &[u8], kind, value: &[u8]| merge.output.push_entry(key, kind, value);
            if copy_entries(&mut merge.input, work_bytes, push_entry)? {
                let output = merge.output.finish()?;
                return Ok(MergeStep::Edit(Edit(Change::MergeDeltas { inputs: merge.inputs, output })));
            }
            self.delta_merge = Some(merge);
            return Ok(MergeStep::Unfinished);
        }
        let Some(mut merge) = self.base_merge.take() else { return Ok(MergeStep::Idle) };
        let change = merge.run_step(&self.store, work_bytes)?;
        if !matches!(change, Some(Change::MergeBase { remainders: None, .. })) {
            self.base_merge = Some(merge);
        }
        Ok(change.map_or(MergeStep::Unfinished, |change| MergeStep::Edit(Edit(change))))
    }
}

/// Returns whether `input` has ended.
fn copy_entries(
    input: &mut Cursor,
    work_bytes: usize,
    mut push_entry: impl FnMut(&[u8], Kind, &[u8]) -> Result<()>,
) -> Result<bool> {
    let mut copied_bytes = 0;
    while let Some(kind) = input.move_to_next_entry()? {
        let (key, value) = (input.get_entry().get_key(), input.get_entry().get_value());
        push_entry(key, kind, value)?;
        copied_bytes += ENTRY_WORK_BYTES + key.len() + value.len();
        if copied_bytes >= work_bytes {
            return Ok(false);
        }
    }
    Ok(true)
}

struct DeltaMerge {
    inputs: Vec<Delta>,
    input: Cursor,
    output: CoalescingWriter,
}

impl DeltaMerge {
    fn new(store: &FileStore, set: &FileSet, start: usize) -> Self {
        let inputs = set.deltas[start..].to_vec();
        let input = scan_runs(inputs.iter().map(|delta| &delta.run), &[], None, ReadMode::Background);
        let older_records = scan_runs(set.iter_runs().take(1 + start), &[], None, ReadMode::Background);
        Self { inputs, input, output: CoalescingWriter::new(store, older_records, true) }
    }
}

/// Rewrites consecutive base files.
struct Group {
    files: Range<usize>,
    input: Cursor,
    output: RunWriter,
}

/// Each base file owns the keys from its first key up to that of the next file. The first also owns all lesser keys.
struct BaseMerge {
    /// With the finished groups replaced.
    base: Run,
    /// Without the files that `drop_merged_files` has removed.
    deltas: Vec<Delta>,
    /// The keys below this are merged. It is the first key of `base.files[next_file]`, or empty at the start.
    next_key: Vec<u8>,
    next_file: usize,
    group: Option<Group>,
    /// By `Merger::request_full_merge`.
    is_requested: bool,
}

impl BaseMerge {
    fn new(set: &FileSet, is_requested: bool) -> Self {
        Self {
            is_requested,
            base: set.base.clone(),
            deltas: set.deltas.to_vec(),
            next_key: Vec::new(),
            next_file: 0,
            group: None,
        }
    }

    fn list_delta_ids(&self) -> Vec<u128> {
        self.deltas.iter().map(|delta| delta.header.id).collect()
    }

    fn get_first_key(&self, file_index: usize) -> Option<&[u8]> {
        if file_index == self.next_file {
            return Some(&self.next_key);
        }
        self.base.files.get(file_index).map(|file| &file.first_key[..])
    }

    fn is_overlapped(&self, file_index: usize) -> Result<bool> {
        let Some(first_key) = self.get_first_key(file_index) else { return Ok(false) };
        let runs = self.deltas.iter().map(|delta| &delta.run);
        let mut cursor = scan_runs(runs, first_key, self.get_first_key(file_index + 1), ReadMode::Background);
        Ok(cursor.move_to_next_entry()?.is_some())
    }

    /// Returns the files to rewrite from `next_file` on, or `None` if that file stays.
    fn select_files(&self, store: &FileStore) -> Result<Option<Range<usize>>> {
        let (files, file_bytes) = (&self.base.files, store.get_options().file_bytes as u64);
        let get_size = |index: usize| files[index].get_reference().byte_count;
        let is_small = |index: usize| index < files.len() && get_size(index) < file_bytes / SMALL_FILE_DIVISOR;
        let (start, mut end, mut byte_count) = (self.next_file, self.next_file, 0);
        if !(self.is_overlapped(start)? || is_small(start) && self.is_overlapped(start + 1)?) {
            return Ok(None);
        }
        while end < files.len()
            && (end == start
                || is_small(end)
                || byte_count < GROUP_FILE_COUNT * file_bytes && self.is_overlapped(end)?)
        {
            byte_count += get_size(end);
            end += 1;
        }
        Ok(Some(start..end))
    }

    /// Returns whether the base has ended.
    fn skip_to_file(&mut self, next_file: usize) -> bool {
        self.next_file = next_file;
        self.base.files.get(next_file).inspect(|file| self.next_key.clone_from(&file.first_key)).is_none()
    }

    fn run_step(&mut self, store: &FileStore, work_bytes: usize) -> Result<Option<Change>> {
        let old_base = self.base.clone();
        if self.group.is_none()
            && let Some(files) = self.select_files(store)?
        {
            let end_key = old_base.files.get(files.end).map(|file| &file.first_key[..]);
            let runs = std::iter::once(&old_base).chain(self.deltas.iter().map(|delta| &delta.run));
            let input = scan_runs(runs, &self.next_key, end_key, ReadMode::Background);
            self.group = Some(Group { files, input, output: RunWriter::new(store, false) });
        }
        let is_complete = if let Some(mut group) = self.group.take() {
            let push_entry = |key: &[u8], kind, value: &[u8]| match kind {
                Kind::Put => group.output.push_entry(key, kind, value),
                _ => Ok(()),
            };
            if !copy_entries(&mut group.input, work_bytes, push_entry)? {
                self.group = Some(group);
                return Ok(None);
            }
            let (output, mut files) = (group.output.finish()?, old_base.files.to_vec());
            files.splice(group.files.clone(), output.files.iter().cloned());
            self.base = Run::from_files(files)?;
            self.skip_to_file(group.files.start + output.files.len())
        } else if self.skip_to_file(self.next_file + 1) {
            true
        } else {
            return Ok(None);
        };
        let (new_base, delta_ids) = (self.base.clone(), self.list_delta_ids());
        let remainders = (!is_complete).then(|| self.drop_merged_files(store)).transpose()?;
        Ok(Some(Change::MergeBase { old_base, new_base, delta_ids, remainders }))
    }

    /// Removes the files below `next_key` from the deltas, so that no new record is stored twice. Returns their runs.
    fn drop_merged_files(&mut self, store: &FileStore) -> Result<Vec<Run>> {
        // An entry that an older delta keeps would hide the base, so the newer deltas must keep their entries from its key on.
        let mut end_key = self.next_key.clone();
        for index in 0..self.deltas.len() {
            let run = &self.deltas[index].run;
            let mut files = run.files[run.find_file(&end_key)..].to_vec();
            if let Some(file) = files.first().filter(|file| file.first_key < end_key).cloned() {
                let measure_kept_files = |Delta { run, .. }: &Delta| -> u64 {
                    let files = &run.files[run.find_file(&file.first_key)..run.find_file(&end_key)];
                    files.iter().map(|file| file.get_reference().byte_count).sum()
                };
                let kept_bytes: u64 = self.deltas[index + 1..].iter().map(measure_kept_files).sum();
                if kept_bytes > 2 * file.get_reference().byte_count {
                    files.splice(..1, copy_suffix(store, file, &end_key)?.files.iter().cloned());
                } else {
                    end_key.clone_from(&file.first_key);
                }
            }
            self.deltas[index].run = Run::from_files(files)?;
        }
        Ok(self.deltas.iter().map(|delta| delta.run.clone()).collect())
    }
}

/// Returns the entries of the delta's `file` from `first_key` on.
fn copy_suffix(store: &FileStore, file: Arc<SortedFile>, first_key: &[u8]) -> Result<Run> {
    let (run, mut output) = (Run { files: [file].into() }, RunWriter::new(store, true));
    let mut input = scan_runs(std::iter::once(&run), &[], None, ReadMode::Background);
    copy_entries(&mut input, usize::MAX, |key, kind, value| match kind {
        _ if key >= first_key => output.push_entry(key, kind, value),
        Kind::DeleteRange if value > first_key => output.push_entry(first_key, kind, value),
        _ => Ok(()),
    })?;
    output.finish()
}

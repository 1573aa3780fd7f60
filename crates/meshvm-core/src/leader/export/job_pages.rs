//! Reads the jobs of a cut, page by page.
//!
//! It reads only applied state. That includes all commands below the cut, and the images of all later commands in it.
//! No section visits all that follows the cut, because writers can add to that faster than a client reads pages.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{
    BATCH_BYTES, CLUSTER_VERSION_5, CatalogEntry, ChildState, HistoryBlock, HistoryPosition, JobCursor, JobEntry,
    JobNumber, JobPage, JobPhase, JobRecord, JobSummary, Operation, ProgramReference, ProgramState, RetryOrigin,
    ShardId,
};
use rustc_hash::FxHashSet;

use crate::codec::decode;
use crate::context::Context;
use crate::error::{FatalError, Result, create_busy_error};
use crate::leader::children::describe_child_result;
use crate::leader::failure::{Failure, check_length};
use crate::leader::history::{decode_id_block, list_incomplete_jobs, read_backup_blocks};
use crate::leader::jobs::{decode_job, decode_shard_id_block, read_retained_input};
use crate::leader::tail::{CutValue, UnfinishedProgram, read_launch, scan_cut};
use crate::state::{Shard, split_trace};
use crate::store::policy::{Backup, HomeSection, iter_prefixes, list_home_sections};
use crate::store::{Key, UnpackedCommands, ValueRef, keys};
use crate::token::ProgramKey;

/// A key of job data has some numbers and at most one name.
pub(crate) const JOB_KEY_BYTES_MAX: usize = 2 * meshvm_protocol::NAME_BYTES_MAX;
/// What a page counts for each key beyond its bytes. It bounds the number of lookups for one page.
const KEY_OVERHEAD_BYTES: usize = 256;

/// Adds entries from a key on, until the page is full.
type Section = fn(&mut PageBuilder<'_>, &[u8]) -> Result<(), Failure>;

fn get_section(section: HomeSection) -> Section {
    match section {
        HomeSection::UnfinishedPrograms => add_unfinished_programs,
        HomeSection::Results => add_results,
        HomeSection::AbandonedPrograms => add_abandoned_programs,
        HomeSection::ProgramIds => add_program_ids,
        HomeSection::History => add_history,
        HomeSection::RetryOrigins => add_retry_origins,
        HomeSection::IncompleteJobs => add_incomplete_jobs,
        HomeSection::ChildResults => add_child_results,
        HomeSection::RestoredChildren => add_restored_children,
        HomeSection::CombinedValues => add_combined_values,
        HomeSection::StartDeadlines => add_start_deadlines,
        HomeSection::IdBlocks => add_id_blocks,
    }
}

struct PageBuilder<'a> {
    shard: &'a Shard,
    context: &'a Context,
    clock: u32,
    history_end: HistoryPosition,
    entries: Vec<JobEntry>,
    bytes: usize,
    /// Set once the page is full.
    next_key: Option<Key>,
}

/// The result of visiting a key.
enum Visit {
    Read {
        value_bytes: usize,
    },
    /// The key follows the cut, and so do all before this one.
    SkipTo(Key),
}

impl PageBuilder<'_> {
    /// Visits the keys with `prefix` from `first_key` on, until the page is full.
    fn scan_keys(
        &mut self,
        prefix: &[u8],
        first_key: &[u8],
        mut visit: impl FnMut(&mut Self, &[u8], ValueRef<'_>) -> Result<Visit>,
    ) -> Result<(), Failure> {
        let (reader, mut next_key) = (self.shard.table.read(), Some(Key::from_slice(first_key)));
        while let Some(first_key) = next_key.take() {
            reader.scan(prefix, &first_key, |key, value| match visit(self, key, value)? {
                Visit::Read { value_bytes } => Ok(self.finish_key(key, value_bytes)),
                Visit::SkipTo(later_key) => {
                    next_key = self.finish_key(key, 0).is_continue().then_some(later_key);
                    Ok(ControlFlow::Break(()))
                }
            })?;
        }
        Ok(())
    }

    fn is_launched_after_cut(&self, job: JobNumber, program_id: &str) -> Result<bool> {
        let image_key = keys::encode_before_image(self.clock, &keys::encode_input_hash(job, program_id));
        Ok(self.shard.table.read().get_inline(&image_key)?.is_some_and(<[u8]>::is_empty))
    }

    /// Call for each visited key, also if it has no entry.
    fn finish_key(&mut self, key: &[u8], value_bytes: usize) -> ControlFlow<()> {
        self.bytes += KEY_OVERHEAD_BYTES + key.len() + value_bytes;
        if self.bytes < BATCH_BYTES {
            return ControlFlow::Continue(());
        }
        self.next_key = Some(keys::get_successor(key));
        ControlFlow::Break(())
    }

    /// Whether the program was launched, started or finished after the cut.
    fn has_changed(&self, job: JobNumber, program_id: &str) -> Result<bool> {
        let image_key = keys::encode_before_image(self.clock, &keys::encode_input_hash(job, program_id));
        Ok(self.shard.table.read().get(&image_key)?.is_some())
    }
}

/// Returns a page of the cut at `clock`, and its size. `history_end` applies unless `cursor` has one.
pub(crate) fn read_job_page(
    clock: u32,
    mut cursor: JobCursor,
    history_end: HistoryPosition,
    shard: &Shard,
    context: &Context,
) -> Result<(JobPage, usize), Failure> {
    check_length("the cursor", cursor.first_key.len(), JOB_KEY_BYTES_MAX)?;
    let sections: Vec<Section> = match shard.id {
        ShardId::METADATA => vec![add_catalog],
        _ => list_home_sections().into_iter().map(get_section).collect(),
    };
    let history_end = cursor.history_end.unwrap_or(history_end);
    let mut page = PageBuilder { shard, context, clock, history_end, entries: Vec::new(), bytes: 0, next_key: None };
    let mut next = None;
    for (section_index, add_entries) in sections.iter().enumerate().skip(cursor.section_index) {
        add_entries(&mut page, &std::mem::take(&mut cursor.first_key))?;
        if let Some(key) = &page.next_key {
            next = Some(JobCursor {
                section_index,
                first_key: Bytes::copy_from_slice(key),
                history_end: Some(history_end),
            });
            break;
        }
    }
    Ok((JobPage { entries: page.entries, next, incarnation: shard.ledger.incarnation }, page.bytes))
}

/// For a key whose before-image is an `Option` of its value.
fn decode_cut_value(value: CutValue<'_>) -> Result<Option<&[u8]>> {
    match value {
        CutValue::Current(value) => Ok(Some(value)),
        CutValue::Image(image) => decode(image),
    }
}

fn add_catalog(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    let reader = page.shard.table.read();
    for prefix in iter_prefixes(|policy| policy.backup == Backup::Catalog) {
        let flow = scan_cut(&reader, page.clock, &prefix, first_key, |key, value| {
            let Some(value) = decode_cut_value(value)? else { return Ok(page.finish_key(key, 0)) };
            // A leader of an earlier release logs no before-images of operations.
            if key.starts_with(&keys::encode_operation(""))
                && (page.context.cluster_version < CLUSTER_VERSION_5
                    || !decode::<Operation>(value)?.belongs_in_backup())
            {
                return Ok(page.finish_key(key, value.len()));
            }
            if key.starts_with(&keys::encode_catalog("")) {
                let job = decode_job(value)?;
                let origins = job.list_retry_origins();
                let JobRecord { name, number, phase, created_at_ms, schedule, .. } = job;
                page.entries.push(JobEntry::Summary(JobSummary { name, number, phase, created_at_ms }));
                // The retries of a job are deleted with it.
                let is_needed = |origin: &RetryOrigin| origin.is_separate || phase != JobPhase::Deleted;
                page.entries.extend(origins.into_iter().filter(is_needed).map(JobEntry::RetryOrigin));
                if schedule.version > 0 && phase < JobPhase::Deleting {
                    page.entries.push(JobEntry::Schedule(number, schedule));
                }
            }
            let entry = CatalogEntry { key: Bytes::copy_from_slice(key), value: Bytes::copy_from_slice(value) };
            page.entries.push(JobEntry::Catalog(entry));
            Ok(page.finish_key(key, value.len()))
        })?;
        if flow.is_break() {
            break;
        }
    }
    Ok(())
}

/// Adds the definition of a `job` that has programs on this home, and returns its size.
pub(super) fn add_definition(job: JobNumber, shard: &Shard, entries: &mut Vec<JobEntry>) -> Result<usize> {
    let definition = shard.table.read().get_inline(&keys::encode_job_definition(job))?;
    let definition =
        definition.ok_or_else(|| FatalError::ViolatedInvariant(format!("job number {job} has no definition")))?;
    entries.push(JobEntry::Definition(job, decode(definition)?));
    Ok(definition.len())
}

fn add_unfinished_programs(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    let (shard, reader) = (page.shard, page.shard.table.read());
    let (mut defined_jobs, mut lacks_job_number) = (FxHashSet::default(), false);
    let _ = scan_cut(&reader, page.clock, &keys::get_program_id_prefix(), first_key, |key, value| {
        let program = match value {
            CutValue::Image(image) => decode(image)?,
            CutValue::Current(stored_id) => {
                let (Some(job), program_id) = keys::decode_program_id_value(stored_id)? else {
                    lacks_job_number = true;
                    return Ok(ControlFlow::Break(()));
                };
                if page.has_changed(job, program_id)? {
                    // Serials are in the order of the launches.
                    let is_end = page.is_launched_after_cut(job, program_id)?;
                    return Ok(if is_end { ControlFlow::Break(()) } else { page.finish_key(key, 0) });
                }
                let program = ProgramKey { job, home: shard.id, serial: keys::decode_first_number(key)? };
                UnfinishedProgram::read(program, program_id, shard, page.context)?
            }
        };
        let mut bytes = program.launch.program_id.len() + program.packed_input.len();
        let (launch, state) = program.into_parts();
        if let ProgramState::Suspended { state, .. } = &state {
            bytes += state.packed_image.len() + state.trace.len();
        }
        if state != ProgramState::Running && defined_jobs.insert(launch.job) {
            bytes += add_definition(launch.job, shard, &mut page.entries)?;
        }
        page.entries.push(JobEntry::Program(launch, state));
        Ok(page.finish_key(key, bytes))
    })?;
    if lacks_job_number {
        let reason = "a backup must wait for the programs that were launched before the upgrade from format version 1";
        return Err(Failure::Immediate(create_busy_error(reason)));
    }
    Ok(())
}

fn add_results(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    let (shard, mut cache) = (page.shard, UnpackedCommands::default());
    page.scan_keys(&keys::get_result_prefix(), first_key, |page, key, value| {
        let job = JobNumber(keys::decode_first_number(key)?);
        let program_id =
            keys::decode_result(key).ok_or_else(|| FatalError::ViolatedInvariant(format!("result key {key:?}")))?;
        // The results of a job are in commit order.
        if !shard.has_job(job)? || page.has_changed(job, program_id)? {
            return Ok(Visit::SkipTo(keys::encode_result(job, u64::MAX, &[])));
        }
        let stored = value.read_cached(&page.context.disk.log, &mut cache)?;
        let (outcome, trace) = split_trace(&stored);
        let retained_input = read_retained_input(job, program_id, &mut cache, shard, page.context)?;
        let byte_count = stored.len() + retained_input.as_ref().map_or(0, Bytes::len);
        let state = ProgramState::Finished {
            packed_outcome: stored.slice_ref(outcome),
            trace: stored.slice_ref(trace),
            retained_input,
        };
        page.entries.push(JobEntry::Program(read_launch(job, program_id, shard)?, state));
        Ok(Visit::Read { value_bytes: if cache.has_reached_page_limit() { BATCH_BYTES } else { byte_count } })
    })
}

fn add_child_results(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    page.scan_keys(&keys::get_child_result_prefix(), first_key, |page, key, value| {
        let job = JobNumber(keys::decode_first_number(key)?);
        if !page.shard.has_job(job)? {
            return Ok(Visit::SkipTo(keys::encode_job_child_result_prefix(JobNumber(job.0 + 1))));
        }
        page.entries.extend(describe_child_result(key, value.expect_inline(), page.clock)?);
        Ok(Visit::Read { value_bytes: value.expect_inline().len() })
    })
}

/// Adds the children that have not continued since a restore. The states of other programs are in their own entries.
fn add_restored_children(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    let reader = page.shard.table.read();
    let _ = scan_cut(&reader, page.clock, &keys::get_restored_state_prefix(), first_key, |key, value| {
        let (CutValue::Image(state) | CutValue::Current(state), job) =
            (value, JobNumber(keys::decode_first_number(key)?));
        if let Ok(path) = keys::decode_path(key) {
            page.entries.push(JobEntry::Child(job, path, ChildState::Suspended(decode(state)?)));
        }
        Ok(page.finish_key(key, state.len()))
    })?;
    Ok(())
}

fn add_combined_values(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    let reader = page.shard.table.read();
    let _ = scan_cut(&reader, page.clock, &keys::get_combined_value_prefix(), first_key, |key, value| {
        let (job, value) = (JobNumber(keys::decode_first_number(key)?), decode_cut_value(value)?);
        if let Some(value) = value
            && page.shard.has_job(job)?
        {
            page.entries.push(JobEntry::CombinedValue(job, decode(value)?));
        }
        Ok(page.finish_key(key, value.map_or(0, <[u8]>::len)))
    })?;
    Ok(())
}

/// A deadline needs no before-image. It is deleted only if its call has started in time, and that call may run after a restore.
fn add_start_deadlines(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    page.scan_keys(&keys::get_start_deadline_prefix(), first_key, |page, key, value| {
        let job = JobNumber(keys::decode_first_number(key)?);
        let program_id = String::from_utf8_lossy(&key[keys::encode_start_deadline(job, "").len()..]);
        if page.shard.has_job(job)? && !page.is_launched_after_cut(job, &program_id)? {
            page.entries.push(JobEntry::StartDeadline(job, program_id.into_owned(), decode(value.expect_inline())?));
        }
        Ok(Visit::Read { value_bytes: value.expect_inline().len() })
    })
}

/// A block never changes, and precedes the catalog's record of its list. No list of the cut names a later one.
fn add_id_blocks(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    page.scan_keys(&keys::get_shard_id_block_prefix(), first_key, |page, key, value| {
        let (address, block) = decode_shard_id_block(value.expect_inline())?;
        page.entries.push(JobEntry::IdBlock(JobNumber(keys::decode_first_number(key)?), address, block));
        Ok(Visit::Read { value_bytes: value.expect_inline().len() })
    })
}

fn add_abandoned_programs(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    let shard = page.shard;
    for (&job, home_job) in shard.ledger.jobs.iter().take_while(|(job, _)| shard.ledger.is_abandoned(**job)) {
        if page.next_key.is_none() && home_job.progress.finished_count() < home_job.progress.launched_count {
            let prefix = keys::encode_input_hash(job, "");
            shard.table.read().scan(&prefix, first_key, |key, _| {
                let launch = read_launch(job, &String::from_utf8_lossy(&key[prefix.len()..]), shard)?;
                page.entries.push(JobEntry::Program(launch, ProgramState::Abandoned));
                Ok(page.finish_key(key, 0))
            })?;
        }
    }
    Ok(())
}

/// The block of a launch after the cut is omitted, because the cut may lack its job.
fn add_program_ids(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    page.scan_keys(&keys::get_program_id_block_prefix(), first_key, |page, key, value| {
        let (job, block) = (JobNumber(keys::decode_first_number(key)?), decode_id_block(value.expect_inline())?);
        let first_id = block.ids.first().map_or("", String::as_str);
        if block.first_program.restore_count == 0 && page.is_launched_after_cut(job, first_id)? {
            let last_program = ProgramReference { serial: u64::MAX, ..block.first_program };
            return Ok(Visit::SkipTo(keys::encode_program_id_block(job, last_program)));
        }
        page.entries.push(JobEntry::ProgramIds(job, block));
        Ok(Visit::Read { value_bytes: value.expect_inline().len() })
    })
}

/// `add_catalog` has those of every retry since the last recovery. The number of one that follows the cut is assigned again.
fn add_retry_origins(page: &mut PageBuilder<'_>, first_key: &[u8]) -> Result<(), Failure> {
    page.scan_keys(&keys::get_retry_origin_prefix(), first_key, |page, _, value| {
        let origin: RetryOrigin = decode(value.expect_inline())?;
        if page.shard.ledger.is_abandoned(origin.retry) {
            page.entries.push(JobEntry::RetryOrigin(origin));
        }
        Ok(Visit::Read { value_bytes: value.expect_inline().len() })
    })
}

/// Takes one page, because the ledger has about as many ranges.
fn add_incomplete_jobs(page: &mut PageBuilder<'_>, _: &[u8]) -> Result<(), Failure> {
    page.entries.extend(list_incomplete_jobs(page.shard)?.into_iter().map(JobEntry::IncompleteHistory));
    Ok(())
}

fn add_history(page: &mut PageBuilder<'_>, cursor: &[u8]) -> Result<(), Failure> {
    let (reader, bytes_max) = (page.shard.table.read(), BATCH_BYTES.saturating_sub(page.bytes));
    let (blocks, next_cursor) = read_backup_blocks(page.clock, page.history_end, cursor, bytes_max, &reader)?;
    page.bytes += blocks.iter().map(HistoryBlock::estimate_bytes).sum::<usize>();
    page.entries.extend(blocks.into_iter().map(JobEntry::History));
    page.next_key = next_cursor.map(|cursor| Key::from_slice(&cursor));
    Ok(())
}

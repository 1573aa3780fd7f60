//! The key layout of a shard's table. Integers are big-endian, so that keys sort by them.

use std::ops::Range;

use bytes::Buf;
use meshvm_protocol::{
    BlockPosition, ChildPosition, FeedId, HistoryPosition, JobNumber, PARTITION_BYTES_MAX, ProgramPath,
    ProgramReference, ShardId, SubmissionKey,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::error::{FatalError, Result};
use crate::token::AttemptId;

pub(crate) type Key = SmallVec<[u8; 32]>;

/// The first byte of a key. `policy.rs` states what a backup, a restore, a recovery and a purge do to each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub(crate) enum Space {
    /// Partition length, partition, key: the record's document.
    Record = meshvm_protocol::RECORD_KEY_SPACE,
    /// Entry index, home, serial: a link of a custody chain.
    Link,
    /// Home, serial, attempt number, stop index: the locks and provisional writes of an atomic stop.
    Footprint,
    /// Serial: the packed input of an unfinished program, or of one with a `RetainedInput`.
    LaunchInput,
    /// Serial: the job and the id of an unfinished program.
    ProgramId,
    /// Job, program id: the hash of the program's input.
    InputHash,
    /// Job, result index, program id: the packed outcome.
    Result,
    /// Job: its `JobDefinition`.
    JobDefinition,
    /// Import id: the index of its next batch, and of its next row if that is not 0. Present while the import is open.
    Import,
    /// Job name: its `JobRecord`.
    Catalog,
    /// Fingerprint, job name: empty. Only format version 1 wrote these.
    Fingerprint,
    /// The last job number, and the `HistoryId` in which it was assigned.
    JobCounter,
    /// Serial: what the home knows about the doomed attempts of an unfinished program.
    Attempt,
    /// The cut clock and the open cuts.
    Cuts,
    /// Cut clock, record key: the document at that cut, or empty if there was none.
    BeforeImage,
    /// Job, whether it is closed, submission key: the `Submission`.
    Submission = 32,
    /// Job, run id, block index: an `IdBlock`.
    IdBlock = 33,
    /// A hash of the program's file name or code, job name: empty. Present while `JobRecord::is_unreleased`.
    UnreleasedJob = 34,
    /// How far the jobs of format version 1 are in `UnreleasedJob`.
    CatalogMigration = 35,
    /// Job, run id: the number of programs that the run has added to this home.
    LaunchCount = 36,
    /// The complement of a job's number: its name. Present until the job is deleted.
    UndeletedJob = 37,
    /// Job: its `JobSource`.
    JobSource = 38,
    /// Job, program id: the `RetainedInput` of a program that has ended without completing.
    RetainedInput = 39,
    /// The last `StoredRestore`. With a 1: empty, and present while a restore has loaded only a part of the catalog.
    Restore = 40,
    /// How long finished jobs are kept.
    Retention = 41,
    /// Job: empty. Absent for launches of format version 1, so that replaying them retains no input and no id.
    RetainsInputs = 42,
    /// Job: the latest Unix time, in microseconds, of its restored results, which are not in the order of their times.
    RestoredResultTime = 43,
    /// A bucket of commands: the name of the job that the latest of their runs without a job id has claimed.
    LatestClaim = 47,
    /// Job: its `HomeJob` when it last had no unfinished program. An entry in the ledger takes precedence.
    FinishedJob = 48,
    /// Job, other job: the `RetryOrigin` that links them. The first is the retried job, or a separate retry.
    RetryOrigin = 49,
    /// Job, program id: the hash of the input. Present if a restore has loaded the result of a launch that the home had.
    ReloadedResult = 50,
    /// `HistoryPosition`, and a hash after a restore or the time of the `FeedClock` while a feed exists: a block of the history (see `state::history`).
    History = 56,
    /// Job: its `HistorySpan`.
    HistorySpan = 57,
    /// Job, first program: a `ProgramIdBlock`.
    ProgramIdBlock = 58,
    /// Job, the number of its retries, record key: what an undo does with the record.
    UndoPlan = 59,
    /// The numbers of the jobs whose history a restore has left incomplete.
    IncompleteHistory = 60,
    /// The `CatalogId`.
    CatalogId = 64,
    /// The name of a writer of imports: its `StoredWriter`.
    Writer = 80,
    /// Only within a `BeforeImage`. Source, sequence number: a `CutTransfer` that was consumed after the cut.
    CutTransfer = 118,
    /// Job, program id or path of a child: the `SuspendedState` from which a restored program continues. Its stop 0 deletes it.
    RestoredState = 119,
    /// The id of an installation: the number of its records that the shard has. It stays, so a late part is never applied.
    Installation = 104,
    /// The `LocationTable`.
    Locations = 96,
    /// Operation id: its `Operation`.
    Operation = 97,
    /// The complement of an operation's number: its id.
    OperationOrder = 98,
    /// An operation's number: its id. Present until it has ended and its outputs are deleted.
    ActiveOperation = 99,
    /// An operation's number, the length of a step's name, that name, task index: the `TaskOutput`.
    StepOutput = 100,
    /// Serial of a parked parent: its `StoredFork`.
    Fork = 120,
    /// The same: its `ParkedState`.
    ParkedState = 121,
    /// Job, the path of a child (see `join_path`): its `ChildResult`.
    ChildResult = 122,
    /// Job: the `CombinedValue` of this home. With a 1 and the id of its first program: one that a restore has loaded.
    CombinedValue = 128,
    /// Job: empty. Present at a home if the job has a combiner.
    Combines = 129,
    /// Job, run id, block index: the `IdBlockAddress` and the `IdBlock` of a list on a data shard.
    ShardIdBlock = 140,
    /// Job, program id: the Unix time, in microseconds, at which a call expires. Stop 0 deletes it unless the call has expired.
    StartDeadline = 150,
    /// Job: empty. Present at a home if a call of the job has had a `StartDeadline`.
    HasStartDeadlines = 151,
    /// Feed name: its `FeedDefinition`.
    FeedDefinition = 155,
    /// The `FeedTable`.
    FeedTable = 156,
    /// The `ShardFeeds`.
    ShardFeeds = 157,
    /// Feed id, 0, index: a block of its snapshot. Feed id, 1, cut clock, `BlockPosition`: a correction (see `tail::feeds`).
    FeedData = 158,
    /// The number of a deleted job: its name.
    DeletedJob = 159,
    /// The time for which leaders of the metadata shard have measured the ages of jobs.
    RetentionClock = 183,
    /// Job: its `JobProgressMark`, and the `RetentionClock` when that was first measured.
    JobAge = 184,
}

#[inline(always)]
fn join(space: Space, parts: &[&[u8]]) -> Key {
    let mut key = Key::from_elem(space as u8, 1 + parts.iter().map(|part| part.len()).sum::<usize>());
    let mut rest = &mut key[1..];
    for part in parts {
        let (target, after) = rest.split_at_mut(part.len());
        target.copy_from_slice(part);
        rest = after;
    }
    key
}

/// Returns `prefix` followed by `suffix`.
pub(crate) fn extend(prefix: &[u8], suffix: &[u8]) -> Key {
    let mut key = Key::with_capacity(prefix.len() + suffix.len());
    key.extend_from_slice(prefix);
    key.extend_from_slice(suffix);
    key
}

/// Returns the least key that is greater than `key`.
pub(crate) fn get_successor(key: &[u8]) -> Key {
    extend(key, &[0])
}

pub(crate) fn get_record_prefix() -> Key {
    join(Space::Record, &[])
}

/// The least key after all records, which have the least keys.
pub(crate) fn get_record_end() -> Key {
    join(Space::Link, &[])
}

pub(crate) fn is_record(key: &[u8]) -> bool {
    key.first() == Some(&(Space::Record as u8))
}

pub(crate) fn encode_record(partition: &str, key: &str) -> Key {
    join(Space::Record, &[&(partition.len() as u16).to_be_bytes(), partition.as_bytes(), key.as_bytes()])
}

/// Returns `encode_record(partition, "")` if `key` is the key of a record.
pub(crate) fn get_partition_prefix(key: &[u8]) -> Option<&[u8]> {
    let length = key.get(1..)?.first_chunk().filter(|_| is_record(key))?;
    key.get(..1 + length.len() + usize::from(u16::from_be_bytes(*length)))
}

/// Returns a key after all record keys with `prefix`. UTF-8 has no byte 0xff.
pub(crate) fn get_prefix_end(prefix: &[u8]) -> Key {
    extend(prefix, &[0xff])
}

/// Returns the name of the partition if `key` is the key of a record.
pub(crate) fn get_partition_name(key: &[u8]) -> Option<&[u8]> {
    get_partition_prefix(key)?.get(1 + size_of::<u16>()..)
}

/// The beginning of the record keys of all partitions whose name has `length` bytes and starts with `prefix`.
pub(crate) fn encode_partition_name_prefix(length: usize, prefix: &str) -> Key {
    join(Space::Record, &[&(length as u16).to_be_bytes(), prefix.as_bytes()])
}

/// Yields, in order, the key prefixes that cover the records from `first_key` on whose partition starts with
/// `partition_prefix`. Keys sort by the length of the partition name first, so each length has its own range.
pub(crate) fn iter_record_prefixes(partition_prefix: &str, first_key: &[u8]) -> impl Iterator<Item = Key> {
    let lengths = (!partition_prefix.is_empty()).then_some(partition_prefix.len()..=PARTITION_BYTES_MAX);
    let prefixes = lengths.into_iter().flatten().map(|length| encode_partition_name_prefix(length, partition_prefix));
    prefixes
        .chain(partition_prefix.is_empty().then(get_record_prefix))
        .filter(move |prefix| first_key < &prefix[..] || first_key.starts_with(prefix))
}

/// Returns all of [`iter_record_prefixes`].
pub fn list_record_prefixes(partition_prefix: &str) -> Vec<Vec<u8>> {
    iter_record_prefixes(partition_prefix, &[]).map(Key::into_vec).collect()
}

/// Inverts [`encode_record`].
pub(crate) fn decode_record(key: &[u8]) -> Result<(&str, &str)> {
    meshvm_protocol::decode_record_key(key)
        .ok_or_else(|| FatalError::ViolatedInvariant(format!("{key:?} is not the key of a record")))
}

/// Names a link within its shard. It sorts like its key, so the links of a new entry follow all others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct LinkId {
    /// The log entry that committed the stop. It has no other stop of the same program.
    pub index: u64,
    pub home: ShardId,
    pub serial: u64,
}

/// The keys of the links, footprints and launch inputs, which live only as long as their programs run.
pub(crate) fn get_short_lived_range() -> Range<Key> {
    join(Space::Link, &[])..join(Space::ProgramId, &[])
}

pub(crate) fn encode_locations() -> Key {
    join(Space::Locations, &[])
}

pub(crate) fn encode_operation(id: &str) -> Key {
    join(Space::Operation, &[id.as_bytes()])
}

pub(crate) fn encode_operation_order(number: u64) -> Key {
    join(Space::OperationOrder, &[&(!number).to_be_bytes()])
}

pub(crate) fn get_active_operation_prefix() -> Key {
    join(Space::ActiveOperation, &[])
}

pub(crate) fn encode_active_operation(number: u64) -> Key {
    join(Space::ActiveOperation, &[&number.to_be_bytes()])
}

pub(crate) fn encode_step_output_prefix(number: u64) -> Key {
    join(Space::StepOutput, &[&number.to_be_bytes()])
}

pub(crate) fn encode_step_output(number: u64, step: &str, index: u32) -> Key {
    let length = (step.len() as u16).to_be_bytes();
    join(Space::StepOutput, &[&number.to_be_bytes(), &length, step.as_bytes(), &index.to_be_bytes()])
}

pub(crate) fn encode_finished_job(job: JobNumber) -> Key {
    join(Space::FinishedJob, &[&job.0.to_be_bytes()])
}

pub(crate) fn get_retry_origin_prefix() -> Key {
    join(Space::RetryOrigin, &[])
}

pub(crate) fn encode_retry_origin_prefix(job: JobNumber) -> Key {
    join(Space::RetryOrigin, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_retry_origin(job: JobNumber, other_job: JobNumber) -> Key {
    extend(&encode_retry_origin_prefix(job), &other_job.0.to_be_bytes())
}

pub(crate) fn encode_reloaded_result(job: JobNumber, program_id: &str) -> Key {
    join(Space::ReloadedResult, &[&job.0.to_be_bytes(), program_id.as_bytes()])
}

pub(crate) fn get_link_prefix() -> Key {
    join(Space::Link, &[])
}

pub(crate) fn encode_link(id: LinkId) -> Key {
    join(Space::Link, &[&id.index.to_be_bytes(), &id.home.0.to_be_bytes(), &id.serial.to_be_bytes()])
}

/// Inverts [`encode_link`].
pub(crate) fn decode_link(key: &[u8]) -> Option<LinkId> {
    let (index, rest) = key.get(1..)?.split_first_chunk()?;
    let (home, serial) = rest.split_first_chunk()?;
    Some(LinkId {
        index: u64::from_be_bytes(*index),
        home: ShardId(u32::from_be_bytes(*home)),
        serial: u64::from_be_bytes(serial.try_into().ok()?),
    })
}

pub(crate) fn get_footprint_prefix() -> Key {
    join(Space::Footprint, &[])
}

pub(crate) fn encode_footprint(AttemptId { home, serial, number }: AttemptId, stop_index: u32) -> Key {
    let (home, serial) = (home.0.to_be_bytes(), serial.to_be_bytes());
    join(Space::Footprint, &[&home, &serial, &number.to_be_bytes(), &stop_index.to_be_bytes()])
}

pub(crate) fn encode_attempt(serial: u64) -> Key {
    join(Space::Attempt, &[&serial.to_be_bytes()])
}

pub(crate) fn get_attempt_prefix() -> Key {
    join(Space::Attempt, &[])
}

/// Inverts [`encode_attempt`].
pub(crate) fn decode_attempt(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.get(1..)?.try_into().ok()?))
}

pub(crate) fn encode_launch_input(serial: u64) -> Key {
    join(Space::LaunchInput, &[&serial.to_be_bytes()])
}

pub(crate) fn get_program_id_prefix() -> Key {
    join(Space::ProgramId, &[])
}

pub(crate) fn encode_program_id(serial: u64) -> Key {
    join(Space::ProgramId, &[&serial.to_be_bytes()])
}

/// Starts the value of an [`encode_program_id`] key. Format version 1 stored only the id, and UTF-8 lacks this byte.
const JOB_NUMBER_MARKER: u8 = 0xff;

pub(crate) fn encode_program_id_value(job: JobNumber, program_id: &str) -> Box<[u8]> {
    [&[JOB_NUMBER_MARKER][..], &job.0.to_be_bytes(), program_id.as_bytes()].concat().into()
}

/// Inverts [`encode_program_id_value`]. The job is `None` in format version 1.
pub(crate) fn decode_program_id_value(value: &[u8]) -> Result<(Option<JobNumber>, &str)> {
    let (job, program_id) = match value.strip_prefix(&[JOB_NUMBER_MARKER]).and_then(<[u8]>::split_first_chunk) {
        Some((job, program_id)) => (Some(JobNumber(u64::from_be_bytes(*job))), program_id),
        None => (None, value),
    };
    Ok((
        job,
        str::from_utf8(program_id)
            .map_err(|_| FatalError::ViolatedInvariant(format!("{value:?} is not a program id")))?,
    ))
}

/// Returns the serial or the job number that follows the space of `key`.
pub(crate) fn decode_first_number(key: &[u8]) -> Result<u64> {
    let number = key.get(1..).and_then(<[u8]>::first_chunk).map(|bytes| u64::from_be_bytes(*bytes));
    number.ok_or_else(|| FatalError::ViolatedInvariant(format!("key {key:?} has no number")))
}

/// Whether the store may have `key` ahead of its manifest. Applying a command must never read such a key, because the
/// replay would find a later value.
pub(super) fn may_be_stored_early(key: &[u8]) -> bool {
    use Space::*;
    let spaces = [
        Link,
        LaunchInput,
        InputHash,
        Result,
        BeforeImage,
        RetainedInput,
        RetryOrigin,
        ReloadedResult,
        History,
        ProgramIdBlock,
        UndoPlan,
        RestoredState,
        Fork,
        ParkedState,
        ChildResult,
        ShardIdBlock,
        StartDeadline,
        FeedData,
        IdBlock,
        StepOutput,
    ];
    spaces.map(|space| space as u8).contains(&key[0])
}

pub(super) fn is_history(key: &[u8]) -> bool {
    key[0] == Space::History as u8
}

/// Keys for which this is equal are neighbours in the store. A key that `is_new` follows all earlier ones of its space, or for a
/// result, of its job.
pub(super) fn get_neighbourhood(key: &[u8], is_new: bool) -> &[u8] {
    match key[0] {
        space if is_new && space == Space::Result as u8 => &key[..1 + size_of::<JobNumber>()],
        _ if is_new => &key[..1],
        space if space == Space::ProgramId as u8 => &key[..key.len() - 1],
        _ => key,
    }
}

pub(crate) fn is_input_hash(key: &[u8]) -> bool {
    key.first() == Some(&(Space::InputHash as u8))
}

pub(crate) fn encode_input_hash(job: JobNumber, program_id: &str) -> Key {
    join(Space::InputHash, &[&job.0.to_be_bytes(), program_id.as_bytes()])
}

pub(crate) fn get_result_prefix() -> Key {
    join(Space::Result, &[])
}

pub(crate) fn encode_result_prefix(job: JobNumber) -> Key {
    join(Space::Result, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_result(job: JobNumber, result_index: u64, program_id: &[u8]) -> Key {
    join(Space::Result, &[&job.0.to_be_bytes(), &result_index.to_be_bytes(), program_id])
}

/// Returns the program id in a key made by [`encode_result`].
pub(crate) fn decode_result(key: &[u8]) -> Option<&str> {
    str::from_utf8(key.get(1 + 2 * size_of::<u64>()..)?).ok()
}

pub(crate) fn encode_job_definition(job: JobNumber) -> Key {
    join(Space::JobDefinition, &[&job.0.to_be_bytes()])
}

pub(crate) fn get_import_prefix() -> Key {
    join(Space::Import, &[])
}

pub(crate) fn encode_import(import_id: u128) -> Key {
    join(Space::Import, &[&import_id.to_be_bytes()])
}

pub(crate) fn encode_installation(installation_id: u64) -> Key {
    join(Space::Installation, &[&installation_id.to_be_bytes()])
}

pub(crate) fn encode_writer(name: &str) -> Key {
    join(Space::Writer, &[name.as_bytes()])
}

pub(crate) fn encode_catalog(job_name: &str) -> Key {
    join(Space::Catalog, &[job_name.as_bytes()])
}

pub(crate) fn encode_fingerprint(fingerprint: u128, job_name: &str) -> Key {
    join(Space::Fingerprint, &[&fingerprint.to_be_bytes(), job_name.as_bytes()])
}

pub(crate) fn encode_submission_prefix(job: JobNumber, is_closed: bool) -> Key {
    join(Space::Submission, &[&job.0.to_be_bytes(), &[is_closed.into()]])
}

pub(crate) fn encode_submission(job: JobNumber, is_closed: bool, key: SubmissionKey) -> Key {
    extend(&encode_submission_prefix(job, is_closed), &key.0.to_be_bytes())
}

pub(crate) fn encode_id_block(job: JobNumber, run_id: u64, block_index: u64) -> Key {
    join(Space::IdBlock, &[&job.0.to_be_bytes(), &run_id.to_be_bytes(), &block_index.to_be_bytes()])
}

pub(crate) fn get_shard_id_block_prefix() -> Key {
    join(Space::ShardIdBlock, &[])
}

pub(crate) fn encode_shard_id_block(job: JobNumber, run_id: u64, block_index: u64) -> Key {
    join(Space::ShardIdBlock, &[&job.0.to_be_bytes(), &run_id.to_be_bytes(), &block_index.to_be_bytes()])
}

pub(crate) fn encode_unreleased_job(program_hash: u128, job_name: &str) -> Key {
    join(Space::UnreleasedJob, &[&program_hash.to_be_bytes(), job_name.as_bytes()])
}

pub(crate) fn encode_latest_claim(bucket: u16) -> Key {
    join(Space::LatestClaim, &[&bucket.to_be_bytes()])
}

pub(crate) fn get_undeleted_job_prefix() -> Key {
    join(Space::UndeletedJob, &[])
}

/// The newest job has the least key.
pub(crate) fn encode_undeleted_job(job: JobNumber) -> Key {
    join(Space::UndeletedJob, &[&(!job.0).to_be_bytes()])
}

pub(crate) fn encode_job_source(job: JobNumber) -> Key {
    join(Space::JobSource, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_retained_input(job: JobNumber, program_id: &str) -> Key {
    join(Space::RetainedInput, &[&job.0.to_be_bytes(), program_id.as_bytes()])
}

pub(crate) fn encode_retains_inputs(job: JobNumber) -> Key {
    join(Space::RetainsInputs, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_restored_result_time(job: JobNumber) -> Key {
    join(Space::RestoredResultTime, &[&job.0.to_be_bytes()])
}

pub(crate) fn is_retained_input(key: &[u8]) -> bool {
    key.first() == Some(&(Space::RetainedInput as u8))
}

pub(crate) fn encode_retention_clock() -> Key {
    join(Space::RetentionClock, &[])
}

pub(crate) fn encode_job_age(job: JobNumber) -> Key {
    join(Space::JobAge, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_retention() -> Key {
    join(Space::Retention, &[])
}

pub(crate) fn encode_catalog_migration() -> Key {
    join(Space::CatalogMigration, &[])
}

pub(crate) fn encode_launch_count_prefix(job: JobNumber) -> Key {
    join(Space::LaunchCount, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_launch_count(job: JobNumber, run_id: u64) -> Key {
    extend(&encode_launch_count_prefix(job), &run_id.to_be_bytes())
}

pub(crate) fn encode_job_counter() -> Key {
    join(Space::JobCounter, &[])
}

pub(crate) fn encode_restore() -> Key {
    join(Space::Restore, &[])
}

pub(crate) fn encode_partial_catalog() -> Key {
    join(Space::Restore, &[&[1]])
}

pub(crate) fn get_combined_value_prefix() -> Key {
    join(Space::CombinedValue, &[])
}

pub(crate) fn is_combined_value(key: &[u8]) -> bool {
    key.first() == Some(&(Space::CombinedValue as u8))
}

/// Also the prefix of the restored values of `job`.
pub(crate) fn encode_combined_value(job: JobNumber) -> Key {
    join(Space::CombinedValue, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_restored_combined_value(job: JobNumber, first_program_id: &str) -> Key {
    join(Space::CombinedValue, &[&job.0.to_be_bytes(), &[1], first_program_id.as_bytes()])
}

pub(crate) fn encode_combines(job: JobNumber) -> Key {
    join(Space::Combines, &[&job.0.to_be_bytes()])
}

pub(crate) fn get_start_deadline_prefix() -> Key {
    join(Space::StartDeadline, &[])
}

pub(crate) fn encode_start_deadline(job: JobNumber, program_id: &str) -> Key {
    join(Space::StartDeadline, &[&job.0.to_be_bytes(), program_id.as_bytes()])
}

pub(crate) fn encode_has_start_deadlines(job: JobNumber) -> Key {
    join(Space::HasStartDeadlines, &[&job.0.to_be_bytes()])
}

pub(crate) fn get_restored_state_prefix() -> Key {
    join(Space::RestoredState, &[])
}

pub(crate) fn encode_restored_state(job: JobNumber, program_id: &str) -> Key {
    join(Space::RestoredState, &[&job.0.to_be_bytes(), program_id.as_bytes()])
}

pub(crate) fn get_cut_transfer_prefix() -> Key {
    join(Space::CutTransfer, &[])
}

pub(crate) fn encode_cut_transfer(source: ShardId, sequence: u64) -> Key {
    join(Space::CutTransfer, &[&source.0.to_be_bytes(), &sequence.to_be_bytes()])
}

pub(crate) fn encode_catalog_id() -> Key {
    join(Space::CatalogId, &[])
}

pub(crate) fn encode_cuts() -> Key {
    join(Space::Cuts, &[])
}

pub(crate) fn get_before_image_prefix() -> Key {
    join(Space::BeforeImage, &[])
}

pub(crate) fn encode_before_image(clock: u32, record_key: &[u8]) -> Key {
    join(Space::BeforeImage, &[&clock.to_be_bytes(), record_key])
}

pub(crate) fn get_history_prefix() -> Key {
    join(Space::History, &[])
}

pub(crate) fn encode_history(position: HistoryPosition) -> Key {
    join(
        Space::History,
        &[
            &(!position.restore_count).to_be_bytes(),
            &position.leader_index.to_be_bytes(),
            &position.command_index.to_be_bytes(),
            &position.write_index.to_be_bytes(),
        ],
    )
}

/// Inverts [`encode_history`].
pub(crate) fn decode_history(key: &[u8]) -> Result<HistoryPosition> {
    let read_fields = |mut rest: &[u8]| {
        Some(HistoryPosition {
            restore_count: !rest.try_get_u16().ok()?,
            leader_index: rest.try_get_u64().ok()?,
            command_index: rest.try_get_u64().ok()?,
            write_index: rest.try_get_u32().ok()?,
        })
    };
    let fields = key.get(1..).and_then(read_fields);
    fields.ok_or_else(|| FatalError::ViolatedInvariant(format!("{key:?} is not a key of the history")))
}

/// The key of a block that is written while the shard has a feed.
pub(crate) fn encode_timed_history(position: HistoryPosition, time_ms: u64) -> Key {
    extend(&encode_history(position), &time_ms.to_be_bytes())
}

/// Returns the time in a key of [`encode_timed_history`], or `None` for one of [`encode_history`].
pub(crate) fn decode_history_time(key: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(key.get(encode_history(HistoryPosition::default()).len()..)?.try_into().ok()?))
}

/// Returns a key between the block at `position` and the next one.
pub(crate) fn encode_history_successor(position: BlockPosition) -> Key {
    get_prefix_end(&encode_history(position.into()))
}

pub(crate) fn encode_feed_definition(name: &str) -> Key {
    join(Space::FeedDefinition, &[name.as_bytes()])
}

pub(crate) fn encode_feed_table() -> Key {
    join(Space::FeedTable, &[])
}

pub(crate) fn encode_shard_feeds() -> Key {
    join(Space::ShardFeeds, &[])
}

pub(crate) fn encode_feed_data_prefix(feed: FeedId) -> Key {
    join(Space::FeedData, &[&feed.0.to_be_bytes()])
}

pub(crate) fn encode_feed_snapshot_prefix(feed: FeedId) -> Key {
    extend(&encode_feed_data_prefix(feed), &[0])
}

pub(crate) fn encode_feed_snapshot(feed: FeedId, block_index: u64) -> Key {
    extend(&encode_feed_snapshot_prefix(feed), &block_index.to_be_bytes())
}

pub(crate) fn encode_feed_correction_prefix(feed: FeedId, clock: u32) -> Key {
    join(Space::FeedData, &[&feed.0.to_be_bytes(), &[1], &clock.to_be_bytes()])
}

pub(crate) fn encode_feed_correction(feed: FeedId, clock: u32, position: BlockPosition) -> Key {
    extend(&encode_feed_correction_prefix(feed, clock), &encode_history(position.into()))
}

/// Returns the position in a key of [`encode_feed_correction`].
pub(crate) fn decode_feed_correction(key: &[u8]) -> Result<BlockPosition> {
    Ok(decode_history(key.get(encode_feed_correction_prefix(FeedId(0), 0).len()..).unwrap_or_default())?.into())
}

pub(crate) fn encode_deleted_job(job: JobNumber) -> Key {
    join(Space::DeletedJob, &[&job.0.to_be_bytes()])
}

pub(crate) fn get_history_span_prefix() -> Key {
    join(Space::HistorySpan, &[])
}

pub(crate) fn encode_history_span(job: JobNumber) -> Key {
    join(Space::HistorySpan, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_incomplete_history() -> Key {
    join(Space::IncompleteHistory, &[])
}

pub(crate) fn get_program_id_block_prefix() -> Key {
    join(Space::ProgramIdBlock, &[])
}

pub(crate) fn encode_program_id_block_prefix(job: JobNumber) -> Key {
    join(Space::ProgramIdBlock, &[&job.0.to_be_bytes()])
}

pub(crate) fn encode_program_id_block(job: JobNumber, first_program: ProgramReference) -> Key {
    let ProgramReference { restore_count, home, serial } = first_program;
    join(
        Space::ProgramIdBlock,
        &[&job.0.to_be_bytes(), &restore_count.to_be_bytes(), &home.0.to_be_bytes(), &serial.to_be_bytes()],
    )
}

pub(crate) fn encode_undo_plan_prefix(job: JobNumber) -> Key {
    join(Space::UndoPlan, &[&job.0.to_be_bytes()])
}

/// `jobs` is a job followed by its retries. A retry after a dry run begins another plan.
pub(crate) fn encode_undo_plan(jobs: &[JobNumber]) -> Key {
    /// Plans of format versions 2 and 3 have another encoding. They are ignored, and purged with their job.
    const VERSION_4_FLAG: u16 = 1 << 15;
    extend(&encode_undo_plan_prefix(jobs[0]), &(VERSION_4_FLAG | (jobs.len() as u16 - 1)).to_be_bytes())
}

pub(crate) fn encode_fork(parent_serial: u64) -> Key {
    join(Space::Fork, &[&parent_serial.to_be_bytes()])
}

pub(crate) fn encode_parked_state(parent_serial: u64) -> Key {
    join(Space::ParkedState, &[&parent_serial.to_be_bytes()])
}

/// Ends the id of the root in the path of a child. UTF-8 lacks this byte.
const ROOT_ID_END: u8 = 0xff;

/// The depth precedes the positions, so the children of one parent are adjacent, without their own children.
fn join_path(space: Space, job: JobNumber, path: &ProgramPath, depth: usize) -> Key {
    let mut key = join(space, &[&job.0.to_be_bytes(), path.root_id.as_bytes(), &[ROOT_ID_END, depth as u8]]);
    for ChildPosition { call_index, item_index } in &path.positions {
        key.extend([call_index, item_index].into_iter().flat_map(|index| index.to_be_bytes()));
    }
    key
}

/// Returns the child that a key names after its job.
pub(crate) fn decode_path(key: &[u8]) -> Result<ProgramPath> {
    let split_key = || {
        let rest = key.get(1 + size_of::<u64>()..)?;
        let (root_id, rest) = rest.split_at(rest.iter().position(|&byte| byte == ROOT_ID_END)?);
        let positions = rest.get(2..)?.chunks_exact(2 * size_of::<u32>());
        let positions =
            positions.map(|mut bytes| ChildPosition { call_index: bytes.get_u32(), item_index: bytes.get_u32() });
        Some(ProgramPath { root_id: str::from_utf8(root_id).ok()?.to_owned(), positions: positions.collect() })
    };
    split_key().ok_or_else(|| FatalError::ViolatedInvariant(format!("{key:?} is not the key of a child")))
}

pub(crate) fn encode_job_child_result_prefix(job: JobNumber) -> Key {
    join(Space::ChildResult, &[&job.0.to_be_bytes()])
}

pub(crate) fn get_child_result_prefix() -> Key {
    join(Space::ChildResult, &[])
}

pub(crate) fn encode_restored_child_state(job: JobNumber, child: &ProgramPath) -> Key {
    join_path(Space::RestoredState, job, child, child.positions.len())
}

/// The call index and the item index follow it.
pub(crate) fn encode_child_result_prefix(job: JobNumber, parent: &ProgramPath) -> Key {
    join_path(Space::ChildResult, job, parent, parent.positions.len() + 1)
}

pub(crate) fn encode_child_result(job: JobNumber, child: &ProgramPath) -> Key {
    join_path(Space::ChildResult, job, child, child.positions.len())
}

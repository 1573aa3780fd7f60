//! The history of the changes that jobs have made to records, and the requests that read and undo them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{ChildRange, JobNumber, ProgramPath, RecordCursor, ShardId};

/// The limit on the replaced or deleted bytes that the history keeps of one stop, or of one atomic program on a shard.
pub const REPLACED_BYTES_MAX: usize = 16 << 20;

/// Names a program within its job. Only its home knows its id (see [`ProgramIdBlock`]).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProgramReference {
    /// The number of restores since the launch. `home` and `serial` are those of the cluster that ran the program.
    pub restore_count: u16,
    pub home: ShardId,
    pub serial: u64,
}

/// The ids of programs with consecutive serials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgramIdBlock {
    pub first_program: ProgramReference,
    /// With `children`, only the id of their root.
    pub ids: Vec<String>,
    #[serde(deserialize_with = "crate::format::deserialize_since::<4, _, _>")]
    pub children: Option<ChildRange>,
}

impl ProgramIdBlock {
    /// Returns the id of the root of `program` and, if it is a child, its path. `blocks` is sorted by `first_program`.
    pub fn find_id(blocks: &[Self], program: ProgramReference) -> Option<(&str, Option<ProgramPath>)> {
        let Self { first_program, ids, children } =
            blocks[..blocks.partition_point(|block| block.first_program <= program)].last()?;
        let has_same_home = ProgramReference { serial: program.serial, ..*first_program } == program;
        let index = has_same_home.then(|| program.serial - first_program.serial)?;
        let Some(children) = children else { return Some((ids.get(index as usize)?, None)) };
        (index < children.child_count.into()).then_some((ids.first()?, Some(children.get_child(index))))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Author {
    Program(ProgramReference),
    /// Like `Revert`, in format versions 2 and 3, which did not record what it cancels.
    Undo(JobNumber),
    /// An import, or a program of a deleted job.
    Other,
    /// A restore of only the records.
    Restore,
    /// The undo of this job and its retries.
    Revert(JobNumber, Cancellation),
}

/// The earlier writes to a record that a revert takes back, so that they are no conflict for the undo of an older job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    pub write_count: u64,
    /// Whether they were the last writes, and the record has its value from before them. Otherwise they were subtracted.
    pub is_exact: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WriteEffect {
    /// The write left the value as it was, or its author is not a program.
    Untracked,
    /// Documents; `None` is an absent record.
    Changed { before: Option<Bytes>, after: Option<Bytes> },
    /// The stop exceeded [`REPLACED_BYTES_MAX`].
    TooLarge,
}

/// One write to a record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordWrite {
    pub author: Author,
    pub record: RecordCursor,
    /// Whether the author used only `add` on the record.
    pub is_sum: bool,
    pub effect: WriteEffect,
}

impl RecordWrite {
    pub fn estimate_bytes(&self) -> usize {
        let value_bytes = match &self.effect {
            WriteEffect::Changed { before, after } => before.iter().chain(after).map(Bytes::len).sum(),
            WriteEffect::Untracked | WriteEffect::TooLarge => 0,
        };
        size_of::<Self>() + self.record.partition.len() + self.record.key.len() + value_bytes
    }
}

/// Orders the writes to a record: by descending `restore_count`, and then by the other fields.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    /// The number of restores since the write.
    pub restore_count: u16,
    /// The log index at which the leader that made the write began.
    pub leader_index: u64,
    /// Counts the writing commands of that leader.
    pub command_index: u64,
    /// Counts the writes from that command on.
    pub write_index: u32,
}

/// Writes of one shard and one job, in commit order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryBlock {
    pub position: HistoryPosition,
    /// `None` unless the authors are programs.
    pub job: Option<JobNumber>,
    pub writes: Vec<RecordWrite>,
}

impl HistoryBlock {
    pub fn estimate_bytes(&self) -> usize {
        self.writes.iter().map(RecordWrite::estimate_bytes).sum()
    }
}

/// A request to a data shard. `jobs` is a job followed by its retries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryRequest {
    /// Returns `ProgramIds`: a page of the programs with this home; empty at the end.
    ReadProgramIds { job: JobNumber, start_after: Option<ProgramReference> },
    /// Returns `Writes`. The first `cursor` is empty. With `is_finished`, the response is `Busy` until the shard has
    /// learned the decisions of the atomic programs of `jobs`.
    ReadWrites { jobs: Vec<JobNumber>, cursor: Bytes, is_finished: bool },
    /// Returns `Undo`.
    Undo(UndoRequest),
    /// Returns `Jobs`: those other than `job` whose writes are in the history, and those from before a recovery whose writes
    /// may be in the records without it.
    ListOtherJobs { job: JobNumber },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum UndoMode {
    /// Visits no record, but fails if the shard's history of the jobs is incomplete.
    Prepare,
    DryRun,
    /// The jobs must be closed, and finished on all shards.
    Revert,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoRequest {
    pub jobs: Vec<JobNumber>,
    pub mode: UndoMode,
    pub start_after: Option<RecordCursor>,
    /// Bounds the work of this request, up to `BATCH_BYTES`.
    pub page_bytes: usize,
}

/// What an undo does, or has done, with some of the records that its jobs have changed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UndoPage {
    /// Includes the records that an earlier request has reverted, so a lost response changes no total.
    pub reverted_count: u64,
    pub conflicts: Vec<RecordCursor>,
    /// The `start_after` of the next request.
    pub last_record: Option<RecordCursor>,
    pub has_more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HistoryResponse {
    ProgramIds(Vec<ProgramIdBlock>),
    Writes { blocks: Vec<HistoryBlock>, next_cursor: Option<Bytes> },
    Undo(UndoPage),
    Jobs { jobs: Vec<JobNumber>, incomplete_jobs: Vec<Range<u64>> },
}

//! Commands, and the format of the Raft entry that carries a batch of them.
//!
//! An entry is: the epoch in which the batch was built, packed blocks of commands, then the attachments. Commands
//! compress well together, and a small block makes reading one link back cheap. Attachments are large, already packed,
//! and stay addressable in the log.

use std::mem;
use std::num::NonZeroU32;
use std::ops::Range;

use bytes::Bytes;
use meshvm_protocol::{Epoch, JobNumber, JobSchedule, ShardId, Status, pack_quickly};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{ControlEntry, ForkRecord};
use crate::codec::{decode_next, encode_into};
use crate::error::{FatalError, Result};
use crate::io::LogPosition;
use crate::store::{LinkId, LogSlice, LoggedValue, Slice, Value, keys, unpack_commands, visit_writes};
use crate::token::{AttemptId, ChainSize, ProgramKey, Transfer, TransferId, TransferKind};

/// From this length on, a payload is an attachment.
const ATTACHMENT_BYTES_MIN: usize = 1024;
/// The size at which a block of commands is packed.
const BLOCK_BYTES: usize = 12 << 10;
/// Leaves room for the command that fills a block.
const BLOCK_CAPACITY_BYTES: usize = 14 << 10;
/// The proposer of an entry keeps this much of its blocks unpacked.
const KEPT_BLOCK_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Payload<'a> {
    Inline(#[serde(borrow)] Slice<'a>),
    /// Only format versions up to 3 wrote this.
    AttachedWithoutChecksum {
        offset: usize,
        length: usize,
    },
    /// The checksum is that of a `LogSlice`, so that applying the command need not read the attachment.
    Attached {
        offset: usize,
        length: usize,
        checksum: [u8; 4],
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Command<'a> {
    Stop(#[serde(borrow)] StopRecord<'a>),
    /// At the home shard: consumes the transfer that carries a program's outcome.
    Result {
        inbound: TransferId,
        program: ProgramKey,
        status: Status,
        outcome: Payload<'a>,
    },
    /// `writes` holds the input hashes and, with a job's first launch on the shard, its definition.
    Launch {
        job: JobNumber,
        /// Present together with the definition.
        is_atomic: Option<bool>,
        launches: Vec<LaunchRecord<'a>>,
        writes: Slice<'a>,
    },
    /// Imports and catalog changes. Without writes, it only confirms the leadership.
    Write(Slice<'a>),
    /// Removes (destination, sequence) pairs from the outbox.
    Acknowledge(Vec<(ShardId, u64)>),
    CollectLinks(Vec<LinkId>),
    CancelJob {
        job: JobNumber,
        closes: bool,
    },
    /// Removes the job from the ledger. `Write` commands delete its keys.
    PurgeJob(JobNumber),
    /// At the home shard: consumes the outcome of an attempt. Without `result`, the program is queued again.
    Decide {
        inbound: TransferId,
        decision: Decision,
        result: Option<(Status, Payload<'a>)>,
        writes: Slice<'a>,
    },
    /// At a participant: deletes the footprints of an attempt. `writes` commits them.
    Release {
        inbound: Option<TransferId>,
        attempt: AttemptId,
        stop_indexes: SmallVec<[u32; 4]>,
        writes: Slice<'a>,
    },
    /// At the home shard: adds programs of a backup that will not run. `writes` holds their input hashes.
    RestorePrograms {
        programs: Vec<RestoredProgram<'a>>,
        writes: Slice<'a>,
    },
    /// Stores the history of the preceding commands of this entry.
    History {
        key: Slice<'a>,
        block: Slice<'a>,
    },
    /// Replaces `RestorePrograms` since format version 3. Adds `retry_counts` to `JobProgress::retry_count`.
    RestoreRetriedPrograms {
        programs: Vec<RestoredProgram<'a>>,
        writes: Slice<'a>,
        retry_counts: Vec<(JobNumber, u32)>,
    },
    SealJob(JobNumber),
    /// Raises `Ledger::last_job` to the last job of a backup.
    RecordLastJob(JobNumber),
    /// Like `RestoreRetriedPrograms`, for launches that the home has already.
    RestoreResults {
        programs: Vec<RestoredProgram<'a>>,
        writes: Slice<'a>,
        retry_counts: Vec<(JobNumber, u32)>,
    },
    /// Writes all records of a record file. `writes` holds the position of its installation.
    InstallFile {
        file: Payload<'a>,
        writes: Slice<'a>,
    },
    Fork(ForkRecord<'a>),
    /// At the home shard: consumes the transfer that carries the outcome of a child, which `writes` store.
    ChildResult {
        inbound: TransferId,
        child: ProgramKey,
        writes: Slice<'a>,
    },
    ScheduleJob(JobNumber, JobSchedule),
    /// At the home shard: ends queued launches, or queued children of one depth, of a cancelled job. Each launch gets
    /// `outcome`, and a child gets no result. Since cluster version 5.
    CancelQueued {
        job: JobNumber,
        serials: Range<u64>,
        outcome: Slice<'a>,
    },
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RestoredProgram<'a> {
    pub job: JobNumber,
    pub program_id: &'a str,
    /// `None` only in an abandoned job.
    pub result: Option<(Status, Payload<'a>)>,
}

/// The end of an attempt, which its home sends to each participant.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Decision {
    pub program: ProgramKey,
    pub attempt: u32,
    pub commits: bool,
    pub participants: SmallVec<[ShardId; 4]>,
    /// See [`Transfer::clock`].
    pub clock: u32,
}

impl Decision {
    pub(crate) fn to_transfer(&self) -> Transfer {
        Transfer {
            program: self.program,
            attempt: self.attempt,
            stop_index: 0,
            kind: TransferKind::Decision { commits: self.commits },
            queue: self.program.get_queue_key(),
            state_hash: 0,
            state_bytes: 0,
            chain: ChainSize::default(),
            link_index: 0,
            clock: self.clock,
        }
    }
}

/// Taking custody, writing and naming the successor, as one atomic command.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StopRecord<'a> {
    /// `None` for stop 0, which consumes the queued launch, and for a join, which consumes the parked parent.
    pub inbound: Option<TransferId>,
    pub destination: ShardId,
    pub outbound: Transfer,
    #[serde(borrow)]
    pub writes: Slice<'a>,
    pub link: Payload<'a>,
    /// An atomic stop has this instead of `writes`.
    pub footprint: Option<Payload<'a>>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LaunchRecord<'a> {
    pub program_id: &'a str,
    pub input: Payload<'a>,
}

/// The commands of an entry's first blocks, as its proposer has encoded them.
pub(crate) type UnpackedBlocks = Vec<Bytes>;

#[derive(Default)]
pub(crate) struct EntryBuilder {
    blocks: Vec<Bytes>,
    /// The first `blocks`, unpacked.
    unpacked_blocks: UnpackedBlocks,
    /// The unpacked size of `blocks`.
    block_bytes: usize,
    /// The block that is being filled.
    commands: Vec<u8>,
    attachments: Vec<Bytes>,
    attachment_bytes: usize,
}

impl EntryBuilder {
    pub(crate) fn len(&self) -> usize {
        self.block_bytes + self.commands.len() + self.attachment_bytes
    }

    /// Returns what a command of this entry uses to refer to `data`.
    pub(crate) fn add_payload<'a>(&mut self, data: &'a Bytes) -> Payload<'a> {
        if data.len() < ATTACHMENT_BYTES_MIN {
            return Payload::Inline(Slice(data));
        }
        let checksum = LogSlice::compute_checksum(data).to_le_bytes();
        let payload = Payload::Attached { offset: self.attachment_bytes, length: data.len(), checksum };
        self.attachments.push(data.clone());
        self.attachment_bytes += data.len();
        payload
    }

    pub(crate) fn add_command(&mut self, command: &Command<'_>) {
        if self.commands.capacity() == 0 {
            self.commands.reserve(BLOCK_CAPACITY_BYTES);
        }
        encode_into(command, &mut self.commands);
    }

    pub(crate) fn is_block_full(&self) -> bool {
        self.commands.len() >= BLOCK_BYTES
    }

    pub(crate) fn pack_block(&mut self) {
        self.blocks.push(pack_quickly(&self.commands));
        self.block_bytes += self.commands.len();
        if self.block_bytes <= KEPT_BLOCK_BYTES_MAX {
            self.unpacked_blocks.push(mem::take(&mut self.commands).into());
        }
        self.commands.clear();
    }

    pub(crate) fn build(mut self, epoch: Epoch) -> (Vec<u8>, UnpackedBlocks) {
        if !self.commands.is_empty() {
            self.pack_block();
        }
        let packed_bytes: usize = self.blocks.iter().map(|block| size_of::<u64>() + block.len()).sum();
        let mut entry = Vec::with_capacity(size_of::<u128>() + packed_bytes + self.attachment_bytes);
        encode_into(&(epoch, &self.blocks), &mut entry);
        self.attachments.iter().for_each(|attachment| entry.extend_from_slice(attachment));
        (entry, self.unpacked_blocks)
    }
}

impl Command<'_> {
    /// Whether the command runs or ends a program. Another leader could have done that with another outcome.
    fn has_program_effects(&self) -> bool {
        matches!(
            self,
            Self::Stop(_)
                | Self::Result { .. }
                | Self::Decide { .. }
                | Self::Fork(_)
                | Self::ChildResult { .. }
                | Self::CancelQueued { .. }
        )
    }

    /// Whether the command adds records or programs, or continues a program.
    fn adds_data(&self) -> bool {
        match self {
            Self::Stop(stop) => stop.outbound.kind != TransferKind::Result(Status::Cancelled),
            Self::Launch { launches, .. } => !launches.is_empty(),
            Self::Write(writes) => {
                let mut has_record = false;
                visit_writes(writes.0, |key, _| has_record |= keys::is_record(key)).is_err() || has_record
            }
            Self::RestorePrograms { .. }
            | Self::RestoreRetriedPrograms { .. }
            | Self::RestoreResults { .. }
            | Self::InstallFile { .. }
            | Self::History { .. } => true,
            _ => false,
        }
    }

    /// Whether anyone relies on the command once it is applied. A shard that loses one of the others only repeats it.
    fn needs_commit_record(&self) -> bool {
        match self {
            Self::Write(writes) => !writes.0.is_empty(),
            Self::Acknowledge(_) | Self::CollectLinks(_) => false,
            _ => true,
        }
    }
}

/// Whether a command of the entry `data` has program effects.
pub(crate) fn has_program_effects(data: &[u8]) -> Result<bool> {
    Ok(!ControlEntry::is_control_entry(data) && has_command(data, &[], |command| command.has_program_effects())?)
}

/// Whether a command of the entry `data` adds records or programs, or continues a program.
pub(crate) fn adds_data(data: &[u8]) -> Result<bool> {
    Ok(!ControlEntry::is_control_entry(data) && has_command(data, &[], |command| command.adds_data())?)
}

/// Whether a leader applies the entry `data` only once its commit record is durable (see `raft::salvage`).
pub(crate) fn needs_commit_record(data: &[u8], unpacked_blocks: &[Bytes]) -> Result<bool> {
    Ok(ControlEntry::is_control_entry(data)
        || has_command(data, unpacked_blocks, |command| command.needs_commit_record())?)
}

fn has_command(data: &[u8], unpacked_blocks: &[Bytes], is_selected: fn(&Command<'_>) -> bool) -> Result<bool> {
    if data.is_empty() {
        return Ok(false);
    }
    for block in BlockReader::open_entry(data, 0, unpacked_blocks)? {
        let mut commands = &block?.commands[..];
        while !commands.is_empty() {
            if is_selected(&decode_next(&mut commands)?) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// One block of an entry.
pub(super) struct BlockReader<'a> {
    /// The epoch in which the entry was built.
    pub epoch: Epoch,
    pub commands: Bytes,
    packed_commands: LogSlice,
    attachments: &'a [u8],
    attachment_position: LogPosition,
}

impl<'a> BlockReader<'a> {
    /// Unpacks, one by one, the blocks of the entry `data`, which the log holds at `position`.
    pub(super) fn open_entry(
        data: &'a [u8],
        position: LogPosition,
        unpacked_blocks: &'a [Bytes],
    ) -> Result<impl Iterator<Item = Result<Self>>> {
        let locate = move |part: &[u8]| position + (part.as_ptr().addr() - data.as_ptr().addr()) as u64;
        let mut attachments = data;
        let (epoch, blocks) = decode_next::<(Epoch, Vec<&[u8]>)>(&mut attachments)?;
        let attachment_position = position + (data.len() - attachments.len()) as u64;
        Ok(blocks.into_iter().enumerate().map(move |(index, block)| {
            let packed_commands = LogSlice::new(locate(block), block);
            let commands = unpacked_blocks.get(index).cloned().map_or_else(|| unpack_commands(block), Ok)?;
            Ok(Self { epoch, commands, packed_commands, attachments, attachment_position })
        }))
    }

    /// Returns where the log holds `payload`, which must come from `commands`.
    pub(super) fn resolve_payload(&self, payload: Payload<'_>) -> Result<Value> {
        Ok(Value::Logged(match payload {
            Payload::Inline(Slice(data)) => {
                let Some(length) = NonZeroU32::new(data.len() as u32) else { return Ok(data.into()) };
                let offset = data.as_ptr().addr() - self.commands.as_ptr().addr();
                LoggedValue::new(self.packed_commands, Some((offset as u32, length)))
            }
            Payload::Attached { offset, checksum, .. } => {
                let (position, length) = (self.attachment_position + offset as u64, self.get_payload(payload)?.len());
                LoggedValue::new(LogSlice::with_checksum(position, length, u32::from_le_bytes(checksum)), None)
            }
            Payload::AttachedWithoutChecksum { offset, .. } => LoggedValue::new(
                LogSlice::new(self.attachment_position + offset as u64, self.get_payload(payload)?),
                None,
            ),
        }))
    }

    pub(super) fn get_payload<'b>(&'b self, payload: Payload<'b>) -> Result<&'b [u8]> {
        let data = match payload {
            Payload::Inline(Slice(data)) => Some(data),
            Payload::Attached { offset, length, .. } | Payload::AttachedWithoutChecksum { offset, length } => {
                self.attachments.get(offset..).and_then(|rest| rest.get(..length))
            }
        };
        data.ok_or_else(|| FatalError::ViolatedInvariant(format!("{payload:?} is outside its entry")))
    }
}

//! Before-images of programs and of the catalog, for the cuts that include jobs.
//!
//! | Image of | Logged before | Value |
//! |---|---|---|
//! | An input hash | the launch | Empty: the cut lacks the program |
//! | An input hash | the start or the result | `UNFINISHED`: the cut lacks the result |
//! | A program id | the same | The `UnfinishedProgram` |
//! | A transfer from below the cut | the command that consumes it | The `CutTransfer` |
//! | A key of the catalog, or a combined value | any change | An `Option` of its value |

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{
    CutTransfer, JobNumber, LaunchedProgram, ProgramState, ShardId, SuspendedState, TRANSFER_PAGE_LENGTH, TransferName,
};
use serde::{Deserialize, Serialize};

use super::cuts::get_copy_limit;
use super::restores::read_restored_state;
use super::{Inbound, Tail};
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::{FatalError, Result, create_progress_error};
use crate::leader::failure::Failure;
use crate::state::Shard;
use crate::store::{Memtable, Slice, TableReader, keys, policy};
use crate::token::{ProgramKey, Transfer};

const UNFINISHED: &[u8] = &[1];

pub(crate) fn read_launch(job: JobNumber, program_id: &str, shard: &Shard) -> Result<LaunchedProgram> {
    let input_hash = shard.table.read().get_inline(&keys::encode_input_hash(job, program_id))?;
    let input_hash = input_hash.and_then(|hash| hash.try_into().ok());
    let input_hash = input_hash
        .ok_or_else(|| FatalError::ViolatedInvariant(format!("{program_id:?} of job {job} has no input hash")))?;
    Ok(LaunchedProgram { job, program_id: program_id.to_owned(), input_hash })
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UnfinishedProgram {
    pub launch: LaunchedProgram,
    pub packed_input: Bytes,
    /// Whether it is a plain program whose stop 0 is committed, so that a transfer has its state.
    is_running: bool,
    restored_state: Option<SuspendedState>,
}

impl UnfinishedProgram {
    /// Reads the applied state.
    pub(crate) fn read(program: ProgramKey, program_id: &str, shard: &Shard, context: &Context) -> Result<Self> {
        let (job, reader) = (shard.ledger.jobs.get(&program.job), shard.table.read());
        let input = reader.get(&keys::encode_launch_input(program.serial))?;
        let input = input.ok_or_else(|| FatalError::ViolatedInvariant(format!("{program:?} has no launch input")))?;
        Ok(Self {
            launch: read_launch(program.job, program_id, shard)?,
            packed_input: input.read(&context.disk.log)?,
            is_running: !job.is_some_and(|job| job.is_atomic || job.queued_serials.contains(&program.serial)),
            restored_state: read_restored_state(program.job, program_id, &reader)?,
        })
    }

    pub(crate) fn into_parts(self) -> (LaunchedProgram, ProgramState) {
        let Self { launch, packed_input, is_running, restored_state } = self;
        let state = match restored_state {
            _ if is_running => ProgramState::Running,
            Some(state) => ProgramState::Suspended { packed_input, state },
            None => ProgramState::Queued { packed_input },
        };
        (launch, state)
    }
}

/// Returns `program`, which was launched below the cut at `clock`, unless that cut has its result.
pub(crate) fn read_unfinished_program(
    clock: u32,
    program: ProgramKey,
    shard: &Shard,
    context: &Context,
) -> Result<Option<UnfinishedProgram>> {
    let (reader, id_key) = (shard.table.read(), keys::encode_program_id(program.serial));
    if let Some(image) = reader.get_inline(&keys::encode_before_image(clock, &id_key))? {
        return decode(image).map(Some);
    }
    let Some((job, program_id)) = reader.get_inline(&id_key)?.map(keys::decode_program_id_value).transpose()? else {
        return Ok(None);
    };
    // The job of a launch of format version 1 is known only to its transfers.
    let program = ProgramKey { job: job.unwrap_or(program.job), ..program };
    if reader.get(&keys::encode_input_hash(program.job, program_id))?.is_none() {
        return Ok(None);
    }
    UnfinishedProgram::read(program, program_id, shard, context).map(Some)
}

/// Whether `transfer` has the state of its program in the cut at `clock`, unless it was consumed below that. An atomic
/// program has no writes in the cut before its decision, so it starts again.
pub(crate) fn is_running_transfer(transfer: &Transfer, clock: u32) -> bool {
    transfer.clock < clock && transfer.is_plain()
}

pub(crate) fn describe_transfer(name: TransferName, transfer: &Transfer) -> CutTransfer {
    let ProgramKey { home, serial, .. } = transfer.program;
    CutTransfer { name, home, serial, encoded: encode(transfer).into() }
}

/// Returns a page of the transfers that `Tail::log_cut_transfer` has logged for the cut at `clock`.
pub(crate) fn list_logged_transfers(
    clock: u32,
    start_after: Option<TransferName>,
    reader: &TableReader<'_>,
) -> Result<Vec<CutTransfer>> {
    let last_key = start_after.map(|name| keys::encode_cut_transfer(name.source, name.sequence)).unwrap_or_default();
    let first_key = keys::get_successor(&keys::encode_before_image(clock, &last_key));
    let mut transfers = Vec::new();
    reader.scan(&keys::encode_before_image(clock, &keys::get_cut_transfer_prefix()), &first_key, |_, image| {
        transfers.push(decode(image.expect_inline())?);
        Ok(if transfers.len() < TRANSFER_PAGE_LENGTH { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
    })?;
    Ok(transfers)
}

impl Tail {
    /// Precedes the command that consumes `inbound`. Its source may drop it before that has reached the cut.
    #[inline]
    pub(crate) fn log_cut_transfer(&mut self, Inbound { id, transfer, .. }: &Inbound, context: &mut Context) {
        if !self.cuts.has_open_cuts() {
            return;
        }
        let mut images = Memtable::default();
        for clock in self.cuts.list_job_clocks().into_iter().filter(|&clock| is_running_transfer(transfer, clock)) {
            let name = TransferName { source: id.source, destination: self.shard, sequence: id.sequence };
            let key = keys::encode_before_image(clock, &keys::encode_cut_transfer(id.source, id.sequence));
            images.put(key, encode(&describe_transfer(name, transfer))[..].into());
        }
        self.propose_before_images(images, context);
    }

    /// Logs `image` as the value of `key` in each cut of jobs that is above `creation_clock`.
    pub(crate) fn log_job_image(&mut self, key: &[u8], image: &[u8], creation_clock: u32, context: &mut Context) {
        let mut images = Memtable::default();
        for clock in self.cuts.list_job_clocks().into_iter().filter(|&clock| clock > creation_clock) {
            images.put(keys::encode_before_image(clock, key), image.into());
        }
        self.propose_before_images(images, context);
    }

    /// Marks the programs whose input hashes `writes` add.
    pub(super) fn log_launch_images(&mut self, writes: &Memtable, context: &mut Context) {
        for clock in self.cuts.list_job_clocks() {
            let mut images = Memtable::default();
            for (key, _) in writes.iter_from(&[]).filter(|(key, _)| keys::is_input_hash(key)) {
                images.put(keys::encode_before_image(clock, key), [][..].into());
            }
            self.propose_before_images(images, context);
        }
    }

    /// Precedes the command that starts or ends `program`.
    pub(super) fn log_program_images(
        &mut self,
        program: ProgramKey,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<()> {
        for clock in self.cuts.list_job_clocks() {
            let id_key = keys::encode_program_id(program.serial);
            let Some(stored_id) = shard.table.read().get_inline(&id_key)? else { break };
            let (_, program_id) = keys::decode_program_id_value(stored_id)?;
            let marker_key = keys::encode_before_image(clock, &keys::encode_input_hash(program.job, program_id));
            if self.proposals.read(shard).get(&marker_key)?.is_none() {
                let image = UnfinishedProgram::read(program, program_id, shard, context)?;
                let mut images = Memtable::default();
                images.put(keys::encode_before_image(clock, &id_key), encode(&image)[..].into());
                images.put(marker_key, UNFINISHED.into());
                self.propose_before_images(images, context);
            }
        }
        Ok(())
    }

    /// Logs one command's worth of the images that `writes` of the metadata shard need. If those are not all, the client
    /// must repeat its request.
    pub(crate) fn preserve_catalog(
        &mut self,
        writes: &Memtable,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<(), Failure> {
        if self.log_value_images(writes, get_copy_limit(context), shard, context)? {
            return Ok(());
        }
        let image_count = context.counters.before_images_logged;
        let reason = format!("node {} has copied {image_count} values for backups so far", context.node);
        Err(Failure::Immediate(create_progress_error(reason, image_count)))
    }

    pub(super) fn log_value_images(
        &mut self,
        writes: &Memtable,
        bytes_max: usize,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<bool> {
        let mut images = Memtable::default();
        let is_in_cut = if shard.id == ShardId::METADATA { policy::is_catalog_data } else { keys::is_combined_value };
        for clock in self.cuts.list_job_clocks() {
            for (key, _) in writes.iter_from(&[]).filter(|(key, _)| is_in_cut(key)) {
                let image_key = keys::encode_before_image(clock, key);
                if self.proposals.read(shard).get(&image_key)?.is_some() {
                    continue;
                }
                if !images.is_empty() && images.memory_bytes() > bytes_max {
                    self.propose_before_images(images, context);
                    return Ok(false);
                }
                images.put(image_key, encode(&self.proposals.read(shard).get_inline(key)?.map(Slice))[..].into());
            }
        }
        self.propose_before_images(images, context);
        Ok(true)
    }
}

//! Saves trees in a backup, and loads them in a restore (docs/architecture/children.md#backups).
//!
//! | Before-image of | Logged before | Value |
//! |---|---|---|
//! | The transfer of a fork | the join | The `CutTransfer` |
//! | The launch input of a child | its result | The `UnfinishedChild` |
//! | The restored state of a child | its stop 0 | The `SuspendedState` |

use std::collections::BTreeMap;

use bytes::Bytes;
use meshvm_protocol::{
    ChildState, CutTransfer, JobEntry, JobNumber, NAME_BYTES_MAX, ProgramPath, ProgramResult, TRANSFER_PAGE_LENGTH,
    TransferName, unpack,
};
use meshvm_vm::limits::CHILD_DEPTH_MAX;
use meshvm_vm::read_summary;
use serde::{Deserialize, Serialize};

use super::stored::{ChildResult, ParkedState, StoredFork};
use crate::codec::{decode, encode};
use crate::context::Context;
use crate::error::Result;
use crate::leader::failure::{Failure, check_length, check_shard, create_invalid_failure};
use crate::leader::tail::{Tail, describe_transfer, is_running_transfer};
use crate::state::link::IMAGE_BYTES_MAX;
use crate::state::{Shard, close_trace, split_trace};
use crate::store::{Memtable, Slice, keys};
use crate::token::ProgramKey;

#[derive(Serialize, Deserialize)]
pub(crate) struct UnfinishedChild {
    pub path: ProgramPath,
    pub packed_item: Bytes,
}

impl UnfinishedChild {
    /// Reads the applied state. Returns `None` unless `program` is a child without a result.
    fn read(program: ProgramKey, shard: &Shard, context: &Context) -> Result<Option<Self>> {
        let Some((parent, item_index)) = shard.ledger.find_parent(program) else { return Ok(None) };
        let Some(item) = shard.table.read().get(&keys::encode_launch_input(program.serial))? else { return Ok(None) };
        let path = StoredFork::read(parent, shard)?.children.get_child(item_index);
        Ok(Some(Self { path, packed_item: item.read(&context.disk.log)? }))
    }

    /// Returns `program`, if it is a child that was launched below the cut at `clock`, and that cut lacks its result.
    pub(crate) fn read_in_cut(
        clock: u32,
        program: ProgramKey,
        shard: &Shard,
        context: &Context,
    ) -> Result<Option<Self>> {
        let image_key = keys::encode_before_image(clock, &keys::encode_launch_input(program.serial));
        match shard.table.read().get_inline(&image_key)? {
            Some(image) => decode(image).map(Some),
            None => Self::read(program, shard, context),
        }
    }
}

/// Precedes the command that stores the result of `child`.
pub(super) fn log_child_image(
    (child, parent): (ProgramKey, ProgramKey),
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<()> {
    if tail.get_cuts().includes_jobs()
        && let Some(image) = UnfinishedChild::read(child, shard, context)?
    {
        let fork_clock = ParkedState::read(parent, shard)?.token.transfer.clock;
        tail.log_job_image(&keys::encode_launch_input(child.serial), &encode(&image), fork_clock, context);
    }
    Ok(())
}

/// Merges the transfers of the parked parents into a page of `TransferRequest::ListConsumedLater`.
pub(crate) fn add_parked_transfers(
    logged: Vec<CutTransfer>,
    clock: u32,
    start_after: Option<TransferName>,
    shard: &Shard,
) -> Result<Vec<CutTransfer>> {
    let mut page = BTreeMap::from_iter(logged.into_iter().map(|transfer| (transfer.name, transfer)));
    for (&job, forks) in &shard.ledger.forks {
        for (serial, _) in forks.iter_parents() {
            let token = ParkedState::read(ProgramKey { job, home: shard.id, serial }, shard)?.token;
            let name = TransferName { source: token.id.source, destination: shard.id, sequence: token.id.sequence };
            if is_running_transfer(&token.transfer, clock) && Some(name) > start_after {
                page.insert(name, describe_transfer(name, &token.transfer));
            }
        }
    }
    Ok(page.into_values().take(TRANSFER_PAGE_LENGTH).collect())
}

/// Returns the entry for a stored `ChildResult`, unless that follows the cut at `clock`.
pub(crate) fn describe_child_result(key: &[u8], value: &[u8], clock: u32) -> Result<Option<JobEntry>> {
    let stored: ChildResult<'_> = decode(value)?;
    if stored.clock >= clock {
        return Ok(None);
    }
    let (outcome, trace) = split_trace(stored.result.0);
    let state = ChildState::Finished { packed_outcome: outcome.to_vec().into(), trace: trace.to_vec().into() };
    Ok(Some(JobEntry::Child(JobNumber(keys::decode_first_number(key)?), keys::decode_path(key)?, state)))
}

/// Adds the write that stores a child of a backup. A root that an earlier command has launched may have continued since.
pub(crate) fn load_child(
    (job, path, state): (JobNumber, ProgramPath, ChildState),
    writes: &mut Memtable,
    tail: &mut Tail,
    shard: &Shard,
    context: &Context,
) -> Result<(), Failure> {
    check_length("a program id", path.root_id.len(), NAME_BYTES_MAX)?;
    check_shard(&path.root_id, context.map.locate_program(job, &path.root_id), shard.id)?;
    let create_failure = || create_invalid_failure(format!("the child {path} of job number {job} is malformed"));
    if !(1..=CHILD_DEPTH_MAX).contains(&path.positions.len()) {
        return Err(create_failure());
    }
    match state {
        ChildState::Suspended(state) => {
            if !unpack(&state.packed_image, IMAGE_BYTES_MAX).is_ok_and(|image| read_summary(&image).is_ok()) {
                return Err(create_failure());
            }
            if tail.read(shard).get(&keys::encode_input_hash(job, &path.root_id))?.is_none() {
                tail.resumed_jobs.insert(job);
                writes.put(keys::encode_restored_child_state(job, &path), encode(&state)[..].into());
            }
        }
        ChildState::Finished { packed_outcome, trace } => {
            let mut result = [&packed_outcome[..], &trace].concat();
            close_trace(&mut result, packed_outcome.len());
            let outcome = ProgramResult { program_id: path.to_string(), packed_outcome }.unpack_outcome();
            let status = outcome.map_err(|_| create_failure())?.status;
            let stored = ChildResult { clock: 0, status, result: Slice(&result) };
            writes.put(keys::encode_child_result(job, &path), encode(&stored)[..].into());
        }
    }
    Ok(())
}

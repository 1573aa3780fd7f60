//! What a home stores of a tree in its table. All of it is read from the applied state.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{ChildRange, JobNumber, Outcome, ProgramPath, ProgramResult, Status};
use serde::{Deserialize, Serialize};

use crate::codec::decode;
use crate::error::{FatalError, Result};
use crate::state::{Shard, close_trace, split_trace};
use crate::store::{Key, Slice, keys};
use crate::token::{FencingToken, ProgramKey};

/// What the children of a parked parent share.
#[derive(Serialize, Deserialize)]
pub(super) struct StoredFork<'a> {
    pub children: ChildRange,
    /// See `meshvm_vm::Fork`.
    #[serde(borrow)]
    pub child_start: Slice<'a>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ParkedState<'a> {
    /// Of the transfer that has brought the parent home.
    pub token: FencingToken,
    #[serde(borrow)]
    pub trace: Slice<'a>,
    /// `meshvm_vm::Fork::parent`.
    pub image: Slice<'a>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct ChildResult<'a> {
    /// The cut clock of the home when it stored the result.
    pub clock: u32,
    pub status: Status,
    /// The packed outcome and the trace.
    #[serde(borrow)]
    pub result: Slice<'a>,
}

fn read_value<'a, T: Deserialize<'a>>(key: &[u8], parent: ProgramKey, shard: &'a Shard) -> Result<T> {
    let value = shard.table.read().get_inline(key)?;
    decode(value.ok_or_else(|| FatalError::ViolatedInvariant(format!("the parked {parent:?} lacks the key {key:?}")))?)
}

impl<'a> StoredFork<'a> {
    pub(super) fn read(parent: ProgramKey, shard: &'a Shard) -> Result<Self> {
        read_value(&keys::encode_fork(parent.serial), parent, shard)
    }
}

impl<'a> ParkedState<'a> {
    pub(super) fn read(parent: ProgramKey, shard: &'a Shard) -> Result<Self> {
        read_value(&keys::encode_parked_state(parent.serial), parent, shard)
    }
}

impl ChildResult<'_> {
    pub(super) fn unpack_outcome(&self) -> Result<Outcome> {
        let packed_outcome = Bytes::copy_from_slice(split_trace(self.result.0).0);
        let outcome = ProgramResult { program_id: "a child".to_owned(), packed_outcome }.unpack_outcome();
        outcome.map_err(|error| FatalError::ViolatedInvariant(error.to_string()))
    }
}

/// The common beginning of the keys of the results of `children`, which are in the order of their items.
pub(super) fn encode_call_prefix(job: JobNumber, children: &ChildRange) -> Key {
    keys::extend(&keys::encode_child_result_prefix(job, &children.parent), &children.call_index.to_be_bytes())
}

/// Visits the results whose keys have `prefix`, from `first_key` on.
pub(super) fn scan_child_results(
    prefix: &[u8],
    first_key: &[u8],
    shard: &Shard,
    mut visit: impl FnMut(ProgramPath, ChildResult<'_>) -> Result<ControlFlow<()>>,
) -> Result<()> {
    shard
        .table
        .read()
        .scan(prefix, first_key, |key, value| visit(keys::decode_path(key)?, decode(value.expect_inline())?))
}

/// Returns `None` if the home has no such unfinished program.
pub(super) fn read_path(program: ProgramKey, shard: &Shard) -> Result<Option<ProgramPath>> {
    if let Some((parent, item_index)) = shard.ledger.find_parent(program) {
        return Ok(Some(StoredFork::read(parent, shard)?.children.get_child(item_index)));
    }
    let stored_id = shard.table.read().get_inline(&keys::encode_program_id(program.serial))?;
    let launch = stored_id.map(keys::decode_program_id_value).transpose()?;
    Ok(launch.filter(|(job, _)| *job == Some(program.job)).map(|(_, id)| ProgramPath::from_root(id)))
}

/// Returns the image of the launch of `program`, which is empty unless that is a child.
#[inline]
pub(crate) fn read_child_start(program: ProgramKey, shard: &Shard) -> Result<Bytes> {
    let Some((parent, _)) = shard.ledger.find_parent(program) else { return Ok(Bytes::new()) };
    let mut image = StoredFork::read(parent, shard)?.child_start.0.to_vec();
    let trace_start = image.len();
    close_trace(&mut image, trace_start);
    Ok(image.into())
}

/// Returns the key and the encoded `SuspendedState` from which the queued `program` continues after a restore.
pub(crate) fn find_restored_state(program: ProgramKey, shard: &Shard) -> Result<Option<(Key, &[u8])>> {
    let Some(path) = read_path(program, shard)? else { return Ok(None) };
    let key = match path.positions[..] {
        [] => keys::encode_restored_state(program.job, &path.root_id),
        _ => keys::encode_restored_child_state(program.job, &path),
    };
    Ok(shard.table.read().get_inline(&key)?.map(|stored| (key, stored)))
}

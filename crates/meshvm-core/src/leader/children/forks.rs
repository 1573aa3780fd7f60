//! Proposes the two commands that consume the transfers of a tree at its home.

use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{ChildRange, Status, pack_quickly};
use meshvm_vm::{Fork, read_summary};

use super::backups::log_child_image;
use super::stored::{ChildResult, ParkedState, StoredFork, encode_call_prefix, read_path, scan_child_results};
use crate::codec::encode;
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::leader::custody::propose_result;
use crate::leader::tail::{Completion, Inbound, Proposal, Tail};
use crate::state::{Command, ForkRecord, Shard, split_trace};
use crate::store::{Memtable, SLOT_OVERHEAD_BYTES, Slice, keys};
use crate::token::{FencingToken, ProgramKey};

/// The work of proposing and applying one item.
const ITEM_GAS: u64 = 200;

/// `image` is that of the transfer `token`, with its trace. Returns the work done, in gas, or `None` if the
/// parent must end instead: its job is cancelled, and no restore has brought children whose gas and writes a join must add up.
pub(crate) fn propose_fork(
    (token, inbound): (FencingToken, Inbound),
    image: &[u8],
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<Option<u64>> {
    let (parent, (image, trace)) = (token.transfer.program, split_trace(image));
    let Some(parent_path) = read_path(parent, shard)? else {
        // The home has lost the launch, which applying a result reports.
        return propose_result(
            inbound,
            (parent, Status::Unknown),
            &Bytes::new(),
            Memtable::default(),
            tail,
            shard,
            context,
        )
        .map(|()| Some(0));
    };
    let convert_error = |error| FatalError::ViolatedInvariant(format!("the fork of {parent:?}: {error}"));
    let (fork, summary) = (Fork::split(image).map_err(convert_error)?, read_summary(image).map_err(convert_error)?);
    let children =
        ChildRange { parent: parent_path, call_index: summary.fork_count - 1, child_count: fork.items.len() as u32 };
    let call_prefix = encode_call_prefix(parent.job, &children);
    if tail.get_job_flags().is_cancelled(parent.job)
        && !tail.resumed_jobs.contains(parent.job)
        && !shard.table.read().has_key(&call_prefix, &[])?
    {
        return Ok(None);
    }
    let mut items: Vec<_> = fork.items.iter().map(|item| Some(pack_quickly(item))).collect();
    // After a restore, the parent forks again, and some children have their results already.
    scan_child_results(&call_prefix, &[], shard, |child, _| {
        let item = child.positions.last().and_then(|position| items.get_mut(position.item_index as usize));
        item.map(Option::take);
        Ok(ControlFlow::Continue(()))
    })?;

    let mut writes = Memtable::default();
    let stored_fork = StoredFork { children, child_start: Slice(&fork.child_start) };
    writes.put(keys::encode_fork(parent.serial), encode(&stored_fork)[..].into());
    let parked_state = ParkedState { token, trace: Slice(trace), image: Slice(&fork.parent) };
    writes.put(keys::encode_parked_state(parent.serial), encode(&parked_state)[..].into());
    // The memtables grow by this much, and their size limits further stops only once the command is applied.
    let item_bytes: usize = items.iter().flatten().map(|item| SLOT_OVERHEAD_BYTES + item.len()).sum();
    let reservation = Some(context.memory.uncommitted_stops.reserve(2 * (writes.memory_bytes() + item_bytes)));
    context.memory.checkpoint_lag.record_writes(parent.job, items.len());
    let proposal =
        Proposal { writes, completion: Completion::Fork(inbound, parent), reservation, decision_clock: None };
    tail.propose(proposal, shard, context, |_, writes| {
        let items = items.iter().map(|item| item.as_deref().map(Slice)).collect();
        Command::Fork(ForkRecord { inbound: inbound.id, parent, children: stored_fork.children, items, writes })
    })?;
    context.counters.children_proposed += items.len() as u64;
    Ok(Some((image.len() / 8) as u64 + ITEM_GAS * items.len() as u64))
}

/// `result` is the packed outcome with its trace. Returns `false`, without an effect, unless `child` is one.
#[inline]
pub(crate) fn propose_child_result(
    inbound: Inbound,
    (child, status): (ProgramKey, Status),
    result: &[u8],
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<bool> {
    let Some((parent, item_index)) = shard.ledger.find_parent(child) else { return Ok(false) };
    let path = StoredFork::read(parent, shard)?.children.get_child(item_index);
    tail.advance_cut_clock(inbound.transfer.clock, context);
    log_child_image((child, parent), tail, shard, context)?;
    let stored = ChildResult { clock: tail.get_cuts().clock, status, result: Slice(result) };
    let mut writes = Memtable::default();
    writes.put(keys::encode_child_result(child.job, &path), encode(&stored)[..].into());
    let reservation =
        Some(context.memory.uncommitted_stops.reserve(size_of::<Completion>() + 2 * writes.memory_bytes()));
    let completion = Completion::ChildResult(inbound, parent);
    tail.propose(Proposal { writes, completion, reservation, decision_clock: None }, shard, context, |_, writes| {
        Command::ChildResult { inbound: inbound.id, child, writes }
    })?;
    Ok(true)
}

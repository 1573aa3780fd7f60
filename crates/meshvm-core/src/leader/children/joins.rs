//! Hands a parked parent on, with the results of its children, once the last of those is committed.
//!
//! A leader joins one parent at a time, and reads a bounded number of results per step. Nothing of that is replicated
//! before the stop that ends it, so the next leader simply begins again.

use std::collections::VecDeque;
use std::ops::ControlFlow;

use bytes::Bytes;
use meshvm_protocol::{ChildRange, INPUT_BYTES_MAX, Outcome, Status, Usage, unpack};
use meshvm_vm::{Join, State};

use super::stored::{ParkedState, StoredFork, encode_call_prefix, scan_child_results};
use crate::context::Context;
use crate::error::{FatalError, Result};
use crate::io::{NEXT_TICK, Timestamp};
use crate::leader::custody::{FinishedStop, propose_stop};
use crate::leader::tail::{Inbound, Successor, Tail};
use crate::state::{Shard, close_trace};
use crate::stop::{Ending, StopMode, Tracer};
use crate::store::{Memtable, keys};
use crate::token::ProgramKey;
use crate::wire::PreparedStop;

/// The results that one step reads, which takes about a millisecond.
const STEP_BYTES: usize = 1 << 20;
/// What each result, and each parent, counts besides its own bytes.
const OVERHEAD_BYTES: usize = 512;
/// The links before a fork with a larger state are collected at the join, and not with the program's result.
const EARLY_COLLECTION_BYTES_MIN: u32 = 8 << 10;

struct PendingJoin {
    parent: ProgramKey,
    children: ChildRange,
    join: Join,
}

#[derive(Default)]
pub(crate) struct Joins {
    /// The joinable parents whose join is not proposed or pending.
    queue: VecDeque<ProgramKey>,
    pending: Option<PendingJoin>,
}

impl Joins {
    pub(crate) fn new(shard: &Shard) -> Self {
        let mut joins = Self::default();
        for (&job, forks) in &shard.ledger.forks {
            let parents = forks.iter_parents().map(|(serial, _)| ProgramKey { job, home: shard.id, serial });
            joins.queue.extend(parents.filter(|&parent| shard.ledger.is_joinable(parent)));
        }
        joins
    }

    pub(crate) fn get_deadline(&self) -> Option<Timestamp> {
        (self.pending.is_some() || !self.queue.is_empty()).then_some(NEXT_TICK)
    }

    /// Follows the commit of the fork of `parent`, and that of each result of its children.
    pub(crate) fn enqueue_if_joinable(&mut self, parent: ProgramKey, shard: &Shard) {
        // One entry can have several of the last results.
        if shard.ledger.is_joinable(parent) && !self.queue.iter().rev().any(|&queued| queued == parent) {
            self.queue.push_back(parent);
        }
    }

    /// Returns whether it could continue at once.
    #[inline]
    pub(crate) fn join_parents(&mut self, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<bool> {
        let mut byte_count = 0;
        while self.get_deadline().is_some() && context.memory.can_run_stop() {
            if byte_count >= STEP_BYTES {
                return Ok(true);
            }
            let has_room =
                |parent: ProgramKey| context.has_shard_room(shard.id, shard.ledger.job_flags.get_space_use(parent.job));
            // It must not keep the joins of a cancelled job waiting.
            if let Some(pending) = self.pending.take_if(|pending| !has_room(pending.parent)) {
                self.queue.push_front(pending.parent);
            }
            let mut pending = match self.pending.take() {
                Some(pending) => pending,
                None => match self.queue.iter().position(|&parent| has_room(parent)) {
                    Some(index) => PendingJoin::begin(self.queue.remove(index).expect("the index is valid"), shard)?,
                    None => break,
                },
            };
            pending.add_results(&mut byte_count, shard)?;
            if pending.join.get_next_index().is_some() {
                self.pending = Some(pending);
            } else {
                byte_count += OVERHEAD_BYTES + pending.propose(tail, shard, context)?;
            }
        }
        Ok(false)
    }
}

fn create_error(parent: ProgramKey, cause: impl std::fmt::Display) -> FatalError {
    FatalError::ViolatedInvariant(format!("the join of {parent:?}: {cause}"))
}

impl PendingJoin {
    fn begin(parent: ProgramKey, shard: &Shard) -> Result<Self> {
        let image = Bytes::copy_from_slice(ParkedState::read(parent, shard)?.image.0);
        let join = Join::new(image).map_err(|error| create_error(parent, error))?;
        Ok(Self { parent, children: StoredFork::read(parent, shard)?.children, join })
    }

    /// Adds at least one result, if one is missing, and further ones until `byte_count` reaches `STEP_BYTES`.
    fn add_results(&mut self, byte_count: &mut usize, shard: &Shard) -> Result<()> {
        let Self { parent, children, join } = self;
        let Some(first_index) = join.get_next_index() else { return Ok(()) };
        let first_key = keys::encode_child_result(parent.job, &children.get_child(first_index as u64));
        let (is_cancelled, mut end_index) = (shard.ledger.job_flags.is_cancelled(parent.job), usize::MAX);
        // A child that has ended in a range has no result.
        let skip_children = |join: &mut Join, end_index| {
            while is_cancelled && join.get_next_index().is_some_and(|index| index < end_index) {
                join.add_outcome(Outcome::new(Status::Cancelled, Usage::default()));
            }
        };
        scan_child_results(&encode_call_prefix(parent.job, children), &first_key, shard, |child, stored| {
            let item_index = child.positions.last().map_or(0, |position| position.item_index as usize);
            skip_children(join, item_index);
            if join.get_next_index() != Some(item_index) {
                return Ok(ControlFlow::Break(()));
            }
            let mut outcome = stored.unpack_outcome()?;
            *byte_count += OVERHEAD_BYTES + stored.result.0.len() + outcome.value.as_ref().map_or(0, Bytes::len);
            if is_cancelled {
                // The parent then ends as cancelled, and its image has no values.
                (outcome.value, outcome.error) = (None, None);
            }
            join.add_outcome(outcome);
            if *byte_count < STEP_BYTES {
                return Ok(ControlFlow::Continue(()));
            }
            end_index = 0;
            Ok(ControlFlow::Break(()))
        })?;
        skip_children(join, end_index);
        if join.get_next_index() == Some(first_index) {
            return Err(create_error(*parent, format_args!("child {first_index} has no result")));
        }
        Ok(())
    }

    /// Returns the size of the new image.
    fn propose(self, tail: &mut Tail, shard: &Shard, context: &mut Context) -> Result<usize> {
        let parent = self.parent;
        let ParkedState { mut token, trace, .. } = ParkedState::read(parent, shard)?;
        tail.log_cut_transfer(&Inbound::new(&token, context.node), context);
        let (input_reference, mut input) = (token.transfer.get_input(), Bytes::new());
        if input_reference.is_carried() {
            let stored = shard.table.read().get(&keys::encode_launch_input(parent.serial))?;
            let packed = stored.ok_or_else(|| create_error(parent, "its input is missing"))?.read(&context.disk.log)?;
            input = unpack(&packed, INPUT_BYTES_MAX).map_err(|error| create_error(parent, error))?;
        }
        // The chain leads to the image with the items, so the next link must be a checkpoint.
        token.transfer.chain.delta_count = u8::MAX;
        let mut trailer = trace.0.to_vec();
        close_trace(&mut trailer, 0);
        let tracer = Tracer { inbound: Some((&token, &trailer)), epoch: tail.epoch, context, mode: StopMode::Joined };
        let mut ending = Ending::Hopped(State { image: self.join.finish(), input, input_parts: Vec::new() });
        // A full disk may have no room for another copy of the state.
        if shard.ledger.job_flags.is_closed(parent.job) {
            let outcome = Outcome::new(Status::Cancelled, ending.get_usage());
            ending = Ending::Finished(Outcome { output: ending.read_output(), ..outcome });
        }
        let (mut stop, state) = PreparedStop::new(parent, &tracer, input_reference, ending, None);
        if token.transfer.state_bytes >= EARLY_COLLECTION_BYTES_MIN {
            stop.superseded_link = Some(token.get_link());
        }
        context.counters.joins_proposed += 1;
        let (image_bytes, successor, writes) = (state.image.len(), Successor::Local(state, None), Memtable::default());
        let stop = FinishedStop { inbound: None, stop, writes, footprint: None, successor, is_forwarded: true };
        propose_stop(stop, tail, shard, context).map(|()| image_bytes)
    }
}

//! Ends the queued programs of a cancelled job by ranges of serials, while the shard is short of disk space.
//!
//! Otherwise each would get a stop, a link and a transfer, which take more space than its launch.

use std::ops::Range;

use meshvm_protocol::{
    AttemptSummary, CLUSTER_VERSION_5, JobNumber, Outcome, ProgramResult, SpaceUse, Status, StopExit,
};

use crate::context::Context;
use crate::error::Result;
use crate::leader::children::find_restored_state;
use crate::leader::tail::{Completion, Tail};
use crate::state::{Command, Shard, close_trace};
use crate::stop::{StopMode, Tracer};
use crate::store::{Slice, keys};
use crate::token::ProgramKey;

/// About what the result and the tombstones of one launch take in the memtables.
const PROGRAM_BYTES: usize = 512;
/// Every replica applies a range in one step.
const RANGE_LENGTH_MAX: usize = 2048;

/// A backup needs the before-image of each program.
#[inline]
pub(super) fn may_cancel_ranges(job: JobNumber, tail: &Tail, shard: &Shard, context: &Context) -> bool {
    tail.get_job_flags().is_cancelled(job)
        && context.cluster_version >= CLUSTER_VERSION_5
        && !tail.get_cuts().includes_jobs()
        && context.iter_shortages(shard.id, SpaceUse::NewData).next().is_some()
}

/// Proposes the end of the first of the queued `serials`, and returns those. Returns `None` if the first needs a stop.
pub(super) fn propose_cancellation(
    job: JobNumber,
    mut serials: Range<u64>,
    has_deadlines: bool,
    tail: &mut Tail,
    shard: &Shard,
    context: &mut Context,
) -> Result<Option<Range<u64>>> {
    let (is_atomic, first_program) =
        (shard.ledger.jobs[&job].is_atomic, ProgramKey { job, home: shard.id, serial: serials.start });
    let parent = shard.ledger.find_parent(first_program).map(|(parent, _)| parent);
    let length_max = context.limit_deletion_step(shard.id, RANGE_LENGTH_MAX * PROGRAM_BYTES) / PROGRAM_BYTES;
    let sibling_end = parent.and_then(|parent| shard.ledger.find_children(parent)).map_or(u64::MAX, |range| range.end);
    serials.end = serials.end.min(sibling_end).min(serials.start + length_max.max(1) as u64);
    for serial in serials.clone() {
        let program = ProgramKey { serial, ..first_program };
        // The result of such a program reports earlier work, or its stop deletes a key.
        if (tail.resumed_jobs.contains(job) && find_restored_state(program, shard)?.is_some())
            || (is_atomic && tail.read(shard).get(&keys::encode_attempt(serial))?.is_some())
            || (has_deadlines && shard.read_start_deadline(program)?.is_some())
        {
            serials.end = serial;
            break;
        }
    }
    if serials.is_empty() {
        return Ok(None);
    }
    let attempts = is_atomic.then_some(AttemptSummary { attempt_count: 1, total_gas_used: 0 });
    let outcome = Outcome { attempts, ..Outcome::new(Status::Cancelled, Default::default()) };
    let packed_outcome = ProgramResult::pack_outcome(&outcome);
    let traced_outcome = if tail.get_job_flags().is_closed(job) {
        // Without a trace, a result is smaller than the launch that it replaces.
        let mut buffer = packed_outcome.to_vec();
        close_trace(&mut buffer, packed_outcome.len());
        buffer.into()
    } else {
        let tracer = Tracer { inbound: None, epoch: tail.epoch, context, mode: StopMode::INLINE };
        tracer.append_to(&packed_outcome, outcome.usage, StopExit::Finish)
    };
    let count = serials.end - serials.start;
    context.memory.checkpoint_lag.record_writes(job, count as usize);
    let command = Command::CancelQueued { job, serials: serials.clone(), outcome: Slice(&traced_outcome) };
    tail.update_ledger(&command, parent.map_or(Completion::CancelLaunches(count), Completion::CancelChildren));
    Ok(Some(serials))
}

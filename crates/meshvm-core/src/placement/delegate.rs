//! The state's side of a fetch.
//!
//! A delegate is a node that keeps a state while custody moves on. It fetches the next partition, runs the stop,
//! and asks the data shard to commit it. It has no authority: it forwards tokens unchanged, and continues only if
//! the committed token names its own bytes. If it fails, the custodian's probe finds the transfer undelivered, and
//! the custodian rebuilds the state. The data shard commits only one of the two.

use std::collections::hash_map::Entry;
use std::time::Duration;

use meshvm_protocol::{JobNumber, ShardId};
use meshvm_vm::{State, read_summary};
use rustc_hash::FxHashMap;

use super::offers::{offer_state, send_state};
use super::planner::{FetchOutcome, Planner};
use crate::context::Context;
use crate::error::Result;
use crate::flow::{Pool, Reservation};
use crate::io::Timestamp;
use crate::state::{split_trace, strip_trace};
use crate::stop::{RunningStop, Runtime, Tracer};
use crate::store::{PartitionCopy, TableReader, encode_writes};
use crate::token::{FencingToken, TransferId, TransferKind, hash_state, measure_state};
use crate::wire::{CopyVersion, CustodyMessage, FetchMessage, FetchedStop, PreparedStop};

/// After this, the custodian is on its own, unless the state only waits for room at its destination.
const HOLDING_TIMEOUT: Duration = Duration::from_secs(5);

/// A committed transfer whose state this node has, and that the planner has chosen to fetch for.
pub(crate) struct FetchPlan {
    pub destination: ShardId,
    pub token: FencingToken,
    pub state: State,
    pub bytes_max: usize,
}

enum Phase {
    Fetching,
    Proposed {
        next_state: State,
        partition_bytes: usize,
    },
    /// The state has been offered, and is kept as a ghost.
    Offered,
}

struct Holding {
    token: FencingToken,
    state: State,
    phase: Phase,
    deadline: Timestamp,
    reservation: Reservation,
}

#[derive(Default)]
pub(crate) struct Delegate {
    /// By destination and transfer.
    holdings: FxHashMap<(ShardId, TransferId), Holding>,
    /// From the leaders of this node, until the end of the step.
    plans: Vec<FetchPlan>,
    /// For the jobs whose module is cached.
    planners: FxHashMap<JobNumber, Planner>,
}

impl Delegate {
    /// Asks the job's planner about a committed transfer. Returns the largest partition to fetch, or `None` to move.
    pub(crate) fn plan_fetch(
        &mut self,
        destination: ShardId,
        token: &FencingToken,
        runtime: &Runtime,
        context: &Context,
    ) -> Option<usize> {
        let transfer = &token.transfer;
        let is_remote = context.get_presumed_leader(destination) != context.node;
        let is_plain_hop = matches!(transfer.kind, TransferKind::Hop { .. }) && !transfer.get_attempt_id().is_atomic();
        if !is_remote || !is_plain_hop || !context.memory.delegated_states.is_below_limit() {
            return None;
        }
        let is_congested = context.congestion.contains(transfer.queue);
        let planner = match self.planners.entry(transfer.program.job) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Planner::new(runtime.modules.get_placement(transfer.program.job)?)),
        };
        planner.plan_fetch(transfer.state_bytes as usize, is_congested)
    }

    fn record_outcome(&mut self, job: JobNumber, outcome: FetchOutcome, context: &mut Context) {
        context.counters.fetches_abandoned += u64::from(matches!(outcome, FetchOutcome::Moved));
        if let Some(planner) = self.planners.get_mut(&job) {
            planner.record_outcome(outcome);
        }
    }

    pub(crate) fn add_plan(&mut self, plan: FetchPlan) {
        self.plans.push(plan);
    }

    pub(crate) fn begin_planned_fetches(&mut self, context: &mut Context) {
        for plan in std::mem::take(&mut self.plans) {
            self.begin_fetch(plan, context);
        }
    }

    fn begin_fetch(&mut self, plan: FetchPlan, context: &mut Context) {
        let FetchPlan { destination, token, state, bytes_max } = plan;
        let partition =
            read_summary(split_trace(&state.image).0).map(|summary| summary.partition.to_owned()).unwrap_or_default();
        context.counters.fetches_started += 1;
        context.send_to_leader(destination, CustodyMessage::FetchRequest { token, partition, bytes_max });
        self.hold(destination, token, state, Phase::Fetching, &context.memory.delegated_states, context.now);
    }

    fn hold(
        &mut self,
        destination: ShardId,
        token: FencingToken,
        state: State,
        phase: Phase,
        pool: &Pool,
        now: Timestamp,
    ) {
        let reservation = pool.reserve(size_of::<Holding>() + measure_state(&state));
        let holding = Holding { token, state, phase, deadline: now + HOLDING_TIMEOUT, reservation };
        self.holdings.insert((destination, token.id), holding);
    }

    /// Handles the answer of `shard` about the transfer `id`.
    pub(crate) fn handle_message(
        &mut self,
        shard: ShardId,
        id: TransferId,
        message: FetchMessage,
        runtime: &mut Runtime,
        context: &mut Context,
    ) -> Result<()> {
        let Some(holding) = self.holdings.get_mut(&(shard, id)) else { return Ok(()) };
        let job = holding.token.transfer.program.job;
        let must_move = match (&holding.phase, message) {
            (Phase::Fetching, FetchMessage::Records { version, records }) => {
                !holding.run_stop(shard, version, &records, runtime, context)?
            }
            (Phase::Fetching | Phase::Proposed { .. }, FetchMessage::Conflict | FetchMessage::TooLarge) => true,
            (Phase::Proposed { next_state, partition_bytes }, FetchMessage::Committed { destination, token }) => {
                let (state, partition_bytes) = (next_state.clone(), *partition_bytes);
                self.record_outcome(job, FetchOutcome::Committed { partition_bytes }, context);
                self.holdings.remove(&(shard, id));
                if hash_state(&state) == token.transfer.state_hash && context.has_shard(destination) {
                    self.continue_program(destination, token, state, runtime, context);
                }
                return Ok(());
            }
            _ => false,
        };
        if must_move && let Some(Holding { token, state, .. }) = self.holdings.remove(&(shard, id)) {
            self.record_outcome(job, FetchOutcome::Moved, context);
            self.move_state(shard, token, state, runtime, context);
        }
        Ok(())
    }

    fn continue_program(
        &mut self,
        destination: ShardId,
        token: FencingToken,
        state: State,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        if let Some(bytes_max) = self.plan_fetch(destination, &token, runtime, context) {
            return self.begin_fetch(FetchPlan { destination, token, state, bytes_max }, context);
        }
        self.move_state(destination, token, state, runtime, context);
    }

    fn move_state(
        &mut self,
        destination: ShardId,
        token: FencingToken,
        state: State,
        runtime: &mut Runtime,
        context: &mut Context,
    ) {
        let has_sent_state = offer_state(destination, token, &state, runtime, context);
        let pool = if has_sent_state { &context.memory.delegated_states } else { &context.memory.waiting_ghosts };
        if has_sent_state || pool.is_below_limit() {
            self.hold(destination, token, state, Phase::Offered, pool, context.now);
        }
    }

    /// Sends the state that `destination` has requested, and returns `false` if this delegate does not have it.
    pub(crate) fn resend_state(
        &mut self,
        destination: ShardId,
        id: TransferId,
        runtime: &mut Runtime,
        context: &mut Context,
    ) -> bool {
        let Some(holding) = self.holdings.get_mut(&(destination, id)) else { return false };
        // The token would be fenced, so the new custodian must send the state.
        if context.routes.get(id.source, &context.map).epoch > holding.token.source_epoch {
            self.release(destination, id);
            return false;
        }
        if let Phase::Fetching = holding.phase {
            holding.phase = Phase::Offered;
        }
        send_state(destination, holding.token, holding.state.clone(), runtime, context);
        true
    }

    /// Drops the state of a transfer that `destination` has committed, unless the next token is still to come.
    pub(crate) fn acknowledge(&mut self, destination: ShardId, id: TransferId) {
        if self.holdings.get(&(destination, id)).is_some_and(|holding| !matches!(holding.phase, Phase::Proposed { .. }))
        {
            self.release(destination, id);
        }
    }

    fn release(&mut self, destination: ShardId, id: TransferId) {
        self.holdings.remove(&(destination, id));
    }

    pub(crate) fn expire(&mut self, runtime: &Runtime, context: &Context) {
        self.planners.retain(|&job, _| runtime.modules.get_placement(job).is_some());
        self.holdings.retain(|_, holding| {
            if matches!(holding.phase, Phase::Offered) && context.congestion.contains(holding.token.transfer.queue) {
                holding.deadline = context.now + HOLDING_TIMEOUT;
            }
            holding.deadline > context.now
        });
    }
}

impl Holding {
    /// Runs the stop on the fetched `records` and proposes it. Returns `false` if it must run at the data instead.
    fn run_stop(
        &mut self,
        shard: ShardId,
        version: CopyVersion,
        records: &PartitionCopy,
        runtime: &mut Runtime,
        context: &mut Context,
    ) -> Result<bool> {
        let program = self.token.transfer.program;
        let Some(job) = runtime.modules.get(program.job).filter(|_| records.is_valid()) else {
            return Ok(false);
        };
        let state = State { image: strip_trace(&self.state.image), ..self.state.clone() };
        let Ok(mut running) = RunningStop::resume(&job, &state, runtime) else { return Ok(false) };
        let Some(ending) = running.run_slice(TableReader::from_copy(records), None, runtime, context)? else {
            return Ok(false);
        };
        let mut writes = Vec::new();
        encode_writes(&running.into_writes(runtime), &mut writes);
        let tracer = Tracer { inbound: Some((&self.token, &self.state.image)), epoch: version.epoch, context };
        let (stop, next_state) = PreparedStop::new(program, &tracer, self.token.transfer.get_input(), ending, None);
        self.reservation.grow(next_state.image.len());
        self.phase = Phase::Proposed { next_state, partition_bytes: records.len() + stop.link.len() + writes.len() };
        let fetched = FetchedStop { token: self.token, version, stop, writes: writes.into() };
        context.send_to_leader(shard, CustodyMessage::FetchedStop(Box::new(fetched)));
        Ok(true)
    }
}

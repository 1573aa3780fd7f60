//! The metadata shard's leader takes the plan of a reshard through its phases (docs/architecture/resharding.md).

use std::collections::BTreeMap;
use std::time::Duration;

use meshvm_protocol::{ClusterMap, DEFAULT_SHARDS_PER_NODE, FullDisk, ReshardPhase, ReshardPlan, ShardId};

use super::capacity::Capacity;
use super::founders::FounderSelection;
use super::readiness::{AutomaticStart, Decision, ReadinessSurvey, has_too_few_shards};
use crate::context::Context;
use crate::error::Result;
use crate::io::Timestamp;
use crate::leader::{Leader, ReshardState};
use crate::state::Shard;
use crate::wire::ReshardReport;

/// If no further shard starts within this, the plan is dropped, and the next one avoids a node.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(3);
/// After this the shards serve again, and the switch is tried later. It doubles with each attempt.
const FREEZE_TIMEOUT: Duration = Duration::from_millis(900);
const DOUBLING_COUNT_MAX: u32 = 5;
/// An attempt that has timed out is followed by this many times its timeout without one.
const BACKOFF_FACTOR: u32 = 2;
/// Once the copy has caught up, new operations wait for this long in each interval. Short ones could overlap for ever otherwise.
const DEFERRAL_DURATION: Duration = Duration::from_secs(5);
const DEFERRAL_INTERVAL: Duration = Duration::from_secs(20);
/// While the shards copy, a report that is older may be from before an export.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);

fn withdraw_request(map: &ClusterMap) -> ClusterMap {
    let mut map = map.clone();
    map.resharding.is_due = false;
    map
}

#[derive(Default)]
pub(super) struct ReshardDriver {
    pub survey: ReadinessSurvey,
    founder_selection: FounderSelection,
    automatic_start: AutomaticStart,
    /// The `phase_version` of the plan, and when this leader has first seen that or, while founding, the last new shard.
    phase_start: (u64, Timestamp),
    /// The shards that have completed that phase.
    report_times: BTreeMap<ShardId, Timestamp>,
    full_disk: Option<(ShardId, FullDisk)>,
    timeout_count: u32,
    next_attempt_time: Timestamp,
    next_deferral_time: Timestamp,
}

impl ReshardDriver {
    fn observe_phase(&mut self, plan: ReshardPlan, now: Timestamp) {
        if self.phase_start.0 != plan.phase_version {
            (self.phase_start, self.report_times) = ((plan.phase_version, now), BTreeMap::new());
        }
    }

    pub(super) fn record_report(&mut self, report: ReshardReport, context: &Context) {
        let Some(plan) = context.map.resharding.plan else { return };
        self.observe_phase(plan, context.now);
        match report {
            ReshardReport::Ready { shard, phase_version, incarnation } => {
                if (phase_version, incarnation) == (plan.phase_version, plan.target.incarnation) {
                    let is_first = self.report_times.insert(shard, context.now).is_none();
                    if is_first && plan.phase == ReshardPhase::Founding {
                        self.phase_start.1 = context.now;
                    }
                }
            }
            ReshardReport::DiskFull(shard, disk) => self.full_disk = Some((shard, disk)),
        }
    }

    /// Whether a call of `advance_plan` may end the phase without a timeout.
    pub(super) fn has_all_reports(&self, map: &ClusterMap) -> bool {
        let Some(plan) = map.resharding.plan else { return false };
        let shard_count = match plan.phase {
            ReshardPhase::Founding => plan.target.shard_count,
            _ => map.iter_layouts().map(|layout| layout.shard_count).sum(),
        };
        self.report_times.len() == shard_count as usize
    }

    /// Returns the next version of the map, if the reshard needs one. The node's map must be the last in the log.
    pub(super) fn advance_plan(
        &mut self,
        leader: &mut Leader,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<ClusterMap>> {
        let resharding = &context.map.resharding;
        if leader.count_operation_starts() == 0 && resharding.plan.is_none() && !resharding.is_due {
            return Ok(None);
        }
        let state = leader.read_reshard_state(shard, context)?;
        let Some(plan) = resharding.plan else { return self.begin_plan(&state, leader, shard, context) };
        self.observe_phase(plan, context.now);
        let edit_map = |edit: &dyn Fn(&mut ClusterMap)| {
            let mut map = context.map.clone();
            edit(&mut map);
            Some(map)
        };
        let operation = state.operation.as_ref().filter(|operation| operation.nonce == plan.target.operation_nonce);
        let Some(operation) = operation.filter(|_| state.generation == Some(plan.generation)) else {
            return Ok(edit_map(&|map| map.resharding.plan = None));
        };
        if let Some((_, disk)) = self.full_disk.take().filter(|(shard, _)| plan.target.has_shard(*shard)) {
            let message = format!("the new shards have no room for their copy of the records: {disk}");
            return leader.fail_reshard(&operation.id, message, shard, context).map(|()| None);
        }
        let has_reports = self.has_all_reports(&context.map);
        let may_switch = has_reports && !state.is_layout_in_use;
        if has_reports && plan.phase == ReshardPhase::Copying && context.now >= self.next_deferral_time {
            (leader.operation_deferral_end, self.next_deferral_time) =
                (context.now + DEFERRAL_DURATION, context.now + DEFERRAL_INTERVAL);
        }
        let timeout = FREEZE_TIMEOUT * (1 << self.timeout_count.min(DOUBLING_COUNT_MAX));
        let phase = match plan.phase {
            ReshardPhase::Founding if has_reports => ReshardPhase::Copying,
            ReshardPhase::Founding if context.now - self.phase_start.1 >= FOUNDING_TIMEOUT => {
                let (map, shards) = (edit_map(&|map| map.resharding.plan = None), plan.target.iter_shards());
                self.founder_selection
                    .record_failure(shards.filter(|shard| !self.report_times.contains_key(shard)), context);
                return Ok(map);
            }
            ReshardPhase::Copying
                if may_switch
                    && context.now >= self.next_attempt_time
                    && self.report_times.values().all(|&time| context.now - time < REPORT_LIFETIME) =>
            {
                ReshardPhase::Draining
            }
            ReshardPhase::Founding | ReshardPhase::Copying => return Ok(None),
            ReshardPhase::Draining if may_switch => ReshardPhase::Frozen,
            ReshardPhase::Frozen if may_switch => {
                tracing::info!(frozen = ?(context.now - self.phase_start.1), "switching to {:?}", plan.target);
                let map = edit_map(&|map| map.switch_layout(state.next_job));
                context.counters.layout_switches += 1;
                return Ok(map);
            }
            _ if state.is_layout_in_use => ReshardPhase::Copying,
            _ if context.now - self.phase_start.1 < timeout => return Ok(None),
            _ => {
                (self.timeout_count, self.next_attempt_time) =
                    (self.timeout_count + 1, context.now + BACKOFF_FACTOR * timeout);
                ReshardPhase::Copying
            }
        };
        tracing::info!("the reshard goes from {:?} to {phase:?}", plan.phase);
        let map =
            edit_map(&|map| map.resharding.plan = Some(ReshardPlan { phase, phase_version: map.version + 1, ..plan }));
        context.counters.reshard_freezes += u64::from(phase == ReshardPhase::Frozen);
        Ok(map)
    }

    fn begin_plan(
        &mut self,
        state: &ReshardState,
        leader: &mut Leader,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<ClusterMap>> {
        let Some(operation) = &state.operation else { return self.begin_automatic_reshard(leader, shard, context) };
        // Otherwise an operation that fails or is cancelled before its first plan would start again.
        if context.map.resharding.is_due && !has_too_few_shards(operation.shard_count, &context.map) {
            return Ok(Some(withdraw_request(&context.map)));
        }
        let Some(generation) = state.generation.filter(|_| operation.shard_count != context.map.data_shard_count())
        else {
            return Ok(None);
        };
        let founders = self.founder_selection.poll_nodes(operation.nonce, &mut self.survey, context).transpose();
        let Some(founders) = founders else { return Ok(None) };
        let map = founders.and_then(|(nodes, answers)| {
            let (mut map, mut capacity) = (context.map.clone(), Capacity::default());
            map.begin_reshard(operation.shard_count, &nodes, (shard.ledger.incarnation, generation), operation.nonce);
            for (node, answer) in answers {
                answer.space.into_iter().for_each(|report| capacity.record_report(node, report));
            }
            capacity.check_reshard_room(&map).map(|()| map)
        });
        (self.timeout_count, self.next_attempt_time, self.next_deferral_time) = Default::default();
        match map {
            Ok(map) => Ok(Some(map)),
            Err(message) => {
                tracing::warn!("the reshard {:?} fails: {message}", operation.id);
                leader.fail_reshard(&operation.id, message, shard, context).map(|()| None)
            }
        }
    }

    fn begin_automatic_reshard(
        &mut self,
        leader: &mut Leader,
        shard: &Shard,
        context: &mut Context,
    ) -> Result<Option<ClusterMap>> {
        if !context.map.resharding.is_due {
            return Ok(None);
        }
        if !has_too_few_shards(context.map.data_shard_count(), &context.map) {
            return Ok(Some(withdraw_request(&context.map)));
        }
        match self.automatic_start.poll_decision(&mut self.survey, context) {
            Decision::Wait => Ok(None),
            Decision::Start => {
                let shard_count = DEFAULT_SHARDS_PER_NODE * context.map.count_active_nodes();
                leader.start_reshard(shard_count, shard, context).map(|()| None)
            }
            Decision::Refuse(node) => {
                tracing::info!("the cluster has outgrown its shards, but node {node} has --no-auto-reshard");
                Ok(Some(withdraw_request(&context.map)))
            }
        }
    }
}

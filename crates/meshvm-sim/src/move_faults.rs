//! A sequence of faults that follows the steps of one replica move. Random times almost never produce it.
//!
//! The leaving voter is cut off while it still takes the joiner for a learner, and the staying follower when the old
//! voter is removed. The leader and the joiner then commit alone. Finally the joiner loses its disk, and can reach
//! only the two outdated replicas.

use std::time::Duration;

use meshvm_protocol::{Configuration, NodeId, ShardId};

use crate::FaultKind;
use crate::faults::Phase;
use crate::scheduler::Event;
use crate::simulation::Simulation;

const LEADER_ISOLATION: Duration = Duration::from_secs(3);
const JOINER_DOWNTIME: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(crate) enum MoveFaultStage {
    AwaitingPromotion,
    AwaitingRemoval { shard: ShardId, leaver: NodeId, joiner: NodeId, end: Duration },
    Done,
}

impl Simulation<'_> {
    /// Call after each step of `node`. The first node to have a configuration is the leader that proposed it.
    pub(crate) fn advance_move_faults(&mut self, node: NodeId) {
        let Some(duration) = self.scenario.move_fault_duration.filter(|_| self.phase == Phase::Faulty) else { return };
        let (machine, now) = (&self.machines[&node], self.context.get_time());
        let Some(map) = machine.get_map() else { return };
        match self.move_fault_stage {
            MoveFaultStage::AwaitingPromotion => {
                let find_move = |(shard, configuration): (ShardId, Configuration)| {
                    let joiner = configuration.joiner.filter(|joiner| joiner.is_voter)?.node;
                    let is_leaving = |voter: &NodeId| !map.get_replica_set(shard).target.contains(voter);
                    Some((shard, configuration.voters.into_iter().find(is_leaving)?, joiner))
                };
                let mut moves = machine.list_configurations().into_iter().filter_map(find_move);
                let Some((shard, leaver, joiner)) = moves.find(|&(_, leaver, _)| leaver != node) else { return };
                self.move_fault_stage = MoveFaultStage::AwaitingRemoval { shard, leaver, joiner, end: now + duration };
                self.inject_fault(leaver, FaultKind::Isolate, duration);
            }
            MoveFaultStage::AwaitingRemoval { end, .. } if now >= end => self.move_fault_stage = MoveFaultStage::Done,
            MoveFaultStage::AwaitingRemoval { shard, leaver, joiner, end } => {
                let is_final = |configuration: &Configuration| {
                    configuration.has_voter(joiner) && !configuration.has_member(leaver)
                };
                let mut configurations = machine.list_configurations().into_iter();
                let Some((_, configuration)) =
                    configurations.find(|(id, configuration)| *id == shard && is_final(configuration))
                else {
                    return;
                };
                self.move_fault_stage = MoveFaultStage::Done;
                for follower in configuration.voters.into_iter().filter(|&voter| voter != node && voter != joiner) {
                    self.inject_fault(follower, FaultKind::Isolate, end - now);
                }
                for (node, kind, duration) in
                    [(joiner, FaultKind::WipeDisk, JOINER_DOWNTIME), (node, FaultKind::Isolate, LEADER_ISOLATION)]
                {
                    self.context.get_scheduler().schedule_event(end - now, Event::Inject { node, kind, duration });
                }
                self.count_event("move faults");
            }
            MoveFaultStage::Done => {}
        }
    }
}

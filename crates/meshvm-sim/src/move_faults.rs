//! A sequence of faults that follows the steps of one replica move. Random times almost never produce it.
//!
//! The leaving voter is cut off while it still takes the joiner for a learner, and the staying follower when the old
//! voter is removed. The leader and the joiner then commit alone. Finally the joiner loses its disk, and can reach
//! only the two outdated replicas.

use std::time::Duration;

use meshvm_protocol::{Configuration, NodeId, ShardId};

use crate::faults::Phase;
use crate::scheduler::Event;
use crate::simulation::Simulation;
use crate::{FaultKind, Target};

const LEADER_ISOLATION: Duration = Duration::from_secs(3);
const JOINER_DOWNTIME: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub(crate) enum MoveFaultStage {
    AwaitingPromotion,
    AwaitingRemoval { shard: ShardId, leaver: NodeId, joiner: NodeId, end: Duration },
    Done,
}

impl Simulation<'_> {
    /// Returns the shard, the leaving voter and the joiner of each configuration of `node` that has four voters.
    fn list_moves(&self, node: NodeId) -> Vec<(ShardId, NodeId, NodeId)> {
        let machine = &self.machines[&node];
        let find_move = |(shard, configuration): (ShardId, Configuration)| {
            let joiner = configuration.joiner.filter(|joiner| joiner.is_voter)?.node;
            let target = machine.get_map()?.get_replica_set(shard).target;
            Some((shard, configuration.voters.into_iter().find(|voter| !target.contains(voter))?, joiner))
        };
        machine.list_configurations().into_iter().filter_map(find_move).collect()
    }

    /// Call after each step of `node`. The first node to have a configuration is the leader that proposed it.
    pub(crate) fn advance_move_faults(&mut self, node: NodeId) {
        if let Some(index) = self.armed_faults.iter().position(|fault| fault.target == Target::MovingVoters)
            && let Some(&(_, leaver, joiner)) = self.list_moves(node).first()
        {
            let fault = self.armed_faults.remove(index);
            for node in [leaver, joiner] {
                let event = Event::Inject { node, kind: fault.kind, duration: fault.duration };
                self.context.get_scheduler().schedule_event(Duration::ZERO, event);
            }
        }
        let Some(duration) = self.scenario.move_fault_duration.filter(|_| self.phase == Phase::Faulty) else { return };
        let (machine, now) = (&self.machines[&node], self.context.get_time());

        match self.move_fault_stage {
            MoveFaultStage::AwaitingPromotion => {
                let Some((shard, leaver, joiner)) =
                    self.list_moves(node).into_iter().find(|&(_, leaver, _)| leaver != node)
                else {
                    return;
                };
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

//! A machine that is replaced while its process keeps running.
//!
//! It is cut off at first. It then returns within a partition, which has it on one side and the new machine on the
//! other. After that, both machines get every message for their node, until one process stops or the faults end.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use meshvm_core::{Effects, FatalError, Input};
use meshvm_protocol::NodeId;
use rand::Rng;

use crate::machine::Machine;
use crate::scheduler::ProcessEvent;
use crate::simulation::Simulation;
use crate::violation::violation;
use crate::{FaultKind, Scenario, Violation};

pub(crate) struct Replacement {
    pub(crate) node: NodeId,
    old_machine: Machine,
    partition_period: Range<Duration>,
    /// The other nodes on the side of `old_machine`.
    old_side: BTreeSet<NodeId>,
}

impl Replacement {
    /// With `is_old_machine`, the end of the link that has the id of the replaced node is the old machine.
    pub(crate) fn is_cut(&self, link: [NodeId; 2], is_old_machine: bool, now: Duration) -> bool {
        let sides = link.map(|node| if node == self.node { is_old_machine } else { self.old_side.contains(&node) });
        (is_old_machine && now < self.partition_period.start)
            || (self.partition_period.contains(&now) && sides[0] != sides[1])
    }
}

impl Scenario {
    /// Keeps the process running wherever a node gets an empty disk or a copy.
    pub fn with_replacements(mut self) -> Self {
        for fault in &mut self.faults {
            fault.kind = match fault.kind {
                FaultKind::WipeDisk => FaultKind::ReplaceMachine { is_copy: false },
                FaultKind::RollBackDisk => FaultKind::ReplaceMachine { is_copy: true },
                kind => kind,
            };
        }
        self
    }
}

impl Simulation<'_> {
    /// Switches off the machine of any earlier replacement.
    pub(crate) fn detach_machine(&mut self, node: NodeId, duration: Duration) {
        let scheduler = &mut *self.context.get_scheduler();
        self.replaced_nodes.insert(node);
        self.replacement = Some(Replacement {
            node,
            old_side: self.list_nodes().filter(|_| scheduler.random.random()).collect(),
            old_machine: self.get_machine(node).detach_process(),
            partition_period: scheduler.now + duration..scheduler.now + 2 * duration,
        });
    }

    pub(crate) fn deliver_to_old_machine(&mut self, sender: NodeId, recipient: NodeId, encoded: &[u8]) {
        let scheduler = &mut *self.context.get_scheduler();
        if let Some(replacement) = self.replacement.as_mut().filter(|replacement| replacement.node == recipient)
            && !replacement.is_cut([sender, recipient], true, scheduler.now)
        {
            let message = postcard::from_bytes(encoded).expect("a message survives its encoding");
            replacement.old_machine.enqueue_input(scheduler, Input::Message { sender, message });
        }
    }

    /// Ignores the event unless the process of `boot_id` runs on the old machine.
    pub(crate) fn step_old_machine(&mut self, boot_id: u64, event: ProcessEvent) -> Result<(), Violation> {
        let Some(Replacement { node, old_machine, .. }) = &mut self.replacement else { return Ok(()) };
        let (node, mut effects) = (*node, Effects::default());
        let result =
            old_machine.handle_event(&mut self.context.get_scheduler(), self.scenario, boot_id, event, &mut effects);
        if let Some(map) = old_machine.get_map().filter(|map| map.version > self.context.latest_map.borrow().version) {
            self.is_upgraded |= map.activated_version > 0;
            self.context.latest_map.replace(map.clone());
        }
        match result {
            Ok(()) => self.perform_effects(node, true, effects),
            Err(FatalError::Superseded(_)) => {
                self.replacement = None;
                self.count_event("old machines superseded");
                Ok(())
            }
            Err(FatalError::Version(_)) if self.is_upgraded || old_machine.has_applied_activation() => {
                self.replacement = None;
                Ok(())
            }
            Err(error) => Err(violation!(NodesStayHealthy, "the old machine of node {node} stopped: {error:?}")),
        }
    }
}

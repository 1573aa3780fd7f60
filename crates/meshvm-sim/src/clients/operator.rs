//! The operator, who adds, drains and removes nodes.

use meshvm_client::ClientError;
use meshvm_protocol::{MembershipChange, NodeId, NodeState, RequestError};
use rand::Rng;

use super::Context;
use super::command::CommandError;
use crate::membership::{Operation, build_member};
use crate::scheduler::Event;
use crate::{Scenario, Violation};

impl Context {
    pub(super) async fn change_membership(&self, scenario: &Scenario) -> Result<(), Violation> {
        let mut node_count = scenario.node_count;
        for &(time, operation) in &scenario.operations {
            self.sleep_until(time).await;
            let node = NodeId(self.get_scheduler().random.random_range(1..=node_count));
            let change = match operation {
                Operation::Join => MembershipChange::Join(build_member(node_count + 1)),
                Operation::Drain => MembershipChange::SetState(node, NodeState::Draining),
                Operation::Resume => MembershipChange::SetState(node, NodeState::Active),
                Operation::Remove => MembershipChange::SetState(node, NodeState::Removing),
            };
            let command = self.prepare_command(format!("{change:?}"));
            match command.repeat(async |client| client.change_membership(change.clone()).await).await {
                Ok(map) if operation == Operation::Join => {
                    node_count += 1;
                    let node = map.find_node(&build_member(node_count).address).expect("the node has joined");
                    let event = Event::Join { node, map: Box::new(map) };
                    self.get_scheduler().schedule_event(Default::default(), event);
                }
                // The node is gone, or too few nodes would remain.
                Err(CommandError { cause: ClientError::Refused(RequestError::Invalid(_)), .. })
                    if operation != Operation::Join => {}
                outcome => drop(outcome?),
            }
        }
        Ok(())
    }
}

//! The operator, who adds, drains and removes nodes.

use meshvm_protocol::{
    ClusterRequest, ClusterResponse, MembershipChange, NodeId, NodeState, RequestError, Response, ShardId, ShardRequest,
};
use rand::Rng;

use super::{Context, reject_response};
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
            let mut map_version = 0;
            let response = loop {
                match self
                    .call_shard(
                        ShardId::METADATA,
                        ShardRequest::Cluster(ClusterRequest::ChangeMembership(change.clone(), map_version)),
                    )
                    .await
                {
                    Response::Cluster(ClusterResponse::ClusterMap(map)) if !change.is_applied_to(&map) => {
                        map_version = map.version
                    }
                    response => break response,
                }
            };
            match (operation, response) {
                (Operation::Join, Response::Cluster(ClusterResponse::ClusterMap(map))) => {
                    node_count += 1;
                    let node = map.find_node(&build_member(node_count).address).expect("the node has joined");
                    let event = Event::Join { node, map: Box::new(map) };
                    self.get_scheduler().schedule_event(Default::default(), event);
                }
                (_, Response::Cluster(ClusterResponse::ClusterMap(_))) => {}
                // The node is gone, or too few nodes would remain.
                (_, Response::Error(RequestError::Invalid(_))) if operation != Operation::Join => {}
                (_, response) => return Err(reject_response("ChangeMembership", &response)),
            }
        }
        Ok(())
    }
}

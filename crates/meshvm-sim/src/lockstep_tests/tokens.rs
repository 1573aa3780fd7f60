//! Changes of the cluster map that arrive late, or at a deposed leader of the metadata shard.

use meshvm_protocol::{
    AccessRole, ClusterRequest, ClusterResponse, MembershipChange, NamedToken, NodeState, TokenHash, TokenRequest,
};

use super::*;

#[test]
fn deposed_leader_does_not_confirm_the_revocation_of_a_token_that_it_lacks() {
    let mut cluster = Cluster::elect_first_leader();
    let paused_node = cluster.get_member(FIRST_LEADER).node.take();
    cluster.run_until(|cluster| cluster.find_leader(ShardId::METADATA).is_some(), |_, _, _| true);
    let hash = cluster.create_token(1);

    cluster.get_member(FIRST_LEADER).node = paused_node;
    assert!(cluster.is_leader(FIRST_LEADER));
    let (id, revocation) = (RequestId(2), ShardRequest::Cluster(ClusterRequest::Tokens(TokenRequest::Revoke(hash))));
    cluster.pass_input(FIRST_LEADER, Input::Request { id, request: Request::Shard(ShardId::METADATA, revocation) });
    cluster.run_until(|cluster| cluster.responses.contains_key(&id), |_, _, _| true);
    assert!(matches!(cluster.responses[&id], Response::Error(_)), "{:?}", cluster.responses[&id]);
}

impl Cluster {
    pub(super) fn create_token(&mut self, index: u8) -> TokenHash {
        let hash = TokenHash([index; 32]);
        let token = NamedToken { name: format!("token{index}"), role: AccessRole::Writer, hash, created_at_ms: 0 };
        let creation = ShardRequest::Cluster(ClusterRequest::Tokens(TokenRequest::Create(token)));
        let is_created = (0..STEP_COUNT_MAX).any(|_| {
            self.step_nodes(|_, _, _| true);
            matches!(
                self.call_shard(ShardId::METADATA, creation.clone()),
                Response::Cluster(ClusterResponse::Tokens(_))
            )
        });
        assert!(is_created);
        hash
    }

    /// Returns the request that has made the change.
    fn change_membership(&mut self, change: MembershipChange) -> ShardRequest {
        let mut map_version = 0;
        for _ in 0..STEP_COUNT_MAX {
            self.step_nodes(|_, _, _| true);
            let request = ShardRequest::Cluster(ClusterRequest::ChangeMembership(change.clone(), map_version));
            match self.call_shard(ShardId::METADATA, request.clone()) {
                Response::Cluster(ClusterResponse::ClusterMap(map)) if change.is_applied_to(&map) => return request,
                Response::Cluster(ClusterResponse::ClusterMap(map)) => map_version = map.version,
                _ => {}
            }
        }
        panic!("{change:?} is not applied");
    }
}

#[test]
fn late_copy_of_a_resume_does_not_revert_a_drain() {
    let mut cluster = Cluster::elect_first_leader();
    cluster.change_membership(MembershipChange::Join(build_member(4)));
    let [_, resumption, _] = [NodeState::Draining, NodeState::Active, NodeState::Draining]
        .map(|state| cluster.change_membership(MembershipChange::SetState(NodeId(4), state)));
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    cluster.call_shard(ShardId::METADATA, resumption);
    cluster.run_for(Duration::from_secs(1), |_, _, _| true);
    assert_eq!(cluster.members[0].node.as_ref().unwrap().map().get_node_state(NodeId(4)), NodeState::Draining);
}

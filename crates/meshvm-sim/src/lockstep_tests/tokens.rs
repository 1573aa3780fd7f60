//! Requests for tokens that reach a deposed leader of the metadata shard.

use meshvm_protocol::{AccessRole, NamedToken, TokenHash, TokenRequest};

use super::*;

#[test]
fn deposed_leader_does_not_confirm_the_revocation_of_a_token_that_it_lacks() {
    let mut cluster = Cluster::elect_first_leader();
    let paused_node = cluster.get_member(FIRST_LEADER).node.take();
    cluster.run_until(|cluster| cluster.find_leader(ShardId::METADATA).is_some(), |_, _, _| true);
    let hash = TokenHash([1; 32]);
    let token = NamedToken { name: "nightly".to_owned(), role: AccessRole::Writer, hash, created_at_ms: 0 };
    let creation = ShardRequest::Tokens(TokenRequest::Create(token));
    let is_created = (0..STEP_COUNT_MAX).any(|_| {
        cluster.step_nodes(|_, _, _| true);
        matches!(cluster.call_shard(ShardId::METADATA, creation.clone()), Response::Tokens(_))
    });
    assert!(is_created);

    cluster.get_member(FIRST_LEADER).node = paused_node;
    assert!(cluster.is_leader(FIRST_LEADER));
    let (id, revocation) = (RequestId(2), ShardRequest::Tokens(TokenRequest::Revoke(hash)));
    cluster.pass_input(FIRST_LEADER, Input::Request { id, request: Request::Shard(ShardId::METADATA, revocation) });
    cluster.run_until(|cluster| cluster.responses.contains_key(&id), |_, _, _| true);
    assert!(matches!(cluster.responses[&id], Response::Error(_)), "{:?}", cluster.responses[&id]);
}

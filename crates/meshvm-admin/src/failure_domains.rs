//! What the loss of each failure domain would stall.

use std::collections::{BTreeMap, BTreeSet};

use meshvm_protocol::{ClusterMap, NodeId};
use serde::Serialize;

use crate::health::QUORUM_SIZE;

#[derive(Clone, Debug, Serialize)]
pub struct FailureDomainHealth {
    pub name: String,
    pub nodes: Vec<NodeId>,
    /// The shards that have a quorum of answering nodes, but none without this domain.
    pub stalled_shard_count: usize,
}

pub(crate) fn assess_failure_domains(
    map: &ClusterMap,
    is_answering: impl Fn(NodeId) -> bool,
) -> Vec<FailureDomainHealth> {
    let mut domains = BTreeMap::new();
    for (&node, member) in &map.members {
        let name = &member.failure_domain;
        let create_domain = || FailureDomainHealth { name: name.clone(), nodes: Vec::new(), stalled_shard_count: 0 };
        domains.entry(name).or_insert_with(create_domain).nodes.push(node);
    }
    let get_domain = |node: NodeId| map.members.get(&node).map(|member| &member.failure_domain);
    for shard in map.all_shards() {
        let configuration = map.get_replica_set(shard).configuration;
        let has_quorum_without = |lost_domain| {
            let is_left = |&node: &NodeId| is_answering(node) && get_domain(node) != lost_domain;
            configuration.iter_voter_sets().all(|voters| voters.into_iter().filter(is_left).count() >= QUORUM_SIZE)
        };
        for name in BTreeSet::from_iter(configuration.iter_voters().filter_map(get_domain)) {
            let would_stall = has_quorum_without(None) && !has_quorum_without(Some(name));
            domains.entry(name).and_modify(|domain| domain.stalled_shard_count += usize::from(would_stall));
        }
    }
    domains.into_values().collect()
}

#[test]
fn loss_of_a_domain_stalls_the_shards_that_need_its_nodes() {
    let count_stalled_shards = |domains: [&str; 3], silent_node: Option<NodeId>| {
        let members = (1..).zip(domains).map(|(port, name)| meshvm_protocol::Member {
            address: format!("host:{port}"),
            failure_domain: name.to_owned(),
        });
        let map = ClusterMap::new(Default::default(), members.collect(), Some(4)).unwrap();
        let domains = assess_failure_domains(&map, |node| Some(node) != silent_node);
        Vec::from_iter(domains.iter().map(|domain| domain.stalled_shard_count))
    };
    assert_eq!(count_stalled_shards(["a", "b", "c"], None), [0, 0, 0]);
    assert_eq!(count_stalled_shards(["a", "b", "b"], None), [0, 5]);
    assert_eq!(count_stalled_shards(["a", "b", "c"], Some(NodeId(3))), [5, 5, 0]);
}

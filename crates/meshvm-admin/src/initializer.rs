//! The one-time start of a new cluster.
//!
//! Empty disks may be those of a cluster that has lost its data, so nodes start no shard until they are told to. They
//! are told only after every member has shown that it has no data. An interrupted initialization can be repeated.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use meshvm_protocol::{
    ClusterMap, ClusterResponse, DiskAcceptance, Initialization, NodeId, Request, Response, select_founding,
};

use crate::{Monitor, QUERY_TIMEOUT};

pub enum InitializerProgress {
    /// Says for which nodes the initialization waits.
    Waiting(String),
    /// Also if an earlier initialization has started all shards, and the cluster has neither data nor an activation.
    Finished,
    /// Nothing was changed, because this node shows that the cluster was initialized before.
    Refused(NodeId),
}

#[derive(Default)]
pub struct Initializer {
    /// The last answer of each node. Only the nodes that are not complete are asked again.
    answers: BTreeMap<NodeId, Initialization>,
    has_begun: bool,
}

impl Initializer {
    /// Sends one round of requests to the members of `map`. Call until the result is not `Waiting`.
    pub fn advance(&mut self, monitor: &Monitor, map: &ClusterMap) -> Result<InitializerProgress> {
        let has_all_answers = self.answers.len() == map.members.len();
        // A node that restarts after clients have written data is not told again, because it may have lost that data.
        let may_initialize = has_all_answers && self.answers.values().all(|answer| !answer.has_data);
        let states = self.answers.iter().map(|(&node, answer)| (node, answer.founding));
        let founding = if may_initialize { select_founding(states)? } else { None };
        let requests = map.members.keys().filter_map(|&node| match (self.answers.get(&node), founding) {
            (Some(answer), _) if answer.is_complete || !has_all_answers => None,
            (Some(answer), Some(founding)) => Some((node, Request::Initialize { boot_id: answer.boot_id, founding })),
            _ => Some((node, Request::GetInitialization)),
        });
        let mut errors = Vec::new();
        for (node, response) in monitor.call_nodes(map, requests.collect::<Vec<_>>(), QUERY_TIMEOUT) {
            match response {
                Ok(Response::Cluster(ClusterResponse::Initialization(answer))) => {
                    self.answers.insert(node, answer);
                }
                Ok(response) => bail!("node {node} sent {response:?} instead of its initialization state"),
                Err(error) => errors.push(format!("node {node}: {error:#}")),
            }
        }
        self.has_begun |= may_initialize;
        self.check_cluster_ids()?;
        self.check_quarantines()?;
        let complete_count = self.answers.values().filter(|answer| answer.is_complete).count();
        let is_complete = complete_count == map.members.len();
        let is_empty = self.answers.values().all(|answer| !answer.has_data);
        if is_complete && is_empty && self.confirm_empty_shards(monitor, map) {
            return Ok(InitializerProgress::Waiting("some shards are unconfirmed after a restart".to_owned()));
        }
        let witness = self.answers.iter().find(|(_, answer)| answer.has_data);
        let pending_count = map.members.len() - complete_count;
        Ok(match (witness, errors.first()) {
            (Some((&node, _)), _) if !self.has_begun => InitializerProgress::Refused(node),
            _ if is_complete => InitializerProgress::Finished,
            (_, Some(error)) => InitializerProgress::Waiting(format!("{} nodes do not answer; {error}", errors.len())),
            (_, None) => InitializerProgress::Waiting(format!("{pending_count} nodes wait for answers of their peers")),
        })
    }

    /// A node that lost power before its first vote cannot be told from one that has lost its disk. Accepting the disks of
    /// a cluster without data is as safe as initializing it. Returns whether a shard is unconfirmed.
    fn confirm_empty_shards(&mut self, monitor: &Monitor, map: &ClusterMap) -> bool {
        let requests = map.members.keys().map(|&node| (node, Request::GetRecoveryState));
        let (mut is_unconfirmed, mut acceptances) = (false, Vec::new());
        for (node, response) in monitor.call_nodes(map, requests.collect::<Vec<_>>(), QUERY_TIMEOUT) {
            let Ok(Response::Cluster(ClusterResponse::RecoveryState(state))) = response else { continue };
            is_unconfirmed |= state.replicas.iter().any(|replica| replica.audit.is_some());
            let acceptance = DiskAcceptance::select_shards(&state, &Default::default());
            acceptances.extend(acceptance.map(|acceptance| (node, Request::AcceptDisks(acceptance))));
            if state.boot_id != self.answers[&node].boot_id {
                // It may have data now, so all nodes are asked again.
                self.answers.clear();
                return true;
            }
        }
        self.has_begun |= !acceptances.is_empty();
        monitor.call_nodes(map, acceptances, QUERY_TIMEOUT);
        is_unconfirmed
    }

    /// A node that has moved its data aside looks empty. If any node has data, the refusal for that applies.
    fn check_quarantines(&self) -> Result<()> {
        if let Some((node, _)) = self.answers.iter().find(|(_, answer)| answer.has_quarantined_data)
            && self.answers.values().all(|answer| !answer.has_data)
        {
            bail!(
                "node {node} has data of an earlier start in the subdirectory damaged-N of its data directory, so the \
                 cluster is not new; put the data directories back, or accept the loss with `meshvm cluster recover`; \
                 to found an empty cluster, first move every damaged-N out of the data directories"
            );
        }
        Ok(())
    }

    fn check_cluster_ids(&self) -> Result<()> {
        let Some((first_node, first)) = self.answers.first_key_value() else { return Ok(()) };
        for (node, answer) in &self.answers {
            ensure!(
                answer.cluster_id == first.cluster_id,
                "nodes {first_node} and {node} belong to different clusters; all nodes need the same members in the \
                 same order, the same --shards and the same --cluster-name"
            );
        }
        Ok(())
    }
}

//! The client's side of `meshvm cluster recover`. The command line and the simulator both run this code.
//!
//! A lost entry may have started a program, consumed a transfer or sent one, and nothing records which. So the
//! procedure abandons every unfinished program of the cluster. The metadata shard enters the new incarnation last,
//! so no job of that incarnation exists before every data shard is ready for it. After an interruption the procedure
//! starts again, with a later incarnation.

use std::cmp::max_by_key;
use std::collections::BTreeMap;

use crate::{
    AcceptanceOptions, AuditState, CLUSTER_VERSION_5, ClusterMap, ClusterRequest, ClusterResponse, DiskAcceptance,
    Epoch, FoundingConflict, FoundingId, FoundingState, Incarnation, JobNumber, NodeId, NodeRecoveryState,
    RecoveryHistory, RecoveryProgress, RecoveryStep, ReplicaRecoveryState, Request, RequestError, Response, ShardId,
    ShardOverride, ShardRequest, select_founding,
};

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("no shard has lost committed writes, so nothing was changed; `meshvm cluster status` shows the health")]
    NothingToRecover,
    #[error(
        "shard {shard} has no leader, and {reason}, so nothing was changed; start all its nodes, those that lost \
         their disks on empty directories, and try again"
    )]
    ShardNotReady { shard: ShardId, reason: String },
    #[error(
        "the metadata shard may have lost the ids of jobs, and a `run` with such an id would run its programs again; \
         stop all clients that could repeat one, then add --forget-jobs"
    )]
    ForgottenJobs,
    #[error(
        "node {node} has joined the cluster, but the nodes at --address have lost the map that lists it, so nothing \
         was changed; pass the address of that node instead. If it has lost its disk too or has never started, stop \
         it, restart the nodes {:?}, which remember it, and try again",
        Vec::from_iter(observers.iter().map(|observer| observer.0))
    )]
    UnknownNode { node: NodeId, observers: Vec<NodeId> },
    #[error(
        "shard 0 would restart from node {node}, whose release keeps a retention and operations that the lost entries may \
         have ended, so nothing was changed; restart that node with the release of this client, and try again"
    )]
    OutdatedSurvivor { node: NodeId },
    #[error("nothing was changed, because {0}")]
    MixedFoundings(#[from] FoundingConflict),
    #[error("the recovery is unfinished, so run it again: {0}")]
    Interrupted(String),
}

pub trait RecoveryTransport {
    /// Sends each request to its member of `map`. An error says why the node did not answer.
    fn call_nodes(
        &self,
        map: &ClusterMap,
        requests: Vec<(NodeId, Request)>,
    ) -> impl Future<Output = BTreeMap<NodeId, Result<Response, String>>>;

    /// Repeats `request` until the leaders of `shards` have answered, or fails after a timeout.
    fn call_shards(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> impl Future<Output = Result<Vec<(ShardId, Response)>, String>>;

    /// Waits before a request is repeated, or fails after a timeout.
    fn wait_before_retry(&self) -> impl Future<Output = Result<(), String>>;
}

/// The replica from which a shard restarts.
#[derive(Clone, Debug)]
pub struct Survivor {
    pub node: NodeId,
    pub state: ReplicaRecoveryState,
    request: ShardOverride,
}

#[derive(Clone, Debug)]
pub struct RecoveryPlan {
    /// One for each shard that has lost entries. Empty if only an interrupted recovery remains to be finished.
    pub survivors: Vec<Survivor>,
    /// The leaders of the other shards whose disks are not confirmed.
    pub unconfirmed_leaders: Vec<ReplicaRecoveryState>,
    /// One for each of those shards.
    unconfirmed_survivors: Vec<Survivor>,
    /// For the nodes with a pin whose holder now runs on another machine.
    pin_releases: Vec<(NodeId, DiskAcceptance)>,
    /// An earlier recovery is unfinished.
    is_repeated: bool,
    incarnation: Incarnation,
    map: ClusterMap,
}

impl RecoveryPlan {
    /// Asks all members of `map`, or of the latest map that one of them has, and changes nothing.
    pub async fn create(transport: &impl RecoveryTransport, map: ClusterMap) -> Result<Self, RecoveryError> {
        let (map, states) = fetch_states(transport, map).await;
        find_founding(&states)?;
        // Such a node may hold the only copies of the map and of some shards.
        let observations = || states.iter().filter(|(_, state)| state.last_observed_node > map.last_node);
        if let Some((_, state)) = observations().next() {
            let observers = observations().map(|(&observer, _)| observer).collect();
            return Err(RecoveryError::UnknownNode { node: state.last_observed_node, observers });
        }
        let replicas = || states.values().flat_map(|state| &state.replicas);
        let latest = replicas().map(|replica| replica.incarnation).max().unwrap_or_default();
        // The map of a join may be all that remains of a recovery.
        let history = extend_history(&states, latest.max(Incarnation::from_number(map.version)));
        let incarnation = history.get_incarnation();
        let survivors =
            map.all_shards().filter_map(|shard| find_survivor(&map, shard, &states, &history, false).transpose());
        let mut survivors = survivors.collect::<Result<Vec<_>, _>>()?;
        let is_finished = replicas().any(|replica| (replica.shard, replica.incarnation) == (ShardId::METADATA, latest));
        let is_overridden = |shard| survivors.iter().any(|survivor| survivor.state.shard == shard);
        let leaders = replicas().filter(|replica| is_unconfirmed_leader(replica) && !is_overridden(replica.shard));
        let mut unconfirmed_leaders: Vec<_> = leaders.cloned().collect();
        let needs_operator = |leader: &ReplicaRecoveryState| {
            matches!(
                leader.audit,
                Some(AuditState::AwaitingOperator | AuditState::AwaitingRecovery | AuditState::RolledBack)
            )
        };
        if survivors.is_empty() && is_finished && !unconfirmed_leaders.iter().any(needs_operator) {
            return Err(unconfirmed_leaders.first().map_or(RecoveryError::NothingToRecover, |leader| {
                RecoveryError::ShardNotReady { shard: leader.shard, reason: "it waits for other shards".to_owned() }
            }));
        }
        // Only an override skips the versions of the maps that the metadata shard may have lost.
        if unconfirmed_leaders.extract_if(.., |leader| leader.shard == ShardId::METADATA).count() > 0 {
            survivors.splice(..0, find_survivor(&map, ShardId::METADATA, &states, &history, true)?);
        }
        // Only an override makes a disk that returns with the lost entries copy the shard, instead of proving the loss again.
        let unconfirmed_survivors = unconfirmed_leaders
            .iter()
            .filter_map(|leader| find_survivor(&map, leader.shard, &states, &history, true).transpose())
            .collect::<Result<_, _>>()?;
        let pin_releases = states
            .iter()
            .filter_map(|(&node, state)| {
                let acceptance = DiskAcceptance::select_shards(state, &AcceptanceOptions::default())?;
                (!acceptance.pins.is_empty()).then(|| (node, DiskAcceptance { shards: Vec::new(), ..acceptance }))
            })
            .collect();
        Ok(Self {
            survivors,
            unconfirmed_leaders,
            unconfirmed_survivors,
            pin_releases,
            is_repeated: !is_finished,
            incarnation,
            map,
        })
    }

    /// Fails unless the release that overrides the metadata shard ends its operations and turns its retention off. The override
    /// names its process, so no other release can take over after this check.
    pub async fn check_catalog_release(&self, transport: &impl RecoveryTransport) -> Result<(), RecoveryError> {
        let shard = ShardId::METADATA;
        let Some(&Survivor { node, .. }) = self.survivors.iter().find(|survivor| survivor.state.shard == shard) else {
            return Ok(());
        };
        let response = transport.call_nodes(&self.map, vec![(node, Request::GetNodeStatus)]).await.remove(&node);
        let Some(Ok(Response::Cluster(ClusterResponse::NodeStatus(status)))) = response else {
            return Err(RecoveryError::ShardNotReady {
                shard,
                reason: format!("node {node} does not report its release"),
            });
        };
        if status.gauges.get("installed_version").is_none_or(|&version| version < CLUSTER_VERSION_5.into()) {
            return Err(RecoveryError::OutdatedSurvivor { node });
        }
        Ok(())
    }

    /// Returns whether the metadata shard may have forgotten jobs, which only `may_forget_jobs` permits.
    pub async fn execute(
        &self,
        transport: &impl RecoveryTransport,
        may_forget_jobs: bool,
    ) -> Result<bool, RecoveryError> {
        let is_metadata = |survivor: &&Survivor| survivor.state.shard == ShardId::METADATA;
        let data_shards: Vec<_> = self.map.data_shards().collect();
        for (node, acceptance) in &self.pin_releases {
            self.call_until_done(transport, *node, Request::AcceptDisks(acceptance.clone())).await?;
        }
        self.override_shards(transport, self.iter_all_survivors().filter(|survivor| !is_metadata(survivor))).await?;
        let last_job = self.commit_step(transport, data_shards.clone(), RecoveryStep::AbandonPrograms).await?;
        self.commit_step(transport, data_shards, RecoveryStep::DropLocks).await?;

        // No data shard runs anything now, so `last_job` is final.
        let catalog = self.survivors.iter().find(is_metadata);
        let has_forgotten_jobs = self.may_have_forgotten_jobs(last_job);
        if has_forgotten_jobs && !may_forget_jobs {
            return Err(RecoveryError::ForgottenJobs);
        }
        self.override_shards(transport, catalog).await?;
        self.commit_step(transport, vec![ShardId::METADATA], RecoveryStep::DropLocks).await?;
        Ok(has_forgotten_jobs)
    }

    /// If the metadata shard restarts, returns the first epoch since its previous restart. It may then lose the ids of
    /// operations, of which no other shard has a record, and it ends those that it has as unfinished.
    pub fn find_restarted_catalog_epoch(&self) -> Option<Epoch> {
        let catalog = self.survivors.iter().find(|survivor| survivor.state.shard == ShardId::METADATA)?;
        Some(Epoch(Incarnation::from_number(catalog.state.last_entry.0.0).get_first_number()))
    }

    /// Returns the shards that this recovery, or an interrupted one before it, may have restarted from a survivor.
    pub fn list_restarted_shards(&self) -> Vec<ShardId> {
        let is_restarted = |shard| self.iter_all_survivors().any(|survivor| survivor.state.shard == shard);
        self.map.all_shards().filter(|&shard| self.is_repeated || is_restarted(shard)).collect()
    }

    fn iter_all_survivors(&self) -> impl Iterator<Item = &Survivor> {
        self.survivors.iter().chain(&self.unconfirmed_survivors)
    }

    /// `last_job` is the last one that a data shard knows. It proves nothing if every data shard may have lost entries,
    /// which an interrupted recovery hides.
    fn may_have_forgotten_jobs(&self, last_job: JobNumber) -> bool {
        let states = self.survivors.iter().map(|survivor| &survivor.state).chain(&self.unconfirmed_leaders);
        let states: BTreeMap<_, _> = states.map(|state| (state.shard, state)).collect();
        // An unconfirmed shard may have been rolled back together with the metadata shard.
        let has_intact_shard = self.map.data_shards().any(|shard| !states.contains_key(&shard))
            && !self.is_repeated
            && states.values().all(|state| state.audit != Some(AuditState::AwaitingOperator));
        states
            .get(&ShardId::METADATA)
            .is_some_and(|state| state.last_entry.1 == 0 || state.last_job < last_job || !has_intact_shard)
    }

    async fn override_shards(
        &self,
        transport: &impl RecoveryTransport,
        survivors: impl IntoIterator<Item = &Survivor>,
    ) -> Result<(), RecoveryError> {
        for Survivor { node, request, .. } in survivors {
            self.call_until_done(transport, *node, Request::OverrideShard(request.clone())).await?;
        }
        Ok(())
    }

    async fn call_until_done(
        &self,
        transport: &impl RecoveryTransport,
        node: NodeId,
        request: Request,
    ) -> Result<(), RecoveryError> {
        loop {
            let requests = vec![(node, request.clone())];
            let cause = match transport.call_nodes(&self.map, requests).await.into_values().next() {
                Some(Ok(Response::Done)) => return Ok(()),
                Some(Ok(Response::Error(error @ RequestError::Invalid(_)))) => {
                    return Err(RecoveryError::Interrupted(error.to_string()));
                }
                response => format!("node {node}: {response:?}"),
            };
            wait_before_retry(transport, &cause).await?;
        }
    }

    /// Waits until `shards` have committed `step` and delivered their decisions. Returns the last job that they know.
    async fn commit_step(
        &self,
        transport: &impl RecoveryTransport,
        mut shards: Vec<ShardId>,
        step: RecoveryStep,
    ) -> Result<JobNumber, RecoveryError> {
        let mut last_job = JobNumber::default();
        loop {
            let request = ShardRequest::Cluster(ClusterRequest::Recover { incarnation: self.incarnation, step });
            let responses = transport.call_shards(std::mem::take(&mut shards), request).await;
            for (shard, response) in responses.map_err(RecoveryError::Interrupted)? {
                let Response::Cluster(ClusterResponse::RecoveryProgress(progress)) = response else {
                    return Err(RecoveryError::Interrupted(format!("shard {shard} sent {response:?}")));
                };
                last_job = last_job.max(progress.last_job);
                shards.extend((!self.is_step_complete(shard, progress)).then_some(shard));
            }
            let Some(shard) = shards.first() else { return Ok(last_job) };
            wait_before_retry(transport, &format!("shard {shard} has not finished {step:?}")).await?;
        }
    }

    fn is_step_complete(&self, shard: ShardId, progress: RecoveryProgress) -> bool {
        // An answer from the log that the override replaces does not count.
        let is_overridden = self.iter_all_survivors().any(|survivor| survivor.state.shard == shard);
        progress.outbox_length == 0 && (!is_overridden || progress.applied_index >= self.incarnation.get_first_number())
    }
}

async fn wait_before_retry(transport: &impl RecoveryTransport, cause: &str) -> Result<(), RecoveryError> {
    transport.wait_before_retry().await.map_err(|error| RecoveryError::Interrupted(format!("{error}: {cause}")))
}

pub(crate) async fn fetch_states(
    transport: &impl RecoveryTransport,
    mut map: ClusterMap,
) -> (ClusterMap, BTreeMap<NodeId, NodeRecoveryState>) {
    loop {
        let requests = map.members.keys().map(|&node| (node, Request::GetRecoveryState)).collect();
        let mut states = BTreeMap::new();
        for (node, response) in transport.call_nodes(&map, requests).await {
            if let Ok(Response::Cluster(ClusterResponse::RecoveryState(state))) = response {
                states.insert(node, state);
            }
        }
        let versions = states.iter().map(|(&node, state)| (state.map_version, node));
        let Some((_, node)) = versions.filter(|(version, _)| *version > map.version).max() else {
            return (map, states);
        };
        let response = transport.call_nodes(&map, vec![(node, Request::GetClusterMap)]).await.remove(&node);
        if let Some(Ok(Response::Cluster(ClusterResponse::ClusterMap(later_map)))) = response {
            map = later_map;
        }
    }
}

/// Returns the latest map of the members of `map`, for a node that is to start at `address`. Returns `None` for a founding map that
/// only empty nodes have reported, while another member is silent and may have a later one.
pub async fn fetch_confirmed_map(
    transport: &impl RecoveryTransport,
    map: ClusterMap,
    address: &str,
) -> Option<ClusterMap> {
    let (map, states) = fetch_states(transport, map).await;
    let is_confirmed = map.version > 0
        || states.values().any(|state| matches!(state.founding, FoundingState::Bound(_)))
        || map.members.iter().all(|(node, member)| states.contains_key(node) || member.address == address);
    is_confirmed.then_some(map)
}

fn find_founding(states: &BTreeMap<NodeId, NodeRecoveryState>) -> Result<Option<FoundingId>, FoundingConflict> {
    select_founding(states.iter().map(|(&node, state)| (node, state.founding)))
}

/// Returns the latest history of `states`, with a new recovery that follows `last_incarnation`.
fn extend_history(states: &BTreeMap<NodeId, NodeRecoveryState>, last_incarnation: Incarnation) -> RecoveryHistory {
    let histories = states.values().map(|state| &state.history);
    let latest = histories.reduce(|latest, next| if next.is_later_than(latest) { next } else { latest });
    let mut history = latest.cloned().unwrap_or_default();
    history.pad_to(last_incarnation);
    history.add_recovery(states.values().map(|state| state.start_time).max().unwrap_or_default());
    history
}

fn is_unconfirmed_leader(state: &ReplicaRecoveryState) -> bool {
    state.audit.is_some_and(|audit| !matches!(audit, AuditState::AwaitingLeader | AuditState::Contradicted))
}

/// Returns `None` if `shard` has a leader, unless `is_forced`.
fn find_survivor(
    map: &ClusterMap,
    shard: ShardId,
    states: &BTreeMap<NodeId, NodeRecoveryState>,
    history: &RecoveryHistory,
    is_forced: bool,
) -> Result<Option<Survivor>, RecoveryError> {
    let find_replica = |node| Some((node, states.get(&node)?.replicas.iter().find(|state| state.shard == shard)?));
    let replica_set = map.get_replica_set(shard);
    // The map is outdated while the metadata shard is stalled.
    let configurations = replica_set.iter_nodes().filter_map(find_replica).map(|(_, state)| state.configuration);
    let configuration = configurations.fold(replica_set.configuration, |latest, next| {
        max_by_key(latest, next, |configuration| configuration.version)
    });
    let members: Vec<_> = configuration.iter_members().filter_map(find_replica).collect();
    // The later epochs of an unconfirmed shard have no writes.
    let is_unconfirmed = members.iter().any(|(_, state)| state.is_unconfirmed);
    let best = members.iter().max_by_key(|(node, state)| {
        (
            is_unconfirmed && state.holds_lost_entries,
            state.last_entry,
            is_unconfirmed_leader(state),
            configuration.voters.contains(node),
        )
    });
    // Without any two members there is no quorum, of three voters or of four.
    let can_win = |candidate: &ReplicaRecoveryState| {
        let refuses = |(node, state): &&(NodeId, &ReplicaRecoveryState)| {
            let has_longer_log = configuration.has_voter(*node) && candidate.last_entry < state.last_entry;
            state.has_seen_loss || candidate.last_entry < state.floor || has_longer_log
        };
        !candidate.has_seen_loss
            && candidate.last_entry >= candidate.floor.max(candidate.configuration.entry)
            && members.iter().filter(refuses).count() < 2
    };
    let has_leader = members.iter().any(|(_, state)| state.is_leader || is_unconfirmed_leader(state));
    // The lost entries may have changed the voters, so that no leader can commit, not even its report of the loss.
    let has_unreported_loss =
        is_unconfirmed && !has_leader && members.iter().any(|(_, state)| state.holds_lost_entries);
    // A learner cannot campaign, even if only it has the entries that the voters wait for.
    let has_candidate = members.iter().any(|&(node, state)| configuration.has_voter(node) && can_win(state));
    // The other replicas lack that verdict if they have lost entries of a reused epoch at the same indexes.
    let last_entry = members.iter().map(|(_, state)| state.last_entry).max();
    let is_contradicted = members
        .iter()
        .any(|(_, state)| state.audit == Some(AuditState::Contradicted) && Some(state.last_entry) == last_entry);
    let is_lost = is_forced || has_unreported_loss || !has_candidate || is_contradicted;
    // An empty or rejoining replica may not have learned of the loss yet, while the last leader has not resigned.
    let is_intact =
        |state: &ReplicaRecoveryState| !state.has_seen_loss && !state.is_rejoining() && state.last_entry.1 > 0;
    let has_quorum = members.iter().filter(|(_, state)| is_intact(state)).count() >= 2;
    if !is_lost && has_quorum && has_leader {
        return Ok(None);
    }
    let create_error = |reason: String| RecoveryError::ShardNotReady { shard, reason };
    // A data shard with a leader needs no third answer.
    let may_lack_voter = is_forced && shard != ShardId::METADATA;
    let mut silent_voters = configuration.iter_voters().filter(|node| !states.contains_key(node));
    if !may_lack_voter && let Some(node) = silent_voters.next() {
        return Err(create_error(format!("node {node} does not answer")));
    }
    let &(node, state) = best.filter(|_| is_lost).ok_or_else(|| create_error("its replicas report no loss".into()))?;
    // A voter has no replica if the map that added it is lost.
    let mut voters = vec![node];
    for (other, _) in configuration.iter_members().chain(replica_set.iter_nodes()).filter_map(find_replica) {
        voters.extend(Some(other).filter(|other| !voters.contains(other)));
    }
    voters.extend(silent_voters);
    let voters = *voters.first_chunk().ok_or_else(|| create_error("fewer than three replicas answer".into()))?;
    let request = ShardOverride {
        boot_id: states[&node].boot_id,
        shard,
        founding: find_founding(states)?.expect("the survivor has answered"),
        history: history.clone(),
        voters,
        map_version: map.version,
        salvageable_entry: members.iter().map(|(_, state)| state.salvageable_entry).max().unwrap_or_default(),
    };
    Ok(Some(Survivor { node, state: state.clone(), request }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Member};

    fn build_map() -> ClusterMap {
        let members = (1..=3).map(|id| Member { address: format!("node{id}"), failure_domain: id.to_string() });
        ClusterMap::new(ClusterId(1), members.collect(), Some(1)).unwrap()
    }

    fn build_unconfirmed_replica(map: &ClusterMap, shard: ShardId, audit: AuditState) -> ReplicaRecoveryState {
        ReplicaRecoveryState {
            shard,
            is_leader: false,
            audit: Some(audit),
            mark_generation: 1,
            awaited_nodes: Vec::new(),
            pin: None,
            has_uncertain_tail: false,
            configuration: map.get_replica_set(shard).configuration,
            has_seen_loss: false,
            holds_lost_entries: false,
            is_unconfirmed: true,
            last_entry: (Epoch(4), 11),
            salvageable_entry: (Epoch(4), 9),
            floor: Default::default(),
            incarnation: Incarnation(0),
            last_job: JobNumber(0),
        }
    }

    fn build_node_state(node: NodeId, replica: ReplicaRecoveryState) -> NodeRecoveryState {
        let (start_time, history) = Default::default();
        NodeRecoveryState {
            boot_id: 1,
            founding: FoundingState::Bound(FoundingId(1)),
            start_time,
            history,
            map_version: 0,
            last_observed_node: node,
            replicas: vec![replica],
        }
    }

    /// The replicas of an unconfirmed `shard` have no leader, and that of `diverged_node` holds lost entries.
    fn find_leaderless_survivor(map: &ClusterMap, shard: ShardId, diverged_node: Option<NodeId>) -> Option<Survivor> {
        let build_state = |node| {
            let mut replica = build_unconfirmed_replica(map, shard, AuditState::AwaitingLeader);
            if Some(node) == diverged_node {
                (replica.has_seen_loss, replica.holds_lost_entries, replica.last_entry.0) = (true, true, Epoch(1));
            }
            build_node_state(node, replica)
        };
        let states = map.members.keys().map(|&node| (node, build_state(node))).collect();
        find_survivor(map, shard, &states, &extend_history(&states, Incarnation(0)), false).ok().map(Option::unwrap)
    }

    #[test]
    fn unconfirmed_shard_without_a_leader_restarts_only_from_a_disk_with_lost_entries() {
        for diverged_node in [None, Some(NodeId(2))] {
            let survivor = find_leaderless_survivor(&build_map(), ShardId(1), diverged_node);
            assert_eq!(survivor.map(|survivor| survivor.node), diverged_node);
        }
    }

    #[test]
    fn longest_log_is_applied_up_to_the_salvageable_entry_of_a_shorter_one() {
        let (map, shard) = (build_map(), ShardId(1));
        let states = BTreeMap::from([(1, 11, 9), (2, 10, 10), (3, 0, 0)].map(|(id, last_index, salvageable_index)| {
            let mut replica = build_unconfirmed_replica(&map, shard, AuditState::Contradicted);
            (replica.last_entry.1, replica.salvageable_entry.1) = (last_index, salvageable_index);
            (NodeId(id), build_node_state(NodeId(id), replica))
        }));
        let history = extend_history(&states, Incarnation(0));
        let survivor = find_survivor(&map, shard, &states, &history, true).unwrap().unwrap();
        assert_eq!((survivor.node, survivor.request.salvageable_entry), (NodeId(1), (Epoch(4), 10)));
    }

    #[test]
    fn one_contradicted_replica_shows_the_loss_unless_another_has_a_later_entry() {
        let (map, shard) = (build_map(), ShardId(1));
        for (last_index, is_lost) in [(11, true), (10, false)] {
            let states = BTreeMap::from([1, 2, 3].map(|id| {
                let mut replica = build_unconfirmed_replica(&map, shard, AuditState::AwaitingLeader);
                if id == 1 {
                    (replica.audit, replica.has_seen_loss) = (Some(AuditState::Contradicted), true);
                    replica.last_entry.1 = last_index;
                }
                (NodeId(id), build_node_state(NodeId(id), replica))
            }));
            let survivor = find_survivor(&map, shard, &states, &extend_history(&states, Incarnation(0)), false);
            assert_eq!(matches!(survivor, Ok(Some(_))), is_lost, "{survivor:?}");
        }
    }

    #[test]
    fn leader_whose_followers_are_empty_does_not_show_that_its_shard_is_intact() {
        let (map, shard) = (build_map(), ShardId(1));
        let states = BTreeMap::from([1, 2, 3].map(|id| {
            let mut replica = build_unconfirmed_replica(&map, shard, AuditState::AwaitingLeader);
            (replica.audit, replica.is_unconfirmed, replica.is_leader) = (None, false, id == 1);
            if id > 1 {
                replica.last_entry = Default::default();
            }
            (NodeId(id), build_node_state(NodeId(id), replica))
        }));
        let survivor = find_survivor(&map, shard, &states, &extend_history(&states, Incarnation(0)), false);
        assert!(matches!(survivor, Err(RecoveryError::ShardNotReady { .. })), "{survivor:?}");
    }

    #[test]
    fn follower_beside_an_empty_disk_shows_that_its_shard_is_intact_only_after_its_rejoin() {
        let (map, shard) = (build_map(), ShardId(1));
        for is_rejoining in [true, false] {
            let states = BTreeMap::from([1, 2, 3].map(|id| {
                let mut replica = build_unconfirmed_replica(&map, shard, AuditState::AwaitingLeader);
                (replica.audit, replica.is_unconfirmed, replica.is_leader) = (None, false, id == 1);
                if id == 3 || (id == 2 && is_rejoining) {
                    replica.mark_generation = ReplicaRecoveryState::REJOINING_GENERATION;
                }
                replica.last_entry.1 = [11, 5, 0][id as usize - 1];
                (NodeId(id), build_node_state(NodeId(id), replica))
            }));
            match find_survivor(&map, shard, &states, &extend_history(&states, Incarnation(0)), false) {
                Err(RecoveryError::ShardNotReady { .. }) if is_rejoining => {}
                Ok(None) if !is_rejoining => {}
                survivor => panic!("{survivor:?} while is_rejoining is {is_rejoining}"),
            }
        }
    }

    #[test]
    fn unconfirmed_data_shard_restarts_from_its_leader_while_a_voter_is_down() {
        let (map, shard) = (build_map(), ShardId(1));
        let states =
            BTreeMap::from([(1, AuditState::AwaitingOperator), (3, AuditState::AwaitingLeader)].map(|(id, audit)| {
                (NodeId(id), build_node_state(NodeId(id), build_unconfirmed_replica(&map, shard, audit)))
            }));
        let survivor = find_survivor(&map, shard, &states, &extend_history(&states, Incarnation(0)), true);
        assert_eq!(survivor.unwrap().unwrap().request.voters, [1, 3, 2].map(NodeId));
    }

    #[test]
    fn unconfirmed_data_shard_does_not_prove_that_no_job_is_lost() {
        let map = build_map();
        let survivors = vec![find_leaderless_survivor(&map, ShardId::METADATA, Some(NodeId(2))).unwrap()];
        let incarnation = Incarnation(1);
        let mut plan = RecoveryPlan {
            pin_releases: Vec::new(),
            survivors,
            unconfirmed_leaders: vec![],
            unconfirmed_survivors: vec![],
            is_repeated: false,
            incarnation,
            map,
        };
        assert!(!plan.may_have_forgotten_jobs(JobNumber(0)));

        let audit = AuditState::AwaitingShards { first_shard: ShardId::METADATA, shard_count: 1 };
        plan.unconfirmed_leaders.push(build_unconfirmed_replica(&plan.map, ShardId(1), audit));
        assert!(plan.may_have_forgotten_jobs(JobNumber(0)));
    }
}

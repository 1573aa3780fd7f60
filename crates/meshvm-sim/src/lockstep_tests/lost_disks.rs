//! The operator's whole recovery procedure, after the loss of two or three disks.

use std::cell::RefCell;

use futures::FutureExt;
use meshvm_protocol::{
    AcceptanceOptions, CatalogRequest, CatalogResponse, JobNumber, JobRequest, RecordQuery, RecordRequest,
    RecordResponse, RecoveryPlan, RecoveryTransport, Status, accept_disks,
};

use super::programs::{DATA_SHARD, HOME};
use super::*;

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(60);

struct LockstepTransport<'a> {
    cluster: RefCell<&'a mut Cluster>,
    deadline: Duration,
}

impl LockstepTransport<'_> {
    fn advance_cluster(&self) {
        let mut cluster = self.cluster.borrow_mut();
        assert!(cluster.now < self.deadline, "the recovery has exceeded {RECOVERY_TIMEOUT:?}");
        cluster.run_for(Duration::from_millis(50), |_, _, _| true);
        cluster.write_checkpoints(&ALL_NODES);
    }

    fn call_node(&self, node: NodeId, request: Request) -> Response {
        let id = RequestId(self.cluster.borrow().now.as_micros() as u64);
        self.cluster.borrow_mut().pass_input(node, Input::Request { id, request });
        loop {
            self.advance_cluster();
            if let Some(response) = self.cluster.borrow_mut().responses.remove(&id) {
                return response;
            }
        }
    }

    fn call_leader(&self, shard: ShardId, request: &ShardRequest) -> Response {
        loop {
            let leader = self.cluster.borrow().find_leader(shard);
            match leader.map(|leader| self.call_node(leader, Request::Shard(shard, request.clone()))) {
                None | Some(Response::Error(_)) => self.advance_cluster(),
                Some(response) => return response,
            }
        }
    }
}

impl RecoveryTransport for LockstepTransport<'_> {
    async fn call_nodes(
        &self,
        _: &ClusterMap,
        requests: Vec<(NodeId, Request)>,
    ) -> BTreeMap<NodeId, Result<Response, String>> {
        let call = |(node, request)| {
            let is_running = self.cluster.borrow_mut().get_member(node).node.is_some();
            (node, is_running.then(|| self.call_node(node, request)).ok_or_else(|| "the node is down".to_owned()))
        };
        requests.into_iter().map(call).collect()
    }

    async fn call_shards(
        &self,
        shards: Vec<ShardId>,
        request: ShardRequest,
    ) -> Result<Vec<(ShardId, Response)>, String> {
        Ok(shards.into_iter().map(|shard| (shard, self.call_leader(shard, &request))).collect())
    }

    async fn wait_before_retry(&self) -> Result<(), String> {
        // The requests that follow take time too.
        if self.cluster.borrow().now + Duration::from_secs(5) >= self.deadline {
            return Err("the command has timed out".to_owned());
        }
        self.advance_cluster();
        Ok(())
    }
}

/// Restarts all nodes from `images`, and does what `meshvm cluster recover --forget-jobs` does.
pub(super) fn recover_cluster(cluster: &mut Cluster, images: &[DiskImage; 3]) {
    cluster.members = Default::default();
    ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, images));
    recover_running_nodes(cluster);
}

pub(super) fn recover_running_nodes(cluster: &mut Cluster) {
    cluster.run_for(Duration::from_secs(5), |_, _, _| true);
    let (map, deadline) = (cluster.build_map(), cluster.now + RECOVERY_TIMEOUT);
    let transport = LockstepTransport { cluster: RefCell::new(cluster), deadline };
    let plan = RecoveryPlan::create(&transport, map).now_or_never().unwrap().unwrap();
    plan.execute(&transport, true).now_or_never().unwrap().unwrap();
    (0..60).for_each(|_| transport.advance_cluster());
}

fn build_job_creation(cluster: &Cluster, name: &str) -> ShardRequest {
    let launch = cluster.build_launch(DATA_SHARD, "def main(value): pass", &1.into());
    let ShardRequest::Jobs(JobRequest::Launch { definition: Some(definition), .. }) = launch else { unreachable!() };
    ShardRequest::Catalog(CatalogRequest::CreateJob { name: name.to_owned(), definition, created_at_ms: 0 })
}

pub(super) fn create_job(cluster: &mut Cluster, name: &str) -> JobNumber {
    let request = build_job_creation(cluster, name);
    let response = cluster.call_shard(ShardId::METADATA, request);
    let Response::Catalog(CatalogResponse::Job(job)) = response else { panic!("CreateJob returned {response:?}") };
    job.number
}

#[test]
fn job_number_is_not_reused_after_the_loss_of_all_disks() {
    let mut cluster = Cluster::elect_first_leader();
    let [first_number, second_number] = ["first", "second"].map(|name| {
        recover_cluster(&mut cluster, &Default::default());
        create_job(&mut cluster, name)
    });
    assert_ne!(first_number, second_number, "two jobs have the same number");
}

#[test]
fn recovery_follows_one_of_which_only_the_map_of_a_join_remains() {
    let mut cluster = Cluster::elect_first_leader();
    recover_cluster(&mut cluster, &Default::default());
    let mut map = cluster.get_map().clone();
    map.version += 1;
    cluster.members = Default::default();
    [FIRST_LEADER, CANDIDATE].into_iter().for_each(|id| cluster.start_node(id));
    cluster.start_with_map(VOTER, map.clone());
    recover_running_nodes(&mut cluster);
    assert!(cluster.get_map().version > map.version);
    create_job(&mut cluster, "later");
}

/// The leader of `DATA_SHARD` loses power just after it has sent a result to `HOME`. Only its disk survives.
#[test]
fn recovery_keeps_a_write_whose_result_left_from_another_node() {
    for is_commit_synced in [true, false] {
        let mut cluster = Cluster::initialize(2, Config::default());
        let leader = cluster.find_leader(DATA_SHARD).unwrap();
        assert_ne!(cluster.find_leader(HOME), Some(leader));
        cluster.launch_job(1, 1, "", "hop(data)\nput('key', 1)\nreturn 1");
        let is_offer = |message: &PeerMessage| format!("{message:?}").contains(&format!("Custody({HOME:?}, Offer"));
        let unsynced_images = (0..STEP_COUNT_MAX).find_map(|_| {
            let images = cluster.copy_disks();
            cluster.step_nodes(|sender, _, message| sender != leader || !is_offer(message));
            (!cluster.undelivered.is_empty()).then_some(images)
        });
        let mut images = if is_commit_synced { cluster.copy_disks() } else { unsynced_images.unwrap() };
        cluster.get_member(leader).node = None;
        for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
            cluster.pass_input(recipient, Input::Message { sender, message });
        }
        assert_eq!(cluster.read_outcome(1).status, Status::Completed);

        for (_, image) in ALL_NODES.into_iter().zip(&mut images).filter(|&(id, _)| id != leader) {
            *image = DiskImage::default();
        }
        recover_cluster(&mut cluster, &images);
        let query = RecordQuery::for_partition(&cluster.find_partition(DATA_SHARD), "", None, None);
        let response = cluster.call_shard(DATA_SHARD, ShardRequest::Records(RecordRequest::ReadRecords(query)));
        let Response::Records(RecordResponse::Records { records, .. }) = response else {
            panic!("ReadRecords returned {response:?}")
        };
        assert_eq!(records.len(), 1, "the confirmed write is lost with is_commit_synced={is_commit_synced}");
    }
}

#[test]
fn recovery_names_the_nodes_that_remember_a_lost_member() {
    let mut cluster = Cluster::elect_first_leader();
    let delayed_message = cluster.last_batches[&(FIRST_LEADER, CANDIDATE)].clone();
    for id in ALL_NODES {
        cluster.get_member(id).disk = Disk::default();
        cluster.start_node(id);
    }
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    cluster.pass_input(CANDIDATE, Input::Message { sender: JOINER, message: delayed_message });
    cluster.run_for(Duration::from_secs(3), |_, _, _| true);
    let (map, deadline) = (cluster.build_map(), cluster.now + RECOVERY_TIMEOUT);
    let transport = LockstepTransport { cluster: RefCell::new(&mut cluster), deadline };
    let error = RecoveryPlan::create(&transport, map).now_or_never().unwrap().unwrap_err().to_string();
    assert!(error.contains("node 4 has joined") && error.contains("restart the nodes [2]"), "{error}");

    cluster.start_node(CANDIDATE);
    recover_running_nodes(&mut cluster);
    create_job(&mut cluster, "later");
}

/// The leader counts the acknowledgement, so this disk must be one of the two that can salvage the entry.
#[test]
fn follower_can_salvage_an_entry_whose_epoch_or_leader_it_drops_within_the_same_step() {
    for has_later_epoch in [false, true] {
        let mut cluster = Cluster::elect_first_leader();
        let epoch = cluster.get_replica(VOTER).epoch;
        let request = Request::Shard(ShardId::METADATA, build_job_creation(&cluster, "job"));
        cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(2), request });
        cluster.run_isolated(STEP_DURATION * 2);
        let is_append =
            |(_, recipient, message): &(_, _, _)| *recipient == VOTER && has_raft_message(message, "Append");
        let (sender, _, append) = cluster.undelivered.drain(..).find(is_append).unwrap();
        let entry = cluster.get_recovery_state(FIRST_LEADER).last_entry;
        let mut inputs = vec![Input::Message { sender, message: append }];
        if has_later_epoch {
            cluster.get_member(FIRST_LEADER).node = None;
            let is_vote = |message: &PeerMessage| has_raft_message(message, "Vote");
            let has_vote = |cluster: &Cluster| cluster.undelivered.iter().any(|(_, _, message)| is_vote(message));
            let is_voters_campaign =
                |sender, message: &PeerMessage| sender == VOTER && has_raft_message(message, "PreVote");
            cluster.run_until(has_vote, |sender, _, message| !is_vote(message) && !is_voters_campaign(sender, message));
            let is_for_voter = |(_, recipient, message): &(_, _, _)| *recipient == VOTER && is_vote(message);
            let (sender, _, message) = cluster.undelivered.drain(..).find(is_for_voter).unwrap();
            inputs.push(Input::Message { sender, message });
        } else {
            inputs.push(Input::PeerUnreachable(FIRST_LEADER));
        }
        inputs.into_iter().for_each(|input| cluster.pass_input(VOTER, input));
        cluster.run_isolated(STEP_DURATION * 2);
        assert_eq!(cluster.get_replica(VOTER).epoch > epoch, has_later_epoch);
        let state = cluster.get_recovery_state(VOTER);
        assert_eq!((state.last_entry, state.salvageable_entry), (entry, entry), "has_later_epoch={has_later_epoch}");
    }
}

/// Node 2 restarts, and hears of an entry that only the leader has. The leader then loses its disk, or is gone.
/// Expected to fail (B1420).
#[test]
#[should_panic(expected = "accept-disks does not end the stall")]
fn operator_gives_up_an_uncommitted_entry_that_was_lost_with_its_only_disk() {
    for is_leader_gone in [false, true] {
        let mut cluster = Cluster::initialize(1, Config::default());
        let confirmed_job = create_job(&mut cluster, "confirmed");
        cluster.run_connected();
        [CANDIDATE, VOTER].into_iter().for_each(|id| cluster.get_member(id).node = None);
        let request = Request::Shard(ShardId::METADATA, build_job_creation(&cluster, "uncommitted"));
        cluster.pass_input(FIRST_LEADER, Input::Request { id: RequestId(1), request });
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
        cluster.cut_power(&[CANDIDATE]);
        cluster.run_for(Duration::from_secs(1), |_, _, _| true);
        cluster.get_member(FIRST_LEADER).node = None;
        if !is_leader_gone {
            cluster.restart_from_copy(FIRST_LEADER, &Default::default());
        }
        cluster.cut_power(&[VOTER]);
        cluster.run_connected();
        assert_eq!(cluster.find_leader(ShardId::METADATA), None);

        let absent_nodes = is_leader_gone.then_some(FIRST_LEADER).into_iter().collect();
        let options = AcceptanceOptions { is_forced: !is_leader_gone, absent_nodes, ..Default::default() };
        let (map, deadline) = (cluster.build_map(), cluster.now + RECOVERY_TIMEOUT);
        let transport = LockstepTransport { cluster: RefCell::new(&mut cluster), deadline };
        accept_disks(&transport, &map, &options).now_or_never().unwrap().expect("accept-disks does not end the stall");
        assert_eq!(create_job(&mut cluster, "confirmed"), confirmed_job);
        assert_eq!(cluster.sum_counter("regressions_detected"), 0);
    }
}

#[test]
fn recovery_refuses_a_survivor_of_the_metadata_shard_with_the_previous_release() {
    let mut cluster = Cluster { data_shard_count: 1, ..Cluster::default() };
    let mut map = cluster.build_map();
    map.activated_version = 0;
    for (installed_version, is_refused) in [(4, true), (5, false)] {
        cluster.config.installed_version = installed_version;
        ALL_NODES.into_iter().for_each(|id| cluster.start_with_map(id, map.clone()));
        cluster.run_for(Duration::from_secs(5), |_, _, _| true);
        let deadline = cluster.now + RECOVERY_TIMEOUT;
        let transport = LockstepTransport { cluster: RefCell::new(&mut cluster), deadline };
        let plan = RecoveryPlan::create(&transport, map.clone()).now_or_never().unwrap().unwrap();
        let outcome = plan.check_catalog_release(&transport).now_or_never().unwrap();
        assert_eq!(outcome.is_err(), is_refused, "installed_version {installed_version}");
        assert!(outcome.err().is_none_or(|error| error.to_string().contains("restart that node with the release")));
    }
}

/// Node 2 is the only voter that still knows of the write, by the floor that its empty disk has got from the leader.
#[test]
fn operator_gives_up_no_entry_that_a_lost_disk_has_helped_to_commit() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let lacks_voter = |sender, recipient, _: &PeerMessage| sender != VOTER && recipient != VOTER;
    let response =
        cluster.call_shard_with_filter(ShardId::METADATA, build_job_creation(&cluster, "confirmed"), lacks_voter);
    assert!(matches!(response, Response::Catalog(_)), "{response:?}");
    cluster.restart_from_copy(CANDIDATE, &Default::default());
    cluster.run_for(Duration::from_secs(1), |sender, _, message| {
        let text = format!("{message:?}");
        sender != FIRST_LEADER
            || (text.contains("Rejoin") && !text.contains("Append") && !text.contains("SnapshotOffer"))
    });
    cluster.get_member(FIRST_LEADER).node = None;
    cluster.run_connected();
    let ReplicaRecoveryState { floor, last_entry, .. } = cluster.get_recovery_state(CANDIDATE);
    assert!(floor > last_entry.max(cluster.get_recovery_state(VOTER).last_entry), "floor is {floor:?}");

    let options = AcceptanceOptions { absent_nodes: [FIRST_LEADER].into(), ..Default::default() };
    let (map, deadline) = (cluster.build_map(), cluster.now + RECOVERY_TIMEOUT);
    let transport = LockstepTransport { cluster: RefCell::new(&mut cluster), deadline };
    accept_disks(&transport, &map, &options).now_or_never().unwrap().unwrap_err();
    assert_eq!(cluster.find_leader(ShardId::METADATA), None);
}

//! When a reshard starts, what its new shards may do before the switch, and what it leaves of the old ones.

use meshvm_protocol::{
    ControlRequest, HistoryRequest, HistoryResponse, JobNumber, JobRequest, JobResponse, Launch, LayoutId, Operation,
    OperationDefinition, OperationKind, OperationOutcome, OperationState, RecordQuery, RecordRequest, RequestError,
    ReshardPhase, WriterEpoch,
};
use serde_json::json;

use super::catch_up::{SHARD, draw_text};
use super::operations::get_operation;
use super::programs::DATA_SHARD;
use super::requests::JOB;
use super::watermarks::{FOUR_NODES, start_four_nodes};
use super::*;
use crate::workload::encode_document;

const OPERATION_ID: &str = "reshard";
const AUTOMATIC_DELAY: Duration = Duration::from_secs(3);
const SECOND_JOINER: NodeId = NodeId(5);

impl Cluster {
    fn start_reshard(&mut self, shard_count: u32) {
        let definition = OperationDefinition { kind: OperationKind::Reshard, url: None, plan: shard_count.to_string() };
        let request = ControlRequest::Start { id: OPERATION_ID.to_owned(), nonce: 2, definition };
        get_operation(self.send_control_request(request));
    }

    /// An export that never ends postpones the switch. Returns the new shards.
    fn start_endless_copy(&mut self, shard_count: u32) -> Vec<ShardId> {
        self.start_operation("export");
        self.start_reshard(shard_count);
        self.run_until(|cluster| cluster.get_map().get_reshard_phase() == Some(ReshardPhase::Copying), |_, _, _| true);
        self.get_map().resharding.plan.unwrap().target.iter_shards().collect()
    }

    fn cancel_reshard(&mut self) {
        let request = ControlRequest::Cancel(OPERATION_ID.to_owned(), OperationKind::Reshard);
        get_operation(self.send_control_request(request));
    }

    fn read_reshard(&mut self) -> Operation {
        get_operation(self.send_control_request(ControlRequest::Get(OPERATION_ID.to_owned())))
    }

    #[track_caller]
    fn wait_for_shard_count(&mut self, shard_count: u32) {
        self.run_until(|cluster| cluster.get_map().data_shard_count() == shard_count, |_, _, _| true);
    }

    /// Returns the new map.
    fn complete_reshard(&mut self, shard_count: u32) -> ClusterMap {
        self.start_reshard(shard_count);
        self.wait_for_shard_count(shard_count);
        self.run_connected();
        self.get_map().clone()
    }

    /// The node starts with `config`.
    fn add_node(&mut self, id: NodeId, config: Config) {
        self.run_until(|cluster| cluster.get_map().count_moves() == 0, |_, _, _| true);
        while !self.get_map().members.contains_key(&id) {
            self.request_change(MembershipChange::Join(build_member(id.0)));
            self.run_for(10 * STEP_DURATION, |_, _, _| true);
        }
        let other_config = std::mem::replace(&mut self.config, config);
        self.start_with_map(id, self.get_map().clone());
        self.config = other_config;
    }

    #[track_caller]
    fn assert_no_reshard_starts(&mut self) {
        let shard_id_end = self.get_map().get_shard_id_end();
        self.run_for(3 * AUTOMATIC_DELAY, |_, _, _| true);
        assert_eq!(self.get_map().get_shard_id_end(), shard_id_end, "the map has new shards");
    }

    /// The values do not compress.
    fn import_large_records(&mut self, record_count: usize) {
        self.import_texts((0..record_count).map(|index| vec![(index, draw_text(index, 10_000))]));
    }
}

fn build_automatic_config() -> Config {
    Config { automatic_reshard_delay: Some(AUTOMATIC_DELAY), ..Config::default() }
}

#[test]
fn joins_within_the_delay_cause_one_reshard() {
    let mut cluster = Cluster::initialize(3, build_automatic_config());
    for id in [JOINER, SECOND_JOINER] {
        cluster.add_node(id, build_automatic_config());
        cluster.run_for(AUTOMATIC_DELAY * 2 / 3, |_, _, _| true);
    }
    cluster.wait_for_shard_count(20);
    assert_eq!(cluster.get_map().get_layout_index(), 1);
}

/// So does a cluster that has grown under a release without reshards.
#[test]
fn one_join_does_not_reshard_a_cluster_that_had_too_few_shards_before() {
    let (other_founders, config) = (vec![build_member(JOINER.0)], build_automatic_config());
    let mut cluster = Cluster { data_shard_count: 2, other_founders, config, ..Cluster::default() };
    cluster.initialize_nodes(FOUR_NODES);
    cluster.add_node(SECOND_JOINER, build_automatic_config());
    cluster.assert_no_reshard_starts();
    assert!(!cluster.get_map().resharding.is_due);
}

#[test]
fn automatic_reshard_waits_for_a_silent_node() {
    let mut cluster = Cluster::initialize(3, build_automatic_config());
    cluster.add_node(JOINER, build_automatic_config());
    cluster.run_until(|cluster| cluster.get_map().count_moves() == 0, |_, _, _| true);
    let process = cluster.get_member(VOTER).node.take();
    cluster.assert_no_reshard_starts();
    cluster.get_member(VOTER).node = process;
    cluster.wait_for_shard_count(16);
}

#[test]
fn automatic_reshard_waits_while_the_nodes_run_two_releases() {
    let mut cluster = Cluster::initialize(3, build_automatic_config());
    let installed_version = cluster.config.installed_version + 1;
    cluster.add_node(JOINER, Config { installed_version, ..build_automatic_config() });
    cluster.assert_no_reshard_starts();
    cluster.start_with_map(JOINER, cluster.get_map().clone());
    cluster.wait_for_shard_count(16);
}

#[test]
fn any_node_turns_automatic_reshards_off_whichever_leads() {
    for (founder_config, joiner_config) in
        [(build_automatic_config(), Config::default()), (Config::default(), build_automatic_config())]
    {
        let mut cluster = Cluster::initialize(3, founder_config);
        cluster.add_node(JOINER, joiner_config);
        cluster.assert_no_reshard_starts();
        assert!(!cluster.get_map().resharding.is_due);
    }
}

#[test]
fn reshard_without_disk_space_fails_before_it_creates_a_shard() {
    const RECORD_COUNT: usize = 50;
    for (copy_count, has_room) in [(1, false), (30, true)] {
        let mut cluster = Cluster::initialize_with_large_disks(1);
        cluster.import_large_records(RECORD_COUNT);
        cluster.force_checkpoints();
        let copy_bytes = cluster.get_committed_bytes(VOTER);
        cluster.set_free_bytes(VOTER, DISK_RESERVE_BYTES * 3 / 2 + copy_count * copy_bytes);
        cluster.start_reshard(2);
        cluster.run_with_checkpoints(Duration::from_secs(5));
        if has_room {
            assert_eq!(cluster.get_map().data_shard_count(), 2);
        } else {
            let state = cluster.read_reshard().state;
            let OperationState::Aborting(OperationOutcome::Failed(message)) = state else { panic!("{state:?}") };
            assert!(message.contains("no room for their copy of the records: node 3 has"), "{message}");
            assert_eq!(cluster.get_map().get_shard_id_end(), 2);
        }
    }
}

/// The records are in files, in a checkpoint that is being written, and in the memtables.
#[test]
fn retired_shard_drops_its_records_without_tombstones() {
    for restarts_before_checkpoint in [false, true] {
        let mut cluster = Cluster::initialize(1, Config::default());
        let partition = cluster.find_partition(SHARD);
        cluster.import_large_records(20);
        cluster.force_checkpoints();
        cluster.import_record(&partition, "frozen", 1);
        cluster.members.iter_mut().for_each(|member| member.is_checkpoint_stalled = true);
        cluster.force_checkpoints();
        cluster.import_record(&partition, "active", 1);
        cluster.start_reshard(2);
        cluster.wait_for_shard_count(2);
        cluster.run_connected();
        assert_eq!(cluster.sum_gauge("resharding_shards"), 0);

        cluster.members.iter_mut().for_each(|member| member.is_checkpoint_stalled = false);
        if restarts_before_checkpoint {
            cluster.write_checkpoints(&ALL_NODES);
            ALL_NODES.into_iter().for_each(|id| cluster.start_node(id));
        }
        // Without merges, a tombstone would keep the old files.
        cluster.merge_backlog_max = usize::MAX;
        cluster.run_with_checkpoints(Duration::from_secs(5));
        for id in ALL_NODES {
            let files = cluster.get_member(id).disk.view_store().record_files;
            assert_eq!(files.iter_files().map(|file| file.get_put_count()).sum::<u64>(), 22, "node {id}");
        }
    }
}

/// B1035. `FIRST_LEADER` leads no data shard but a new one, and is a delegate of the counter.
#[test]
fn delegate_sends_no_program_to_a_new_shard_before_the_switch() {
    const PROGRAM_COUNT: usize = 20;
    const SOURCE: &str = "
from meshvm import add, get, hop

def main(request):
    for _ in range(40):
        hop(request['counter'])
        add('counter', 'n', 1)
        hop(request['table'])
        get('value')
";
    let config = Config { delegate_core_share: 1e-6, delegates_writes_within_host: true, ..Config::default() };
    let mut cluster = Cluster::initialize(2, config);
    let targets = cluster.start_endless_copy(3);
    assert!(targets.iter().any(|&shard| cluster.find_leader(shard) == Some(FIRST_LEADER)));
    assert!(cluster.build_map().data_shards().all(|shard| cluster.find_leader(shard) != Some(FIRST_LEADER)));

    let map = cluster.build_map();
    let mut names = (0..).map(|index| format!("p{index}")).filter(|name| map.locate_partition(name) == SHARD);
    let input = json!({ "counter": names.next(), "table": names.next() });
    let mut request = cluster.build_launch(SHARD, SOURCE, &input);
    let ShardRequest::Jobs(JobRequest::Launch { launches, .. }) = &mut request else { unreachable!() };
    let ids = (0..).map(|index: u32| index.to_string()).filter(|id| map.locate_program(JOB, id) == SHARD);
    *launches = ids.take(PROGRAM_COUNT).map(|id| Launch::new(id, &encode_document(&input))).collect();
    assert!(matches!(cluster.call_shard(SHARD, request), Response::Jobs(JobResponse::Launched { .. })));
    cluster.run_until_result_count(PROGRAM_COUNT as u64);

    assert!(cluster.sum_counter("cached_stops_proposed") > 0);
    let stop_counts = targets.iter().map(|&shard| cluster.get_shard_replica(FIRST_LEADER, shard).stop_count);
    assert_eq!(stop_counts.sum::<u64>(), 0, "a new shard has run stops");
}

/// A comparison that is deferred for a new shard would never end if a cancellation deleted that shard.
#[test]
fn audit_waits_for_a_stalled_new_shard() {
    let mut cluster = start_four_nodes();
    cluster.start_endless_copy(5);
    cluster.run_connected();
    let process = cluster.restart_without_node(&[], &Default::default());
    assert_eq!(cluster.list_serving_shards(), []);

    cluster.get_member(JOINER).node = process;
    cluster.run_connected();
    cluster.cancel_reshard();
    cluster.run_connected();
    assert_eq!(cluster.list_serving_shards(), Vec::from_iter(cluster.build_map().all_shards()));
    for shard in cluster.build_map().all_shards() {
        let leader = cluster.find_leader(shard).unwrap();
        assert_eq!(cluster.get_member(leader).node.as_ref().unwrap().list_deferred_comparisons(shard), []);
    }
}

/// B1116. A new founding or a rollback repeats the index of a layout.
#[test]
fn request_in_another_layout_with_the_same_index_is_refused() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let map = cluster.complete_reshard(2);
    let request = ShardRequest::Jobs(JobRequest::ReadResults { job: JOB, first_index: 0 });
    let ShardRequest::InLayout(own_id, request) = request.add_layout_id(&map) else { panic!("the layout has no id") };
    let other_founding = LayoutId { founding: Some(FoundingId(2)), ..own_id };
    let other_operation = LayoutId { operation_nonce: own_id.operation_nonce + 1, ..own_id };
    for id in [own_id, other_founding, other_operation] {
        let response = cluster.call_shard(map.get_layout().first_shard, ShardRequest::InLayout(id, request.clone()));
        match response {
            Response::Error(RequestError::CatalogReplaced) if id != own_id => {}
            Response::Jobs(JobResponse::Results(..)) if id == own_id => {}
            _ => panic!("the response for {id:?} is {response:?}"),
        }
    }
}

#[test]
fn new_shards_refuse_a_superseded_writer() {
    let mut cluster = Cluster::initialize(1, Config::default());
    let create_fence =
        |epoch| ShardRequest::Records(RecordRequest::FenceWriter(WriterEpoch { writer: "feed".to_owned(), epoch }));
    assert_eq!(cluster.call_shard(SHARD, create_fence(2)), Response::Done);
    let map = cluster.complete_reshard(2);
    let expected = RequestError::WriterSuperseded { writer: "feed".to_owned(), epoch: 1, highest_epoch: 2 };
    for shard in map.get_layout().iter_shards() {
        assert_eq!(cluster.call_shard(shard, create_fence(1).add_layout_id(&map)), Response::Error(expected.clone()));
    }
}

#[test]
fn new_shard_lists_the_jobs_whose_history_it_has_received() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let partition = cluster.find_partition(DATA_SHARD);
    cluster.launch_job(1, 1, "", "hop(data)\nput('key', 1)");
    cluster.run_until_result_count(1);
    let map = cluster.complete_reshard(3);
    let request = ShardRequest::Jobs(JobRequest::History(HistoryRequest::ListOtherJobs { job: JobNumber(2) }));
    let expected = HistoryResponse::Jobs { jobs: vec![JobNumber(1)], incomplete_jobs: Vec::new() };
    let response = cluster.call_shard(map.locate_partition(&partition), request.add_layout_id(&map));
    assert_eq!(response, Response::Jobs(JobResponse::History(expected)));
}

/// A frozen shard cannot know whether the new ones serve already.
#[test]
fn frozen_shard_runs_no_stop_and_answers_no_read() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let body = "for _ in range(500):\n    hop(data)\n    add('key', 'count', 1)";
    cluster.launch_job(1, 1, "", body);
    cluster.start_reshard(3);
    // The switch waits until the new shards have the settings.
    let lacks_settings = |_, _, message: &PeerMessage| !format!("{message:?}").contains("settings: Some");
    cluster.run_until(|cluster| cluster.get_map().get_reshard_phase() == Some(ReshardPhase::Frozen), lacks_settings);
    cluster.run_for(10 * STEP_DURATION, lacks_settings);
    let stop_count = cluster.sum_counter("stops_committed");
    cluster.run_for(20 * STEP_DURATION, lacks_settings);
    let query = RecordQuery::for_partition(&cluster.find_partition(DATA_SHARD), "", None, None);
    let request = ShardRequest::Records(RecordRequest::ReadRecords(query));
    let response = cluster.call_shard_with_filter(DATA_SHARD, request, lacks_settings);
    assert_eq!(cluster.get_map().get_reshard_phase(), Some(ReshardPhase::Frozen));
    assert!(matches!(response, Response::Error(RequestError::Busy { .. })), "ReadRecords returned {response:?}");
    assert!((1..500).contains(&stop_count), "the program has run {stop_count} stops before the freeze");
    assert_eq!(cluster.sum_counter("stops_committed"), stop_count);

    cluster.wait_for_shard_count(3);
    cluster.run_until_result_count(1);
}

/// Starts a reshard to five shards, and returns once the nodes have logged its first map. No new shard has an entry.
fn start_founding() -> Cluster {
    let mut cluster = start_four_nodes();
    cluster.start_reshard(5);
    cluster.run_until(|cluster| cluster.get_map().get_reshard_phase() == Some(ReshardPhase::Founding), |_, _, _| true);
    cluster.run_for(10 * STEP_DURATION, |_, _, message| !format!("{message:?}").contains("RejoinAnswer"));
    cluster
}

/// B1176. After the switch, the three disks of a new shard go back to its founding, and hear the fourth node late.
#[test]
fn old_map_does_not_found_a_new_shard_again() {
    let mut cluster = start_founding();
    let images = cluster.copy_disks();
    cluster.wait_for_shard_count(5);
    cluster.run_connected();
    let map = cluster.get_map().clone();
    let shard = map.get_layout().iter_shards().find(|&shard| !map.get_replica_set(shard).has_node(JOINER)).unwrap();
    assert!(cluster.list_serving_shards().contains(&shard));

    ALL_NODES.into_iter().for_each(|id| cluster.restart_from_copy(id, &images));
    cluster.run_for(Duration::from_secs(1), |sender, recipient, _| ![sender, recipient].contains(&JOINER));
    cluster.run_connected();
    assert_eq!(cluster.get_map().data_shard_count(), 5);
    assert_eq!(cluster.list_serving_shards(), []);
    let problem = cluster.get_shard_replica(FIRST_LEADER, shard).problem.unwrap();
    assert!(problem.contains("meshvm cluster recover"), "{problem}");
}

#[test]
fn reshard_completes_after_restarts_during_the_founding() {
    for node_count in 1..=FOUR_NODES.len() {
        let mut cluster = start_founding();
        cluster.cut_power(&FOUR_NODES[..node_count]);
        (0..4).for_each(|_| cluster.run_connected());
        assert_eq!(cluster.get_map().data_shard_count(), 5, "after {node_count} restarts");
        assert_eq!(cluster.list_serving_shards(), Vec::from_iter(cluster.get_map().all_shards()));
    }
}

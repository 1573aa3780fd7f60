//! Stops on copies of a partition, while the messages or the commits that they wait for are late.

use std::cell::Cell;
use std::ops::Range;

use meshvm_protocol::{JobRequest, JobResponse, Launch, Placement, RecordRequest, RecordResponse, Status};
use serde_json::json;

use super::requests::{JOB, build_record};
use super::schedules::build_pause;
use super::*;
use crate::workload::encode_document;

const HOME_SHARD: ShardId = ShardId(1);
const TABLE_SHARD: ShardId = ShardId(2);
/// A node's read sets have at most 4 MiB.
const REQUEST_BYTES_MAX: usize = 5 << 20;
const LOOKUP_SOURCE: &str = "
from meshvm import get, hop

def main(request):
    for _ in range(request['hop_count']):
        hop(request['table'])
    prefix = str(request['seed']).ljust(900, 'x')
    for index in range(request['key_count']):
        assert get(prefix + str(index)) is None
";
const POLL_SOURCE: &str = "
from meshvm import get, hop

def main(table):
    hop(table)
    while get('value') == 1:
        hop(table)
";

fn start_cluster() -> (Cluster, String) {
    let cluster = Cluster::initialize(2, Config { delegate_core_share: 1e-6, ..Config::default() });
    assert_ne!(cluster.find_leader(HOME_SHARD), cluster.find_leader(TABLE_SHARD));
    let table = cluster.find_partition(TABLE_SHARD);
    (cluster, table)
}

fn launch_lookups(cluster: &mut Cluster, placement: Placement, indexes: Range<usize>, input: &serde_json::Value) {
    let (mut request, map) = (cluster.build_launch(HOME_SHARD, LOOKUP_SOURCE, input), cluster.build_map());
    let ShardRequest::Jobs(JobRequest::Launch { definition: Some(definition), launches, .. }) = &mut request else {
        unreachable!()
    };
    definition.placement = placement;
    let ids = (0..).map(|seed: u32| seed.to_string()).filter(|id| map.locate_program(JOB, id) == HOME_SHARD);
    *launches = Vec::from_iter(ids.take(indexes.end).skip(indexes.start).map(|id| {
        let mut input = input.clone();
        input["seed"] = json!(id);
        Launch::new(id, &encode_document(&input))
    }));
    assert!(matches!(cluster.call_shard(HOME_SHARD, request), Response::Jobs(JobResponse::Launched { .. })));
}

/// Runs programs that each look up `key_count` long keys in a partition that is too large to copy. Returns the size of the
/// large requests that are pending while the leader receives none of them.
fn measure_pending_requests(placement: Placement, program_count: usize, key_count: usize) -> usize {
    let (mut cluster, table) = start_cluster();
    let response = cluster.call_shard(TABLE_SHARD, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }));
    let Response::Records(RecordResponse::ImportOpened { import_id }) = response else {
        panic!("OpenImport returned {response:?}")
    };
    let records = (0..400).map(|index| build_record(&table, &format!("{index:z<900}"), 0)).collect();
    cluster.call_shard(
        TABLE_SHARD,
        ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
    );

    if placement == Placement::Auto {
        launch_lookups(&mut cluster, placement, 0..1, &json!({ "table": table, "hop_count": 100, "key_count": 0 }));
        cluster.run_until(|cluster| cluster.sum_counter("cached_stops_proposed") > 0, |_, _, _| true);
    }
    let indexes = usize::from(placement == Placement::Auto)..program_count;
    launch_lookups(
        &mut cluster,
        placement,
        indexes,
        &json!({ "table": table, "hop_count": 1, "key_count": key_count }),
    );

    let (largest_bytes, refresh_bytes) = (Cell::new(0), Cell::new(0));
    let is_delivered = |_, _, message: &PeerMessage| {
        let byte_count = postcard::to_stdvec(message).unwrap().len();
        match message.kind() {
            "copy_request" | "grant_request" if byte_count > 5000 => largest_bytes.update(|max| max.max(byte_count)),
            // No request overtakes an earlier one.
            "refresh_request" if byte_count > 5000 || refresh_bytes.get() > 0 => {
                refresh_bytes.update(|sum| sum + byte_count)
            }
            _ => return true,
        }
        false
    };
    let is_finished = |cluster: &Cluster| cluster.sum_counter("results_committed") == program_count as u64;
    let get_pending_bytes = || largest_bytes.get() + refresh_bytes.get();
    cluster.run_until(|cluster| get_pending_bytes() > 0 || is_finished(cluster), is_delivered);
    cluster.run_for(Duration::from_millis(if placement == Placement::Auto { 300 } else { 2000 }), is_delivered);
    cluster.run_until(is_finished, |_, _, _| true);
    let response =
        cluster.call_shard(HOME_SHARD, ShardRequest::Jobs(JobRequest::ReadResults { job: JOB, first_index: 0 }));
    let Response::Jobs(JobResponse::Results(results, _)) = response else {
        panic!("ReadResults returned {response:?}")
    };
    assert!(results.iter().all(|result| result.unpack_outcome().unwrap().status == Status::Completed));
    get_pending_bytes()
}

#[test]
fn stop_with_a_large_read_set_moves_to_the_leader() {
    for placement in [Placement::Fetch, Placement::Auto] {
        assert_eq!(measure_pending_requests(placement, 10, 300), 0, "placement is {placement:?}");
    }
}

#[test]
fn requests_of_a_delegate_are_bounded() {
    let byte_count = measure_pending_requests(Placement::Fetch, 1000, 7);
    assert!((1..=REQUEST_BYTES_MAX).contains(&byte_count), "byte_count is {byte_count}");
}

#[test]
fn requests_of_a_cache_are_bounded() {
    let byte_count = measure_pending_requests(Placement::Auto, 1000, 7);
    assert!((1..=REQUEST_BYTES_MAX).contains(&byte_count), "byte_count is {byte_count}");
}

#[test]
fn cached_stop_sees_a_write_that_was_committed_before_its_hop_arrived() {
    let (mut cluster, table) = start_cluster();
    cluster.import_record(&table, "value", 1);
    let launch = cluster.build_launch(HOME_SHARD, POLL_SOURCE, &json!(table));
    assert!(matches!(cluster.call_shard(HOME_SHARD, launch), Response::Jobs(JobResponse::Launched { .. })));
    cluster.run_until(|cluster| cluster.sum_counter("cached_stops_proposed") >= 10, |_, _, _| true);

    // The next hop arrives only once the home's log is synced.
    let home_leader = cluster.find_leader(HOME_SHARD).unwrap();
    cluster.get_member(home_leader).is_disk_stalled = true;
    cluster.run_for(Duration::from_millis(100), |_, _, _| true);
    cluster.import_record(&table, "value", 2);
    let earlier_count = cluster.sum_counter("cached_stops_proposed");
    cluster.get_member(home_leader).is_disk_stalled = false;
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, |_, _, _| true);
    assert_eq!(cluster.sum_counter("cached_stops_proposed"), earlier_count + 1);
}

#[test]
fn paused_job_commits_no_stop_on_a_copy_and_then_sees_the_writes_of_the_pause() {
    for (placement, delayed_kind) in [(Placement::Fetch, "batch"), (Placement::Auto, "refresh")] {
        let (mut cluster, table) = start_cluster();
        cluster.import_record(&table, "value", 1);
        let mut launch = cluster.build_launch(HOME_SHARD, POLL_SOURCE, &json!(table));
        let ShardRequest::Jobs(JobRequest::Launch { definition: Some(definition), .. }) = &mut launch else {
            unreachable!()
        };
        definition.placement = placement;
        cluster.call_shard(HOME_SHARD, launch);
        if placement == Placement::Auto {
            cluster.run_until(|cluster| cluster.sum_counter("cached_stops_proposed") >= 10, |_, _, _| true);
        }

        // The delayed message is based on the old value, and arrives during the pause.
        let is_delivered = |_, _, message: &PeerMessage| message.kind() != delayed_kind;
        cluster.run_until(|cluster| !cluster.undelivered.is_empty(), is_delivered);
        for shard in [HOME_SHARD, TABLE_SHARD] {
            let request = JobRequest::ScheduleJob { job: JOB, schedule: build_pause(1, true) };
            cluster.call_shard_with_filter(shard, ShardRequest::Jobs(request), is_delivered);
        }
        for (sender, recipient, message) in std::mem::take(&mut cluster.undelivered) {
            cluster.pass_input(recipient, Input::Message { sender, message });
        }
        let earlier_count = cluster.sum_counter("stops_committed");
        cluster.run_for(Duration::from_millis(100), |_, _, _| true);
        assert_eq!(cluster.sum_counter("stops_committed"), earlier_count, "placement is {placement:?}");
        cluster.import_record(&table, "value", 2);
        cluster.schedule_job(JOB.0, build_pause(2, false));
        cluster.run_until_result_count(1);
        assert_eq!(cluster.sum_counter("stops_committed"), earlier_count + 1, "placement is {placement:?}");
    }
}

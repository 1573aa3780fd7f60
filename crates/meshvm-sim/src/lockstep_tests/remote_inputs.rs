//! A stop whose requests for a part of its input are all lost, or answered slowly.

use meshvm_protocol::{JobRequest, JobResponse};
use serde_json::json;

use super::*;

const HOME: ShardId = ShardId(1);
const DESTINATION: ShardId = ShardId(2);
const SOURCE: &str = "
from meshvm import hop

def main(request):
    hop(request['partition'])
    return request['padding'][200_000]
";

#[test]
fn stop_runs_again_after_its_last_request_for_an_input_part_times_out() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let is_delivered = |_, _, message: &PeerMessage| !format!("{message:?}").contains("payload: InputPart");
    let input = json!({ "partition": cluster.find_partition(DESTINATION), "padding": "0123456".repeat(50_000) });
    let launch = cluster.build_launch(HOME, SOURCE, &input);
    assert!(matches!(
        cluster.call_shard_with_filter(HOME, launch, is_delivered),
        Response::Jobs(JobResponse::Launched { .. })
    ));
    // The counters exclude the repetitions of a request, so only a second run raises their sum to 2.
    let count_requests =
        |cluster: &Cluster| cluster.sum_counter("input_parts_requested") + cluster.sum_counter("inputs_requested");
    cluster.run_until(|cluster| count_requests(cluster) == 1, is_delivered);
    // One repetition goes to the node's own replica of the home, where it then waits for a load that never finishes.
    let disk = cluster.get_member(cluster.find_leader(DESTINATION).unwrap()).disk.clone();
    disk.0.borrow_mut().page_cache = Some(Default::default());
    cluster.run_until(|cluster| cluster.sum_counter("disk_waits") == 1, is_delivered);
    disk.0.borrow_mut().page_cache = None;
    cluster.run_until(|cluster| count_requests(cluster) == 2, is_delivered);
    assert_eq!(cluster.sum_counter("results_committed"), 0);
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, |_, _, _| true);
}

#[test]
fn response_on_a_slow_link_is_neither_requested_again_nor_relayed() {
    let mut cluster = Cluster::initialize(2, Config::default());
    let [source, receiver] = [HOME, DESTINATION].map(|shard| cluster.find_leader(shard).unwrap());
    let is_delivered = |sender, _, message: &PeerMessage| {
        sender != source || !format!("{message:?}").contains("PayloadResponse { payload: InputPart")
    };
    let input = json!({ "partition": cluster.find_partition(DESTINATION), "padding": "0123456".repeat(50_000) });
    let launch = cluster.build_launch(HOME, SOURCE, &input);
    assert!(matches!(
        cluster.call_shard_with_filter(HOME, launch, is_delivered),
        Response::Jobs(JobResponse::Launched { .. })
    ));
    cluster.run_until(|cluster| !cluster.undelivered.is_empty(), is_delivered);
    // The later messages of `source`, its pings and pongs included, wait behind the response.
    let is_delivered = |sender, recipient, message: &PeerMessage| {
        (sender, recipient, message.lane()) != (source, receiver, Lane::Transfer)
    };
    let interval = Duration::from_millis(50);
    for index in 1..=40 {
        let request = ShardRequest::Jobs(JobRequest::GetJobProgress { job: Default::default() });
        let request = Request::Forward(receiver, DESTINATION, request);
        cluster.pass_input(source, Input::Request { id: RequestId(1000 + u64::from(index)), request });
        cluster.run_for(interval, is_delivered);
        cluster.pass_input(receiver, Input::TransferProgress(source, interval * index));
    }
    // A repeated request would have gone to another replica, which would have answered.
    assert_eq!(["results_committed", "messages_relayed"].map(|name| cluster.sum_counter(name)), [0, 0]);
    // Without progress, the link counts as cut.
    cluster.run_until(|cluster| cluster.sum_counter("results_committed") == 1, is_delivered);
}

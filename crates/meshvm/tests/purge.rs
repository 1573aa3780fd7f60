//! The deletion of a job that is too large for one log entry.

mod support;

use meshvm_admin::ClusterOptions;
use meshvm_client::{Client, ClientOptions};
use meshvm_protocol::{
    JobNumber, JobRequest, JobResponse, Response, ShardId, ShardRequest, TraceRequest, TraceResponse,
};
use serde_json::json;

use self::support::TestCluster;

const PROGRAM_COUNT: usize = 5000;
const SHARD: ShardId = ShardId(1);

/// Asks the shard itself, which knows nothing of the job catalog.
async fn count_sampled_results(client: &Client, job: JobNumber) -> usize {
    let mut result_count = 0;
    for index in (0..PROGRAM_COUNT).step_by(100) {
        let request = TraceRequest::FindResult { program_id: index.to_string(), first_index: 0 };
        let response = client.send_request(SHARD, ShardRequest::Jobs(JobRequest::Trace(job, request))).await.unwrap();
        result_count +=
            usize::from(matches!(response, Response::Jobs(JobResponse::Trace(TraceResponse::Finished { .. }))));
    }
    result_count
}

#[test]
fn large_job_is_deleted_in_parts_and_its_neighbor_is_kept() {
    let node_arguments = vec!["--memory-budget=32MiB".to_owned()];
    let options = ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) };
    let test = TestCluster::start(options);
    test.sandbox.write_file("program.py", "def main(request):\n    return request\n");
    let inputs = (0..PROGRAM_COUNT).map(|index| format!("{}\n", json!({"id": index, "input": index})));
    test.sandbox.write_file("inputs.jsonl", inputs.collect::<String>());
    for job_id in ["deleted", "kept"] {
        test.run_client(&["run", "program.py", "--inputs=inputs.jsonl", "--job-id", job_id]).assert_success();
    }
    test.run_client(&["job", "delete", "deleted"]).assert_success();

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let address = test.cluster.nodes()[0].address.clone();
        let client = Client::connect(&[address], ClientOptions::default()).await.unwrap();
        for (job_id, expected_count) in [("deleted", 0), ("kept", PROGRAM_COUNT / 100)] {
            let job = client.get_job(job_id).await.unwrap().number;
            assert_eq!(count_sampled_results(&client, job).await, expected_count, "{job_id}");
        }
    });
}

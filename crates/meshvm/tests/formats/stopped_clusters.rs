//! The data directories of clusters that a bug of release 0.2.0 has stopped. They must serve again, with their data.

use std::path::Path;

use meshvm_client::{Client, ClientOptions};
use meshvm_protocol::{JobNumber, JobRequest, RequestError, ShardId, ShardRequest};
use meshvm_transport::Credentials;
use serde_json::json;

use crate::RestoredCluster;
use crate::support::TIMEOUT;

fn start_cluster(name: &str) -> RestoredCluster {
    RestoredCluster::start(&Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/formats/{name}.tar.zst")))
}

/// B61: nodes have exited because the job `nightly` was deleted while `--retry-failed` read its inputs.
#[test]
fn deletion_that_ended_nodes_is_completed() {
    let cluster = start_cluster("half_deleted_job");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let map = meshvm_storage::read_metadata(&cluster.sandbox.get_path("node-1")).unwrap().unwrap().map;
    let addresses = Vec::from_iter(map.members.into_values().map(|member| member.address));
    let credentials = Some(Credentials::load_for_node(&cluster.sandbox.get_path("credentials")).unwrap());
    let options = ClientOptions { credentials, request_timeout: TIMEOUT / 6, ..Default::default() };
    let client = runtime.block_on(Client::connect(&addresses, options)).unwrap();
    let program_ids = (0..2000).map(|index| index.to_string()).collect();
    let request = ShardRequest::Jobs(JobRequest::ReadRetainedInputs { job: JobNumber(1), program_ids });
    let error = runtime.block_on(client.send_request(ShardId(1), request)).unwrap_err();
    assert_eq!(error.to_string(), RequestError::JobDeleted.to_string());
    cluster.run_client("job delete nightly --yes").assert_success();
    assert_eq!(cluster.run_client("export").assert_success().parse_json()["value"], 5);
    cluster.check_nodes();
}

/// B63: the commit of 50,000 records before one of 4 MB has deposed each leader.
#[test]
fn commit_before_a_large_record_is_applied() {
    let cluster = start_cluster("stalled_commit");
    assert_eq!(cluster.run_client("job results lines").assert_success().parse_json()["write_count"], 50_000);
    assert_eq!(cluster.run_client("export").assert_success().parse_json_lines().len(), 50_001);
}

/// B67: no leader could send the commit of an atomic program, an entry of 76 MB. It adds 1 to the fields `first` and
/// `last` of 31 records. A plain program has added 1 to `first`.
#[test]
fn entry_above_the_frame_limit_of_clients_is_committed() {
    let cluster = start_cluster("unsent_entry");
    let records = cluster.run_client("export").assert_success().parse_json_lines();
    let counters = records.iter().map(|record| json!([record["value"]["first"], record["value"]["last"]]));
    assert_eq!(Vec::from_iter(counters), vec![json!([2, 1]); 31]);
}

//! A cluster with a program that adds one cent to the partition in its input.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, ClientOptions};
use meshvm_protocol::{
    CUT_START_TIMEOUT_MAX, CUT_TIMEOUT_MAX, CutId, CutRequest, CutScope, CutSettings, JobNumber, OperationRequest,
    Request, RequestError, Response, ShardId, ShardRequest,
};
use meshvm_transport::Connection;
use serde_json::json;

use crate::Bank;
use crate::support::{Finished, TIMEOUT};

pub(crate) const FIRST_SHARD: ShardId = ShardId(1);
const CUT_REPLACEMENT_INTERVAL: Duration = Duration::from_millis(200);

impl Bank {
    pub(crate) fn start_with_shards(shard_count: u32) -> Self {
        let bank = Self::start_empty(ClusterOptions { shard_count: Some(shard_count), ..ClusterOptions::new(3) });
        bank.write_program("credit.py", "def main(name):\n hop(name)\n add('balance', 'cents', 1)");
        bank
    }

    pub(crate) fn write_program(&self, file_name: &str, source: &str) {
        self.test.sandbox.write_file(file_name, format!("from meshvm import add, atomic, delete, hop, put\n{source}"));
    }

    pub(crate) fn run_command(&self, arguments: &str) -> Finished {
        self.test.run_client(&Vec::from_iter(arguments.split(' ')))
    }

    /// Credits the partition `ada`.
    pub(crate) fn run_credit(&self, job_id: &str, program_id: &str) -> Finished {
        self.run_command(&format!("run credit.py --job-id {job_id} --id {program_id} --input \"ada\""))
    }

    pub(crate) fn get_cents(&self) -> Option<u64> {
        let record = self.run_command("get ada balance");
        (record.code != Some(1)).then(|| record.assert_success().parse_json()["cents"].as_u64().unwrap())
    }

    pub(crate) fn get_job_number(&self, job_id: &str) -> JobNumber {
        self.runtime.block_on(self.client.get_job(job_id)).unwrap().number
    }

    /// Wipes three nodes from `first_index` on, and recovers.
    pub(crate) fn lose_nodes(&self, first_index: usize) {
        let lost_nodes = &self.test.cluster.nodes()[first_index..][..3];
        lost_nodes.iter().for_each(|node| node.wipe().unwrap());
        lost_nodes.iter().for_each(|node| assert!(self.test.cluster.start_node(node.id).unwrap()));
        let is_lost =
            || Ok(self.run_command("cluster recover").stderr.contains(&format!("shard {first_index} restarts empty")));
        wait_until("the catalog is lost", TIMEOUT, is_lost).unwrap();
        self.run_command("cluster recover --accept-data-loss --forget-jobs").assert_success();
    }

    pub(crate) fn find_partition(&self, shard: ShardId) -> String {
        (0..1000).map(|index| index.to_string()).find(|name| self.client.map().locate_partition(name) == shard).unwrap()
    }

    /// Imports `key_count` incompressible keys of 192 bytes.
    pub(crate) fn import_keys(&self, key_count: u64) {
        self.import_records((0..key_count).map(|index| {
            let hash_index = |seed| twox_hash::XxHash3_128::oneshot_with_seed(seed, &index.to_le_bytes());
            let key: String = (0..6).map(|seed| format!("{:032x}", hash_index(seed))).collect();
            json!({"partition": "feed", "key": key, "value": 0})
        }));
    }

    pub(crate) fn connect_client(&self, request_timeout: Duration) -> Client {
        let options = ClientOptions { request_timeout, ..Default::default() };
        self.runtime.block_on(Client::connect(&[self.test.cluster.nodes()[0].address.clone()], options)).unwrap()
    }

    /// Returns the leader's first response, also if it is `Busy`.
    pub(crate) fn send_request_once(&self, shard: ShardId, request: &ShardRequest) -> Response {
        let (mut nodes, mut response) = (self.test.cluster.nodes().iter().cycle(), Response::Done);
        wait_until("the leader has answered", TIMEOUT, || {
            for node in nodes.by_ref().take(3) {
                let connection = self.runtime.block_on(Connection::connect(&node.address, None))?;
                response = self.runtime.block_on(connection.call(Request::Shard(shard, request.clone())))?;
                if !matches!(response, Response::Error(RequestError::NotLeader { .. })) {
                    return Ok(true);
                }
            }
            Ok(false)
        })
        .unwrap();
        response
    }

    /// Makes `shard` defer accesses however long `action` takes, by a succession of cuts that do not start.
    pub(crate) fn defer_accesses<T>(&self, shard: ShardId, action: impl FnOnce() -> T) -> T {
        let (runtime, client) = (&self.runtime, &self.client);
        let send_request =
            |clock: u32, request| {
                runtime
                    .block_on(client.send_request(
                        shard,
                        ShardRequest::Operations(OperationRequest::Cut(CutId(clock.into()), request)),
                    ))
                    .unwrap()
            };
        let open_cut = |clock| {
            let settings = CutSettings { clock, start_timeout: CUT_START_TIMEOUT_MAX, timeout: CUT_TIMEOUT_MAX };
            send_request(clock, CutRequest::Open(settings, CutScope::Records, Default::default()))
        };
        let mut clock = 100;
        open_cut(clock);
        std::thread::scope(|scope| {
            let (_sender, receiver) = mpsc::channel::<()>();
            scope.spawn(move || {
                while receiver.recv_timeout(CUT_REPLACEMENT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    open_cut(clock + 1);
                    send_request(clock, CutRequest::Close);
                    clock += 1;
                }
                send_request(clock, CutRequest::Close);
            });
            action()
        })
    }
}

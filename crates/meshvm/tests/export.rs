//! Consistent cuts against a real cluster.

#[path = "export/availability.rs"]
mod availability;
#[path = "export/backup.rs"]
mod backup;
#[path = "export/children.rs"]
mod children;
#[path = "export/combining.rs"]
mod combining;
#[path = "export/credits.rs"]
mod credits;
#[path = "export/history.rs"]
mod history;
#[path = "export/limits.rs"]
mod limits;
#[path = "export/lost_operations.rs"]
mod lost_operations;
#[path = "export/lost_results.rs"]
mod lost_results;
#[path = "export/lost_retries.rs"]
mod lost_retries;
#[path = "export/partial_catalogs.rs"]
mod partial_catalogs;
#[path = "export/restore.rs"]
mod restore;
#[path = "export/restore_concurrency.rs"]
mod restore_concurrency;
#[path = "export/restore_repeats.rs"]
mod restore_repeats;
#[path = "export/restored_jobs.rs"]
mod restored_jobs;
#[path = "export/running_programs.rs"]
mod running_programs;
#[path = "export/shared_urls.rs"]
mod shared_urls;
mod support;
#[path = "export/url_backups.rs"]
mod url_backups;

use std::time::Duration;

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, ClientError, ClientOptions};
use meshvm_protocol::{
    CUT_TIMEOUT_MAX, CutId, CutOpener, CutRequest, CutScope, CutSettings, OPEN_IMPORT_COUNT_MAX, OperationRequest,
    OperationResponse, Record, RecordRequest, RecordResponse, RequestError, Response, ShardId, ShardRequest,
};
use serde_json::{Value, json};
use support::{TIMEOUT, TestCluster, wait_for_exit};
use tokio::runtime::Runtime;

const ACCOUNT_COUNT: usize = 200;
const INITIAL_CENTS: u64 = 1_000_000;

struct Bank {
    test: TestCluster,
    runtime: Runtime,
    client: Client,
}

impl Bank {
    fn start_empty(options: ClusterOptions) -> Self {
        let (test, runtime) = (TestCluster::start(options), Runtime::new().unwrap());
        let addresses: Vec<_> = test.cluster.nodes().iter().map(|node| node.address.clone()).collect();
        let client = runtime.block_on(Client::connect(&addresses, ClientOptions::default())).unwrap();
        Self { test, runtime, client }
    }

    fn start() -> Self {
        let bank = Self::start_empty(ClusterOptions::new(3));
        bank.test.sandbox.write_file("transfer.py", include_str!("../../../examples/bank/transfer.py"));
        let create_account = |index| json!({"partition": format!("account/{index}"), "key": "balance", "value": {"cents": INITIAL_CENTS}});
        bank.import_records((0..ACCOUNT_COUNT).map(create_account));
        bank
    }

    fn write_lines(&self, file_name: &str, lines: impl Iterator<Item = Value>) {
        self.test.sandbox.write_file(file_name, lines.map(|line| format!("{line}\n")).collect::<String>());
    }

    fn import_records(&self, records: impl Iterator<Item = Value>) {
        self.write_lines("records.jsonl", records);
        self.test.run_client(&["import", "records.jsonl"]).assert_success();
    }

    fn write_transfers(&self, transfer_count: usize) {
        let create_transfer = |index: usize| {
            let [source, destination] = [index, 7 * index + 1].map(|number| (number % ACCOUNT_COUNT).to_string());
            json!({"id": index.to_string(), "input": {"source": source, "destination": destination, "cents": index % 97}})
        };
        self.write_lines("transfers.jsonl", (0..transfer_count).map(create_transfer));
    }

    fn send_request(&self, shard: ShardId, request: ShardRequest) -> Result<Response, ClientError> {
        self.runtime.block_on(self.client.send_request(shard, request))
    }

    fn open_import(&self, shard: ShardId) -> u128 {
        match self.send_request(shard, ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 })) {
            Ok(Response::Records(RecordResponse::ImportOpened { import_id })) => import_id,
            response => panic!("{response:?}"),
        }
    }

    fn open_cut(&self, id: u128, timeout: Duration) -> CutId {
        self.run_rounds(CutOpener::new(CutId(id << 64), CutScope::Records, timeout))
    }

    fn run_rounds(&self, opener: CutOpener) -> CutId {
        self.run_rounds_on(self.client.map().data_shards().collect(), opener)
    }

    fn run_rounds_on(&self, shards: Vec<ShardId>, mut opener: CutOpener) -> CutId {
        loop {
            let get_status = |shard| match self
                .send_request(shard, ShardRequest::Operations(OperationRequest::Cut(opener.id, opener.request.clone())))
            {
                Ok(Response::Operations(OperationResponse::CutStatus(status))) => status,
                response => panic!("{response:?}"),
            };
            let statuses: Vec<_> = shards.iter().copied().map(get_status).collect();
            if opener.finish_round(&statuses) {
                return opener.id;
            }
        }
    }

    fn read_cut(&self, id: CutId) -> Result<Vec<Record>, ClientError> {
        let mut all_records = Vec::new();
        for shard in self.client.map().data_shards() {
            let mut cursor = Some(None);
            while let Some(start_after) = cursor {
                let request = ShardRequest::Operations(OperationRequest::Cut(
                    id,
                    CutRequest::Read { partition_prefix: String::new(), start_after, limit: Some(10) },
                ));
                let Response::Operations(OperationResponse::CutPage { records, next }) =
                    self.send_request(shard, request)?
                else {
                    panic!()
                };
                all_records.extend(records);
                cursor = next.map(Some);
            }
        }
        Ok(all_records)
    }

    #[track_caller]
    fn assert_cut(&self, id: CutId, expected: &[Record]) {
        assert_eq!(self.read_cut(id).unwrap(), expected);
    }

    fn wait_until_cuts_are_deleted(&self) {
        let is_deleted = || {
            let health = self.test.cluster.get_health();
            Ok(health.nodes.iter().all(|node| node.gauges.get("stored_cuts") == Some(&0)))
        };
        wait_until("no cut is stored", TIMEOUT, is_deleted).unwrap();
    }
}

#[test]
fn cut_is_unchanged_by_writes_and_by_restarts_of_all_nodes() {
    let bank = Bank::start();
    let id = bank.open_cut(1, CUT_TIMEOUT_MAX);
    let expected = bank.read_cut(id).unwrap();
    assert_eq!(expected.len(), ACCOUNT_COUNT);

    bank.write_transfers(ACCOUNT_COUNT);
    bank.test.run_client(&["run", "transfer.py", "--inputs=transfers.jsonl"]).assert_success();
    bank.assert_cut(id, &expected);
    bank.test
        .sandbox
        .write_file("close.py", "from meshvm import delete, hop\ndef main(_):\n hop('account/3')\n delete('balance')");
    bank.test.run_client(&["run", "close.py", "--input=0"]).assert_success();
    bank.import_records((0..50).map(|index| json!({"partition": format!("account/{index}"), "key": "a", "value": 0})));
    bank.assert_cut(id, &expected);
    bank.test.cluster.kill().unwrap();
    bank.test.cluster.start(TIMEOUT).unwrap();
    bank.assert_cut(id, &expected);

    let current = bank.test.run_client(&["export"]).assert_success().parse_json_lines();
    assert_eq!(current.len(), ACCOUNT_COUNT - 1 + 50 + 1);
    bank.assert_cut(id, &expected);
    for shard in bank.client.map().data_shards() {
        bank.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(id, CutRequest::Close))).unwrap();
    }
    bank.wait_until_cuts_are_deleted();
}

#[test]
fn every_export_has_the_total_while_transfers_run_and_nodes_crash() {
    let bank = Bank::start();
    bank.write_transfers(100_000);
    let arguments = ["run", "transfer.py", "--inputs=transfers.jsonl", "--job-id=transfers", "--rate=1000"];
    let mut transfers = bank.test.spawn_client(&[&arguments[..], &["--output=results.jsonl"]].concat());
    for round_index in 0..12 {
        let exports = [(); 2].map(|()| bank.test.spawn_client(&["export"]));
        let node = &bank.test.cluster.nodes()[round_index / 4];
        if round_index % 4 == 3 {
            node.kill().unwrap();
        }
        for export in exports {
            let records = wait_for_exit(export).assert_success().parse_json_lines();
            let total: u64 = records.iter().filter_map(|record| record["value"]["cents"].as_u64()).sum();
            assert_eq!(total, INITIAL_CENTS * ACCOUNT_COUNT as u64);
        }
        bank.test.cluster.start(TIMEOUT).unwrap();
        let count_results = || {
            bank.test
                .cluster
                .get_health()
                .nodes
                .iter()
                .map(|node| node.counters.get("results_committed").copied().unwrap_or(0))
                .sum::<u64>()
        };
        let result_count = count_results();
        wait_until("transfers run", TIMEOUT, || Ok(count_results() > result_count || transfers.try_wait()?.is_some()))
            .unwrap();
    }
    transfers.kill().unwrap();
    transfers.wait().unwrap();
    bank.wait_until_cuts_are_deleted();
}

#[test]
fn cut_that_times_out_is_deleted_and_refuses_reads() {
    let bank = Bank::start();
    let id = bank.open_cut(1, Duration::from_secs(3));
    bank.import_records((0..50).map(|index| json!({"partition": index.to_string(), "key": "a", "value": 0})));
    bank.wait_until_cuts_are_deleted();
    let outcome = bank.read_cut(id);
    assert!(matches!(outcome, Err(ClientError::Refused(RequestError::CutClosed(_)))), "{outcome:?}");
}

#[test]
fn cut_survives_a_stop_an_atomic_program_and_an_import_that_each_replace_40_megabytes() {
    const PARTITIONS: [&str; 3] = ["plain", "atomic", "import"];
    const KEY_COUNT: usize = 10;
    let bank = Bank::start();
    let import_values = |partition: &str, value: &Value| {
        bank.import_records((0..KEY_COUNT).map(|key| json!({"partition": partition, "key": key, "value": value})))
    };
    PARTITIONS.iter().for_each(|partition| import_values(partition, &json!("x".repeat(4_000_000))));
    let expected = bank.read_cut(bank.open_cut(1, CUT_TIMEOUT_MAX)).unwrap();
    assert_eq!(expected.len(), ACCOUNT_COUNT + PARTITIONS.len() * KEY_COUNT);

    let id = bank.open_cut(2, CUT_TIMEOUT_MAX);
    for (partition, decorator) in [("plain", ""), ("atomic", "@atomic")] {
        let source = format!(
            "from meshvm import atomic, hop, put\n{decorator}\ndef main(request):\n hop('{partition}')\n \
             for key in range({KEY_COUNT}): put(str(key), 0)"
        );
        bank.test.sandbox.write_file("replace.py", source);
        bank.test.run_client(&["run", "replace.py", "--input=0"]).assert_success();
    }
    import_values("import", &json!(0));
    for partition in PARTITIONS {
        let records = bank.test.run_client(&["scan", partition]).assert_success().parse_json_lines();
        assert!(records.len() == KEY_COUNT && records.iter().all(|record| record["value"] == 0), "{partition}");
    }
    assert!(bank.read_cut(id).unwrap() == expected);
}

#[test]
fn write_that_follows_one_after_the_cut_is_not_in_the_cut() {
    let bank = Bank::start();
    let locate = |partition: &str| bank.client.map().locate_partition(partition);
    let other_partition = (0..100).map(|index| format!("p{index}")).find(|name| locate(name) != locate("p")).unwrap();
    let mut opener = CutOpener::new(CutId(1), CutScope::Records, CUT_TIMEOUT_MAX);
    let settings = CutSettings { clock: 1, start_timeout: Duration::from_secs(1), timeout: CUT_TIMEOUT_MAX };
    for shard in bank.client.map().data_shards() {
        bank.send_request(
            shard,
            ShardRequest::Operations(OperationRequest::Cut(
                opener.id,
                CutRequest::Open(settings, CutScope::Records, Default::default()),
            )),
        )
        .unwrap();
    }
    // Only the first shard passes the cut, and no transfer tells the second.
    bank.send_request(locate("p"), ShardRequest::Operations(OperationRequest::Cut(opener.id, CutRequest::Start)))
        .unwrap();
    for partition in ["p", &other_partition] {
        bank.import_records([json!({"partition": partition, "key": "k", "value": 0})].into_iter());
    }
    opener.request = CutRequest::Start;
    assert_eq!(bank.read_cut(bank.run_rounds(opener)).unwrap().len(), ACCOUNT_COUNT);
}

#[test]
fn shard_drops_closed_and_displaced_imports_and_refuses_their_batches() {
    let bank = Bank::start();
    let shard = bank.client.map().locate_partition("p");
    let send_batch = |import_id| {
        let records = vec![Record { partition: "p".into(), key: "k".into(), value: meshvm_document::NIL.into() }];
        bank.send_request(
            shard,
            ShardRequest::Records(RecordRequest::Import { import_id, batch_index: 0, known_index: 0, records }),
        )
    };
    let closed_id = bank.open_import(shard);
    send_batch(closed_id).unwrap();
    bank.send_request(shard, ShardRequest::Records(RecordRequest::CloseImport { import_id: closed_id })).unwrap();
    let displaced_id = bank.open_import(shard);
    send_batch(displaced_id).unwrap();
    bank.import_records([json!({"partition": "p", "key": "k", "value": "corrected"})].into_iter());
    send_batch(displaced_id).unwrap();

    let open_ids: Vec<_> = (0..OPEN_IMPORT_COUNT_MAX).map(|_| bank.open_import(shard)).collect();
    for import_id in [closed_id, displaced_id] {
        let outcome = send_batch(import_id);
        assert!(matches!(outcome, Err(ClientError::Refused(RequestError::ImportClosed(_)))), "{outcome:?}");
    }
    assert_eq!(bank.test.run_client(&["get", "p", "k"]).assert_success().parse_json(), "corrected");
    send_batch(open_ids[OPEN_IMPORT_COUNT_MAX / 2]).unwrap();
}

#[test]
fn node_refuses_an_import_batch_with_a_malformed_value() {
    let bank = Bank::start();
    let shard = bank.client.map().locate_partition("p");
    let malformed_values: [&[u8]; 5] = [b"", b"\xc1", b"\x92\x01", b"\xa1\xff", b"\x82\xa1k\x01\xa1k\x02"];
    for value in malformed_values {
        let records = [("good", meshvm_document::NIL), ("malformed", value)].into_iter();
        let records =
            records.map(|(key, value)| Record { partition: "p".into(), key: key.into(), value: value.into() });
        let request = ShardRequest::Records(RecordRequest::Import {
            import_id: 1,
            batch_index: 0,
            known_index: 0,
            records: records.collect(),
        });
        let message = bank.send_request(shard, request).unwrap_err().to_string();
        assert!(message.starts_with(r#"the value of key "malformed" of partition "p" is malformed: "#), "{message}");
    }
    assert_eq!(bank.test.run_client(&["scan", "p"]).assert_success().stdout, "");
}

#[test]
fn export_selects_partitions_by_prefix_across_name_lengths_and_pages() {
    let bank = Bank::start();
    let longest_name = format!("account/1{}", "x".repeat(meshvm_protocol::PARTITION_BYTES_MAX - "account/1".len()));
    let names = ["", "account", "account/1", "account/1é", "accounts/1", &longest_name];
    let value = "x".repeat(meshvm_protocol::BATCH_BYTES / 2);
    bank.import_records(
        names.iter().flat_map(|name| [0, 1, 2].map(|key| json!({"partition": name, "key": key, "value": value}))),
    );
    let export = |options: &[&str]| {
        let records = bank.test.run_client(&[&["export"], options].concat()).assert_success().parse_json_lines();
        let mut keys: Vec<_> = records
            .iter()
            .map(|record| ["partition", "key"].map(|name| record[name].as_str().unwrap().to_owned()))
            .collect();
        keys.sort();
        keys
    };
    let all_keys = export(&[]);
    for (prefix, expected_count) in [("account/1", 111 + 9), ("", ACCOUNT_COUNT + 18), (&longest_name, 3), ("b", 0)] {
        let expected: Vec<_> =
            all_keys.iter().filter(|[partition, _]| partition.starts_with(prefix)).cloned().collect();
        assert_eq!(expected.len(), expected_count);
        assert_eq!(export(&["--partitions", prefix]), expected);
        assert_eq!(export(&["--partitions", prefix, "--allow-inconsistent"]), expected);
    }
}

#[test]
fn url_is_refused_as_a_path() {
    let sandbox = support::Sandbox::new();
    for command in ["job results x --output", "run p.py --input=0 -o", "cluster up --data-dir"] {
        sandbox.run_meshvm(&format!("{command} s3://bucket/x")).assert_error("only local paths are supported");
    }
    assert!(!sandbox.get_path("s3:").exists());
}

#[test]
fn cut_is_unchanged_by_a_merge() {
    let bank = Bank::start();
    let id = bank.open_cut(1, CUT_TIMEOUT_MAX);
    let expected = bank.read_cut(id).unwrap();
    bank.test.sandbox.write_file("owners.csv", "partition,key,owner\naccount/1,balance,ada\naccount/1,new,ada\n");
    bank.test.run_client(&["import", "owners.csv", "--merge"]).assert_success();
    let balance = bank.test.run_client(&["get", "account/1", "balance"]).parse_json();
    assert_eq!(balance, json!({"cents": INITIAL_CENTS, "owner": "ada"}));
    bank.assert_cut(id, &expected);
}

#[test]
fn cut_at_the_limit_replaces_only_the_oldest_stalled_one() {
    let bank = Bank::start();
    let shard = bank.client.map().data_shards().next().unwrap();
    let open_cut =
        |id: u128| bank.run_rounds_on(vec![shard], CutOpener::new(CutId(id << 64), CutScope::Records, CUT_TIMEOUT_MAX));
    // The ids descend, so that their order is not that of the ages.
    let mut ids = Vec::from_iter((1..=16).rev().map(open_cut));
    for index in [10, 3, 7] {
        bank.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(ids[index], CutRequest::RenewStalled)))
            .unwrap();
    }
    ids.push(open_cut(17));
    let is_closed = |&index: &usize| {
        let request = CutRequest::Read { partition_prefix: String::new(), start_after: None, limit: Some(1) };
        match bank.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(ids[index], request))) {
            Ok(Response::Operations(OperationResponse::CutPage { .. })) => false,
            Err(ClientError::Refused(RequestError::CutClosed(_))) => true,
            response => panic!("{response:?}"),
        }
    };
    assert_eq!(Vec::from_iter((0..ids.len()).filter(is_closed)), [3]);
}

#[test]
fn export_at_the_limit_replaces_only_the_stalled_one() {
    let bank = Bank::start();
    let create_record = |key: u32| json!({"partition": "large", "key": key.to_string(), "value": "x".repeat(100_000)});
    bank.import_records((0..50).map(create_record));
    bank.runtime.block_on(async {
        let mut exports = Vec::new();
        // With equal timeouts, the exports would report their stalls in any order.
        for cut_timeout in [Duration::from_secs(6)].into_iter().chain([CUT_TIMEOUT_MAX; 16]) {
            let options = ClientOptions { cut_timeout, ..Default::default() };
            let client = Client::connect(&[bank.test.cluster.nodes()[0].address.clone()], options).await.unwrap();
            let mut blocks = client.limit_read_ahead(1).export_records("large");
            exports.push((blocks.next().await.unwrap().unwrap(), blocks));
        }
        let mut row_counts = Vec::new();
        for (mut text, mut blocks) in exports {
            row_counts.push(loop {
                match blocks.next().await {
                    Ok(Some(block)) => text.extend(block),
                    Ok(None) => break Some(str::from_utf8(&text).unwrap().lines().count()),
                    Err(ClientError::Refused(RequestError::CutClosed(_))) => break None,
                    Err(error) => panic!("{error}"),
                }
            });
        }
        assert_eq!((row_counts[0], &row_counts[1..]), (None, &[Some(50); 16][..]));
    });
}

#[test]
fn stalled_export_that_is_not_replaced_returns_all_rows() {
    let bank = Bank::start();
    let create_record = |key: u32| json!({"partition": "large", "key": key.to_string(), "value": "x".repeat(100_000)});
    bank.import_records((0..50).map(create_record));
    bank.runtime.block_on(async {
        let cut_timeout = Duration::from_secs(6);
        let options = ClientOptions { cut_timeout, ..Default::default() };
        let client = Client::connect(&[bank.test.cluster.nodes()[0].address.clone()], options).await.unwrap();
        let mut blocks = client.limit_read_ahead(1).export_records("large");
        let mut text = blocks.next().await.unwrap().unwrap();
        // The stall is reported after one timeout, and only those reports renew the cut during the second.
        tokio::time::sleep(cut_timeout * 5 / 2).await;
        while let Some(block) = blocks.next().await.unwrap() {
            text.extend(block);
        }
        assert_eq!(str::from_utf8(&text).unwrap().lines().count(), 50);
    });
}

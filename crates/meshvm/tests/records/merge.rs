//! `import --merge`.

use meshvm_admin::ClusterOptions;
use meshvm_client::{Client, ClientOptions};
use meshvm_protocol::{Record, RecordRequest, RecordResponse, Response, ShardRequest};
use serde_json::{Value, json};

use crate::imports::{format_record, lock_record, run_command};
use crate::support::{Finished, TestCluster, wait_for_exit};

fn import_rows(
    cluster: &TestCluster,
    options: &str,
    rows: impl IntoIterator<Item = (impl ToString, Value)>,
) -> Finished {
    let lines: String = rows.into_iter().map(|(key, value)| format_record(&key.to_string(), value)).collect();
    cluster.sandbox.write_file("rows.jsonl", lines);
    run_command(cluster, &format!("import rows.jsonl {options}"))
}

#[test]
fn merge_sets_fields_and_keeps_the_others() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let text = "x".repeat(3 << 20);
    import_rows(
        &cluster,
        "",
        [("a", json!({"x": 1, "y": {"z": 2}})), ("number", json!(1)), ("large", json!({"a": text}))],
    )
    .assert_success();
    let rows = [("a", json!({"w": 1, "y": {}})), ("new", json!({"x": 3})), ("a", json!({"v": null}))];
    assert!(!import_rows(&cluster, "--merge", rows).assert_success().stderr.contains("replaced"));
    assert_eq!(run_command(&cluster, "get p a").stdout.trim(), r#"{"x":1,"y":{},"w":1,"v":null}"#);
    assert_eq!(run_command(&cluster, "get p new").parse_json(), json!({"x": 3}));

    import_rows(&cluster, "--merge", [("a", json!(1))]).assert_error(r#"line 1: "value" must be an object"#);
    import_rows(&cluster, "--merge", [("number", json!({}))]).assert_error(r#"cannot merge into key "number""#);
    import_rows(&cluster, "--merge", [("large", json!({"b": text}))]).assert_error("but the limit is");
    assert_eq!(run_command(&cluster, "get p number").parse_json(), 1);
}

#[test]
fn small_batch_is_merged_into_records_that_exceed_a_log_entry() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let text = "x".repeat(1 << 20);
    import_rows(&cluster, "", (10..40).map(|key| (key, json!({"text": text})))).assert_success();
    import_rows(&cluster, "--merge", (10..40).map(|key| (key, json!({"n": key})))).assert_success();
    let records = run_command(&cluster, "scan p").parse_json_lines();
    assert!(
        records.iter().map(|record| record["value"].clone()).eq((10..40).map(|key| json!({"text": text, "n": key})))
    );
}

#[test]
fn merge_waits_for_a_lock() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    import_rows(&cluster, "", [("locked", json!({"x": 1}))]).assert_success();
    lock_record(&cluster);
    cluster.sandbox.write_file("fields.csv", "partition,key,y\np,locked,2\n");
    let merge = cluster.spawn_client(&["import", "fields.csv", "--merge"]);
    cluster.wait_for_health("the merge is blocked", |health| {
        health.nodes.iter().any(|node| node.counters.get("imports_blocked") > Some(&0))
    });
    assert_eq!(run_command(&cluster, "get p locked").parse_json(), json!({"x": 1}));
    run_command(&cluster, "job cancel holder").assert_success();
    wait_for_exit(merge).assert_success();
    assert_eq!(run_command(&cluster, "get p locked").parse_json(), json!({"x": 1, "y": 2}));
}

#[test]
fn repeated_batch_does_not_undo_a_later_write() {
    let (cluster, runtime) = (TestCluster::start(ClusterOptions::new(3)), tokio::runtime::Runtime::new().unwrap());
    let addresses = [cluster.cluster.nodes()[0].address.clone()];
    let client = runtime.block_on(Client::connect(&addresses, ClientOptions::default())).unwrap();
    let send_request =
        |request| runtime.block_on(client.send_request(client.map().locate_partition("p"), request)).unwrap();
    let Response::Records(RecordResponse::ImportOpened { import_id }) =
        send_request(ShardRequest::Records(RecordRequest::OpenImport { nonce: 0 }))
    else {
        panic!()
    };
    let mut value = Vec::new();
    meshvm_document::encode_json(br#"{"x": 1, "y": 1}"#, &mut value).unwrap();
    let records = vec![Record { partition: "p".into(), key: "k".into(), value: value.into() }];
    let request = ShardRequest::Records(RecordRequest::Merge { import_id, batch_index: 0, known_index: 0, records });
    send_request(request.clone());
    import_rows(&cluster, "--merge", [("k", json!({"x": 2}))]).assert_success();
    assert!(matches!(send_request(request), Response::Records(RecordResponse::BatchImported { .. })));
    assert_eq!(run_command(&cluster, "get p k").parse_json(), json!({"x": 2, "y": 1}));
}

//! A node sets its data aside if it is damaged, and only then.

mod support;

use std::fs::File;

use meshvm_admin::{ClusterOptions, NodeHealth};
use meshvm_storage::{LogReplay, SEGMENT_BYTES};
use serde_json::json;

use self::support::{TIMEOUT, TestCluster, assert_private};

#[test]
fn node_whose_store_is_truncated_restarts_itself_and_rebuilds() {
    let node_arguments = vec!["--checkpoint-log-size=64KiB".to_owned()];
    let test = TestCluster::start(ClusterOptions { node_arguments, shard_count: Some(1), ..ClusterOptions::new(3) });
    let records: Vec<_> =
        (0..2000).map(|index| json!({"partition": "p", "key": format!("{index:04}"), "value": index})).collect();
    test.sandbox.write_file("records.jsonl", records.iter().map(|record| format!("{record}\n")).collect::<String>());
    let import_records = || drop(test.run_client(&["import", "records.jsonl"]).assert_success());
    // In the end, no original copy of the records is left.
    for (index, node) in test.cluster.nodes().iter().enumerate() {
        let has_store = |node: &NodeHealth| node.counters.get("checkpoints_written") > Some(&0);
        test.wait_for_health("the node has written a checkpoint", |health| {
            import_records();
            has_store(&health.nodes[index])
        });
        let pid = node.get_pid().unwrap();
        let file = File::options().write(true).open(node.data_directory.join("store/data.mdb")).unwrap();
        file.set_len(0).unwrap();
        test.wait_for_health("the node has moved its data aside", |_| {
            import_records();
            node.data_directory.join("damaged-1").exists()
        });
        test.wait_for_health("the node has rebuilt its replicas", |health| health.is_healthy);
        assert_eq!(node.get_pid().unwrap(), pid);
        assert_eq!(test.run_client(&["export"]).assert_success().parse_json_lines(), records);
        assert_private(&node.data_directory);
    }
    test.run_client(&["export", "--output=export.jsonl"]).assert_success();
    assert_private(&test.sandbox.get_path("export.jsonl"));
}

#[test]
fn node_whose_record_file_is_damaged_or_missing_rebuilds() {
    let test = TestCluster::start(ClusterOptions { shard_count: Some(1), ..ClusterOptions::new(3) });
    let records: Vec<_> =
        (0..2000).map(|index| json!({"partition": "p", "key": format!("{index:04}"), "value": index})).collect();
    test.sandbox.write_file("records.jsonl", records.iter().map(|record| format!("{record}\n")).collect::<String>());
    test.run_client(&["import", "records.jsonl"]).assert_success();
    test.run_client(&["cluster", "compact"]).assert_success();
    // In the end, no original copy of the records is left.
    for (index, node) in test.cluster.nodes().iter().enumerate() {
        node.kill().unwrap();
        let path = node.data_directory.join("store/records").read_dir().unwrap().next().unwrap().unwrap().path();
        let mut content = std::fs::read(&path).unwrap();
        match index {
            0 => content[100] ^= 1,
            _ => content.truncate(content.len() / 2),
        }
        if index < 2 { std::fs::write(&path, content) } else { std::fs::remove_file(&path) }.unwrap();
        test.cluster.start(TIMEOUT).unwrap();
        test.wait_for_health("the node has rebuilt its replicas", |health| health.is_healthy);
        assert!(node.data_directory.join("damaged-1/store/records").exists());
        assert_eq!(test.run_client(&["export"]).assert_success().parse_json_lines(), records);
    }
}

#[test]
fn undecodable_record_with_a_valid_checksum_stops_the_node_and_leaves_its_files() {
    let test = TestCluster::start(ClusterOptions::new(3));
    test.cluster.stop().unwrap();
    let directory = &test.cluster.nodes()[0].data_directory;
    let mut log = LogReplay::open(&directory.join("wal"), 0).unwrap().finish(SEGMENT_BYTES, drop).unwrap();
    log.append(&[0x7f], Default::default());
    log.submit();
    drop(log);
    let read_segment = || std::fs::read(directory.join(format!("wal/{:020}.v4.log", 0))).unwrap();
    let segment = read_segment();
    let arguments = format!("node start --data-dir {}", directory.display());
    test.sandbox.run_meshvm(&arguments).assert_error("an invariant is violated: cannot decode");
    assert!(!directory.join("damaged-1").exists() && read_segment() == segment);
}

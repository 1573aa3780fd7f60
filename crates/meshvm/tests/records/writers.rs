//! `import --writer NAME --epoch N`.

use std::io::Write;

use meshvm_admin::ClusterOptions;
use serde_json::json;

use crate::imports::{format_record, lock_record, run_command, spawn_feed, wait_for_record};
use crate::support::{Finished, TestCluster, wait_for_exit};

const FIRST_EPOCH: [&str; 2] = ["--writer=feed", "--epoch=1"];
const REFUSAL: &str = "has epoch 1, but writer \"feed\" has begun an import with epoch 2";

fn import_value(cluster: &TestCluster, value: &str, options: &str) -> Finished {
    cluster.sandbox.write_file("row.jsonl", format_record("key", json!(value)));
    run_command(cluster, &format!("import row.jsonl {options}"))
}

fn begin_second_epoch(cluster: &TestCluster) {
    run_command(cluster, "import /dev/null --writer feed --epoch 2").assert_success();
}

#[test]
fn empty_import_ends_the_lower_epochs_of_its_writer() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    // The second feed has no row yet for the shard of its late one.
    for (writer, late_partitions) in
        [("open", vec!["p".to_owned()]), ("new", (0..50).map(|index| index.to_string()).collect())]
    {
        let mut feed = spawn_feed(&cluster, &["--writer", writer, "--epoch=1"]);
        let mut input = feed.stdin.take().unwrap();
        input.write_all(format_record(writer, json!("first")).as_bytes()).unwrap();
        wait_for_record(&cluster, writer);
        run_command(&cluster, &format!("import /dev/null --writer {writer} --epoch 2")).assert_success();
        let format_row = |partition| format!("{}\n", json!({"partition": partition, "key": "late", "value": 0}));
        input.write_all(late_partitions.iter().map(format_row).collect::<String>().as_bytes()).unwrap();
        drop(input);
        wait_for_exit(feed).assert_error("has begun an import with epoch 2");
    }
    assert_eq!(run_command(&cluster, "export").assert_success().parse_json_lines().len(), 2);
}

#[test]
fn only_a_lower_epoch_of_the_same_writer_is_refused() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    begin_second_epoch(&cluster);
    for options in ["--writer feed --epoch 2", "--writer other --epoch 0", ""] {
        import_value(&cluster, "current", options).assert_success();
    }
    import_value(&cluster, "late", "--writer feed --epoch 1").assert_error(REFUSAL);
    import_value(&cluster, "late", &format!("--writer {} --epoch 1", "x".repeat(257))).assert_error("the limit is 256");
    assert_eq!(import_value(&cluster, "late", "--writer feed").code, Some(2));
    assert_eq!(wait_for_record(&cluster, "key"), "current");
}

#[test]
fn higher_epoch_ends_a_batch_that_waits_for_a_lock() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    lock_record(&cluster);
    let mut feed = spawn_feed(&cluster, &FIRST_EPOCH);
    feed.stdin.take().unwrap().write_all(format_record("locked", json!("late")).as_bytes()).unwrap();
    cluster.wait_for_health("the batch waits", |health| {
        health.nodes.iter().any(|node| node.counters.get("imports_blocked") > Some(&0))
    });
    begin_second_epoch(&cluster);
    run_command(&cluster, "job cancel holder").assert_success();
    wait_for_exit(feed).assert_error(REFUSAL);
    assert_eq!(run_command(&cluster, "export").assert_success().stdout, "");
}

#[test]
fn epochs_survive_a_restore_into_another_shard_count() {
    let source = TestCluster::start(ClusterOptions::new(3));
    begin_second_epoch(&source);
    let directory = tempfile::tempdir().unwrap();
    let backup = directory.path().join("backup").display().to_string();
    source.run_client(&["backup", &backup]).assert_success();
    let target = TestCluster::start(ClusterOptions { shard_count: Some(5), ..ClusterOptions::new(3) });
    target.run_client(&["restore", &backup]).assert_success();
    import_value(&target, "late", "--writer feed --epoch 1").assert_error(REFUSAL);
    import_value(&target, "current", "--writer feed --epoch 2").assert_success();
}

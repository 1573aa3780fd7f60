//! Imports that are slow, interrupted, blocked or cut off.

use std::io::Write;
use std::net::TcpStream;
use std::process::{Child, Stdio};

use meshvm_admin::{ClusterOptions, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::{Finished, TIMEOUT, TestCluster, wait_for_exit};

pub(crate) fn run_command(cluster: &TestCluster, arguments: &str) -> Finished {
    cluster.run_client(&arguments.split_whitespace().collect::<Vec<_>>())
}

pub(crate) fn format_record(key: &str, value: Value) -> String {
    format!("{}\n", json!({"partition": "p", "key": key, "value": value}))
}

pub(crate) fn spawn_feed(cluster: &TestCluster, options: &[&str]) -> Child {
    let mut command = cluster.cluster.build_client_command();
    command.args(["import", "-"]).args(options).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    cluster.sandbox.scope.spawn_process(&mut command).unwrap()
}

pub(crate) fn wait_for_record(cluster: &TestCluster, key: &str) -> Value {
    let get_record = || cluster.run_client(&["get", "p", key]);
    wait_until(&format!("{key} is stored"), TIMEOUT, || Ok(get_record().code == Some(0))).unwrap();
    get_record().parse_json()
}

/// Starts the job `holder`, which locks the key `locked` until it is cancelled.
pub(crate) fn lock_record(cluster: &TestCluster) {
    let source = "from meshvm import atomic, hop, put\n@atomic\ndef main(_):\n hop('p')\n put('locked', 0)\n \
                  while True: hop('q')";
    cluster.sandbox.write_file("holder.py", source);
    let command = "run holder.py --input 0 --job-id holder --detach --max-hops 4000000000 --gas 1000000000000";
    run_command(cluster, command).assert_success();
    cluster.wait_for_health("the holder has its lock", |health| {
        health.nodes.iter().any(|node| node.gauges.get("stored_footprints") > Some(&0))
    });
}

#[test]
fn feed_is_stored_as_it_arrives_and_sigterm_discards_only_an_incomplete_line() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let mut feed = spawn_feed(&cluster, &["--format=csv", "--column-type=kg=float", "--column-type=cents=int"]);
    let mut input = feed.stdin.take().unwrap();
    input.write_all(b"partition,key,kg,cents,note\np,a,1,,\np,b,1.5,20,\"two\n").unwrap();
    assert_eq!(wait_for_record(&cluster, "a")["kg"], 1.0);
    input.write_all(b"lines\"\np,c,2,30,cut sh").unwrap();
    assert_eq!(wait_for_record(&cluster, "b"), json!({"kg": 1.5, "cents": 20, "note": "two\nlines"}));
    kill_process(Pid::from_child(&feed), Signal::TERM).unwrap();
    wait_for_exit(feed).assert_error("interrupted\nThe rows before this error (2) were imported");
    assert_eq!(run_command(&cluster, "export").assert_success().parse_json_lines().len(), 2);

    let mut feed = spawn_feed(&cluster, &[]);
    feed.stdin.as_mut().unwrap().write_all(format_record("json", json!(1)).as_bytes()).unwrap();
    assert_eq!(wait_for_record(&cluster, "json"), 1);
    wait_for_exit(feed).assert_success();
}

#[test]
fn feed_cannot_change_the_type_of_a_column_whose_cells_are_stored() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    for (key, cells, expected) in [("a", ["", "12"], "'x=int'"), ("b", ["1", "1.5"], "'x=float'")] {
        let mut feed = spawn_feed(&cluster, &["--format=csv"]);
        writeln!(feed.stdin.as_mut().unwrap(), "partition,key,x\np,{key},{}", cells[0]).unwrap();
        wait_for_record(&cluster, key);
        writeln!(feed.stdin.as_mut().unwrap(), "p,late,{}", cells[1]).unwrap();
        wait_for_exit(feed).assert_error(&format!("--column-type {expected}"));
    }
}

#[test]
fn signal_that_precedes_the_end_of_a_feed_discards_its_incomplete_line() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    for (index, signal) in [Signal::TERM, Signal::INT].repeat(3).into_iter().enumerate() {
        let mut feed = spawn_feed(&cluster, &["--format=csv"]);
        write!(feed.stdin.as_mut().unwrap(), "partition,key,cents\np,{index},12345\np,truncated,12").unwrap();
        wait_for_record(&cluster, &index.to_string());
        // The suspended process finds the signal and the end of its input at the same time.
        let pid = Pid::from_child(&feed);
        kill_process(pid, Signal::STOP).unwrap();
        rustix::process::waitpid(Some(pid), rustix::process::WaitOptions::UNTRACED).unwrap();
        kill_process(pid, signal).unwrap();
        drop(feed.stdin.take());
        kill_process(pid, Signal::CONT).unwrap();
        wait_for_exit(feed).assert_error("interrupted\nThe rows before this error (1) were imported");
    }
}

#[test]
fn concurrent_http_feeds_are_stored_before_their_bodies_end() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let address = cluster.cluster.nodes()[0].address.to_string();
    let mut sockets: Vec<_> = (0..10).map(|_| TcpStream::connect(&address).unwrap()).collect();
    for socket in &mut sockets {
        write!(socket, "POST /v1/records HTTP/1.1\r\nHost: {address}\r\nTransfer-Encoding: chunked\r\n\r\n").unwrap();
    }
    for round in 0..2 {
        for (index, socket) in sockets.iter_mut().enumerate() {
            let line = format_record(&format!("{round}/{index}"), json!(index));
            write!(socket, "{:x}\r\n{line}\r\n", line.len()).unwrap();
        }
        (0..10).for_each(|index| assert_eq!(wait_for_record(&cluster, &format!("{round}/{index}")), index));
    }
}

#[test]
fn import_that_times_out_on_a_lock_names_the_key_and_writes_nothing_later() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    lock_record(&cluster);
    cluster.sandbox.write_file("old.jsonl", ["locked", "other"].map(|key| format_record(key, json!("old"))).concat());
    cluster.sandbox.write_file("new.jsonl", format_record("other", json!("new")));
    cluster.sandbox.write_file("last.jsonl", format_record("locked", json!("last")));
    let failure = run_command(&cluster, "import old.jsonl --request-timeout 2");
    assert!(failure.stderr.contains("writes nothing more"), "{failure:?}");
    failure.assert_error(r#"locked key "locked" of partition "p""#);
    for command in ["import new.jsonl", "job cancel holder", "import last.jsonl"] {
        run_command(&cluster, command).assert_success();
    }
    assert_eq!(run_command(&cluster, "get p other").parse_json(), "new");
}

#[test]
fn batch_of_a_killed_import_does_not_overwrite_a_later_import() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    lock_record(&cluster);
    cluster.sandbox.write_file("old.jsonl", ["locked", "other"].map(|key| format_record(key, json!("old"))).concat());
    cluster.sandbox.write_file("new.jsonl", format_record("other", json!("new")));
    cluster.sandbox.write_file("last.jsonl", format_record("locked", json!("last")));
    let mut import = cluster.spawn_client(&["import", "old.jsonl"]);
    cluster.wait_for_health("the batch waits for the lock", |health| {
        health.nodes.iter().any(|node| node.counters.get("imports_blocked") > Some(&0))
    });
    import.kill().unwrap();
    import.wait().unwrap();
    for command in ["import new.jsonl", "job cancel holder", "import last.jsonl"] {
        run_command(&cluster, command).assert_success();
    }
    assert_eq!(run_command(&cluster, "get p other").parse_json(), "new");
}

#[test]
fn import_that_cannot_fence_itself_reports_an_unknown_outcome() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let mut feed = spawn_feed(&cluster, &["--request-timeout", "5"]);
    let mut input = feed.stdin.take().unwrap();
    input.write_all(format_record("a", json!(1)).as_bytes()).unwrap();
    wait_for_record(&cluster, "a");
    cluster.cluster.nodes()[..2].iter().for_each(|node| node.kill().unwrap());
    input.write_all(format_record("b", json!(2)).as_bytes()).unwrap();
    wait_for_exit(feed).assert_error("The outcome of the others is unknown");
}

#[test]
fn launch_conflict_names_the_column_whose_type_changed() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    cluster.sandbox.write_file("echo.py", "def main(row):\n return row");
    cluster.sandbox.write_file("inputs.csv", "id,count,kg\na,1,2\n");
    let command = "run echo.py --inputs inputs.csv --job-id weights";
    run_command(&cluster, command).assert_success();
    cluster.sandbox.write_file("inputs.csv", "id,count,kg\na,1,2\nb,3,2.5\n");
    let failure = run_command(&cluster, command);
    assert!(!failure.stderr.contains(r#"column "count""#), "{failure:?}");
    failure.assert_error(r#""2.5" on line 3 gives the column "kg" the type float"#);
}

//! Slow HTTP clients and finished jobs neither block other requests nor fill a node's memory.

use std::io::{Read, Write};
use std::net::TcpStream;

use meshvm_admin::wait_until;
use rand::SeedableRng;
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;

use super::support::TIMEOUT;
use super::*;

const ECHO_SOURCE: &str = "def main(value):\n    return value\n";

/// Sends a request to node 1, whose body is `missing_bytes` longer than `body`.
fn begin_request(test: &TestCluster, request_line: &str, body: &str, missing_bytes: usize) -> TcpStream {
    let mut socket = TcpStream::connect(&test.cluster.nodes()[0].address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).and(socket.set_write_timeout(Some(TIMEOUT))).unwrap();
    let length = body.len() + missing_bytes;
    write!(
        socket,
        "{request_line} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
    )
    .unwrap();
    socket
}

fn assert_status_ok(mut socket: &TcpStream) {
    let mut status_line = [0; 12];
    socket.read_exact(&mut status_line).unwrap();
    assert_eq!(str::from_utf8(&status_line), Ok("HTTP/1.1 200"));
}

fn format_launch(job_id: &str, program_count: usize, rate: Option<u32>) -> String {
    let inputs = Vec::from_iter((0..program_count).map(|id| json!({"id": id.to_string(), "input": id})));
    json!({"job_id": job_id, "source": ECHO_SOURCE, "inputs": inputs, "rate": rate}).to_string()
}

#[test]
fn slow_launches_and_uploads_block_no_other_request() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let record = format!("{}\n", json!({"partition": "p", "key": "k", "value": "x".repeat(400_000)}));
    let mut sockets = Vec::new();
    for index in 0..6 {
        sockets.push(begin_request(
            test,
            "POST /v1/jobs",
            &format_launch(&format!("slow-{index}"), 20_000, Some(1)),
            0,
        ));
        sockets.push(begin_request(test, "POST /v1/jobs", &format_launch("incomplete", 20_000, None), 1));
        sockets.push(begin_request(test, "POST /v1/records", &record, 1));
        let has_job = || Ok(send_request(test, 0, &format!("GET /v1/jobs/slow-{index}"), "").0 == 200);
        wait_until("the slow launch has begun", TIMEOUT, has_job).unwrap();
    }
    assert_status_ok(&begin_request(test, "POST /v1/check", &json!({"source": ECHO_SOURCE}).to_string(), 0));
    assert_status_ok(&begin_request(test, "POST /v1/records", &record, 0));
    assert_status_ok(&begin_request(test, "POST /v1/jobs", &format_launch("fast", 20_000, None), 0));
    assert_eq!(send_request(test, 0, "GET /v1/jobs/fast/results", "").1.lines().count(), 20_000);
}

#[test]
fn finished_jobs_leave_memory_and_keep_their_counts() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    for program_count in [20, 50] {
        for job_id in 0..10 {
            let launch = format_launch(&job_id.to_string(), program_count, None);
            assert_eq!(send_request(test, 0, "POST /v1/jobs", &launch).0, 200);
            let (_, results) = send_request(test, 0, &format!("GET /v1/jobs/{job_id}/results"), "");
            assert_eq!(results.lines().count(), program_count);
        }
        test.wait_for_health("no job is in memory", |health| {
            health.nodes.iter().all(|node| node.gauges.get("resident_jobs") == Some(&0))
        });
        test.cluster.kill().unwrap();
        test.cluster.start(TIMEOUT).unwrap();
    }
    let status: Value = serde_json::from_str(&send_request(test, 1, "GET /v1/jobs/3", "").1).unwrap();
    assert_eq!(status["status_counts"], json!({"completed": 50}));
}

#[test]
#[cfg(target_os = "linux")]
fn clients_that_stop_reading_results_stay_within_the_memory_budget() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let mut rng = SmallRng::seed_from_u64(1);
    let inputs = (0..4000).map(|id| {
        format!("{}\n", json!({"id": id.to_string(), "input": Alphanumeric.sample_string(&mut rng, 10_000)}))
    });
    test.sandbox.write_file("inputs.jsonl", inputs.collect::<String>());
    test.sandbox.write_file("echo.py", ECHO_SOURCE);
    test.run_client(&["run", "echo.py", "--inputs=inputs.jsonl", "--job-id=large"]).assert_success();

    let sockets = Vec::from_iter((0..100).map(|_| begin_request(test, "GET /v1/jobs/large/results", "", 0)));
    sockets.iter().for_each(assert_status_ok);
    // The others fill their buffers while this one reads ten times as much.
    let mut response = String::new();
    begin_request(test, "GET /v1/jobs/large/results", "", 0).read_to_string(&mut response).unwrap();
    assert_eq!(response.matches("\"completed\"").count(), 4000);
    let pid = test.cluster.nodes()[0].get_pid().unwrap().unwrap();
    let anonymous_bytes = meshvm_procfs::read_memory_bytes(pid, "RssAnon:").unwrap();
    println!("the node has {} MiB", anonymous_bytes >> 20);
    assert!(anonymous_bytes < 512 << 20);
}

#[test]
#[cfg(target_os = "linux")]
fn clients_that_stop_reading_changes_or_conflicts_stay_within_the_memory_budget() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let source = "from meshvm import hop, put\n\ndef main(partition):\n    hop(str(partition))\n    \
                  for index in range(400):\n        put(str(index).zfill(1000), index)\n";
    let inputs = (0..100).map(|id| format!("{}\n", json!({"id": id.to_string(), "input": id})));
    test.sandbox.write_file("inputs.jsonl", inputs.collect::<String>());
    test.sandbox.write_file("write.py", source);
    for job_option in ["--job-id=first", "--job-id=overwriter"] {
        test.run_client(&["run", "write.py", "--inputs=inputs.jsonl", job_option]).assert_success();
    }

    let pid = test.cluster.nodes()[0].get_pid().unwrap().unwrap();
    for request_line in ["GET /v1/jobs/first/changes", "POST /v1/jobs/first/undo?dry_run=true"] {
        let sockets = Vec::from_iter((0..40).map(|_| begin_request(test, request_line, "", 0)));
        sockets.iter().for_each(assert_status_ok);
        // The others fill their buffers while this one reads all 40 MB.
        let mut response = String::new();
        begin_request(test, request_line, "", 0).read_to_string(&mut response).unwrap();
        assert_eq!(response.matches("\"key\"").count(), 40_000);
        let anonymous_bytes = meshvm_procfs::read_memory_bytes(pid, "RssAnon:").unwrap();
        println!("{request_line}: the node has {} MiB", anonymous_bytes >> 20);
        assert!(anonymous_bytes < 512 << 20);
    }
}

#[test]
fn stalled_parquet_downloads_block_no_other_download() {
    let test = &TestCluster::start(ClusterOptions::new(3));
    let mut rng = SmallRng::seed_from_u64(1);
    let records = (0..200).map(|key| {
        format!(
            "{}\n",
            json!({"partition": "p", "key": key.to_string(), "value": Alphanumeric.sample_string(&mut rng, 100_000)})
        )
    });
    test.sandbox.write_file("records.jsonl", records.collect::<String>());
    test.run_client(&["import", "records.jsonl"]).assert_success();
    let begin_download = || {
        let mut socket = begin_request(test, "GET /v1/records?format=parquet", "", 0);
        // The body begins only after the download has had a writer permit.
        socket.read_exact(&mut [0; 4096]).unwrap();
        socket
    };
    let sockets = [(); 3].map(|()| begin_download());
    for mut socket in sockets.iter().rev() {
        let mut response = Vec::new();
        socket.read_to_end(&mut response).unwrap();
        assert!(response.len() > 19_000_000 && response.ends_with(b"PAR1\r\n0\r\n\r\n"));
    }
}

#[test]
#[should_panic(expected = "compiling exceeded the memory budget")]
fn compiling_the_largest_sources_stays_within_the_memory_budget() {
    check_compiler_memory(1, 256);
}

#[test]
fn compiling_several_large_sources_stays_within_the_default_memory_budget() {
    check_compiler_memory(4, 512);
}

fn check_compiler_memory(request_count: usize, budget_mebibytes: u64) {
    let node_arguments = vec![format!("--memory-budget={budget_mebibytes}MiB")];
    let test = &TestCluster::start(ClusterOptions { node_arguments, ..ClusterOptions::new(3) });
    let read_peak_bytes = || {
        let health = test.wait_for_health("node 1 answers", |health| !health.nodes[0].gauges.is_empty());
        health.nodes[0].gauges["peak_rss_bytes"]
    };
    let source = format!("b=1\ndef f():\n{}def main(_): pass", " with b:yield\n".repeat(32_000));
    let initial_bytes = read_peak_bytes();
    std::thread::scope(|scope| {
        for _ in 0..request_count {
            scope.spawn(|| send_request(test, 0, "POST /v1/check", &json!({"source": source}).to_string()));
        }
    });
    let added_bytes = read_peak_bytes() - initial_bytes;
    assert!(added_bytes < budget_mebibytes << 20, "compiling exceeded the memory budget: {added_bytes} bytes");
}

//! A `run` without `--job-id` never fails if its repeat would start a new job, and never succeeds if it would resume.
#![cfg(target_os = "linux")]

mod support;

use std::io::{BufRead, BufReader, Read};

use meshvm_admin::{ClusterOptions, wait_until};
use meshvm_client::{Client, DefinitionArguments, Inputs, RunOptions};
use meshvm_protocol::JobSource;
use rustix::process::{Pid, Signal, kill_process};

use self::support::{TIMEOUT, TestCluster, wait_for_exit};

/// Its result does not fit in a pipe.
const PROGRAM: &str = "
from meshvm import add, hop

def main(request):
    hop('p')
    add('total', 'count', 1)
    return 'x' * 2_000_000
";
const RUN: [&str; 3] = ["run", "count.py", "--input=0"];

fn start_cluster() -> TestCluster {
    let test = TestCluster::start(ClusterOptions::new(3));
    test.sandbox.write_file("count.py", PROGRAM);
    test
}

fn wait_until_launch_is_recorded(test: &TestCluster) {
    wait_until("the launch is recorded", TIMEOUT, || {
        Ok(test.run_client(&["job", "list", "--json"]).assert_success().parse_json()["jobs"][0]["program_count"] == 1)
    })
    .unwrap();
}

#[test]
fn run_that_cannot_print_its_job_id_is_resumed() {
    let test = start_cluster();
    let mut command = test.cluster.build_client_command();
    command.args(RUN).arg("--detach").current_dir(test.sandbox.scope.directory());
    let output = command.stdout(std::fs::File::create("/dev/full").unwrap()).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(test.run_client(&RUN).assert_success().stderr.contains("resuming"));
    assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], 1);
}

#[test]
fn run_whose_stderr_has_no_reader_succeeds() {
    let test = start_cluster();
    for expected_count in [1, 2] {
        let (mut command, (_, stderr)) = (test.cluster.build_client_command(), std::io::pipe().unwrap());
        let output = command.args(RUN).current_dir(test.sandbox.scope.directory()).stderr(stderr).output().unwrap();
        assert_eq!(output.status.code(), Some(0));
        assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], expected_count);
    }
}

#[test]
fn suspended_run_fails_if_another_run_has_resumed_its_job() {
    let test = start_cluster();
    let mut suspended = test.spawn_client(&RUN);
    let mut stdout = suspended.stdout.take().unwrap();
    stdout.read_exact(&mut [0]).unwrap();
    kill_process(Pid::from_child(&suspended), Signal::STOP).unwrap();
    let resumed = test.run_client(&RUN);
    kill_process(Pid::from_child(&suspended), Signal::CONT).unwrap();
    assert!(resumed.assert_success().stderr.contains("resuming"));
    stdout.read_to_end(&mut Vec::new()).unwrap();
    wait_for_exit(suspended).assert_error("has resumed it");
    assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], 1);
}

#[test]
fn resumed_run_over_partitions_ignores_those_that_its_programs_have_created_or_emptied() {
    let test = start_cluster();
    let source = "from meshvm import delete, hop, put\ndef main(request):\n hop(request['partition'])\n delete('k')\n \
                  hop(request['partition'] + '/moved')\n put('k', 1)\n return 'x' * 2_000_000";
    test.sandbox.write_file("move.py", source);
    test.sandbox.write_file("records.jsonl", r#"{"partition": "p/1", "key": "k", "value": 1}"#);
    test.run_client(&["import", "records.jsonl"]).assert_success();
    let run = ["run", "move.py", "--partitions=p/"];
    let mut client = test.spawn_client(&run);
    client.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    wait_until_launch_is_recorded(&test);
    client.kill().unwrap();
    client.wait().unwrap();

    let results = test.run_client(&run).assert_success().parse_json_lines();
    assert_eq!(results.iter().map(|result| &result["id"]).collect::<Vec<_>>(), ["p/1"]);
    assert_eq!(test.run_client(&["export"]).assert_success().parse_json()["partition"], "p/1/moved");
}

#[test]
fn run_that_loses_its_quorum_after_the_last_result_fails_and_is_not_repeated() {
    let test = start_cluster();
    let mut client = test.spawn_client(&[&RUN[..], &["--request-timeout=3"]].concat());
    let mut stdout = client.stdout.take().unwrap();
    stdout.read_exact(&mut [0]).unwrap();
    wait_until_launch_is_recorded(&test);
    // The client has its result, and cannot have confirmed the delivery.
    test.cluster.nodes()[1..].iter().for_each(|node| node.pause().unwrap());
    stdout.read_to_end(&mut Vec::new()).unwrap();
    wait_for_exit(client).assert_error("served no request");
    test.cluster.nodes()[1..].iter().for_each(|node| node.resume().unwrap());

    // The confirmation may have been committed after the client gave up.
    let repeat = test.run_client(&RUN);
    assert!(repeat.stderr.contains(if repeat.code == Some(0) { "resuming" } else { "--new-job" }), "{repeat:?}");
    assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], 1);
}

/// Leaves the cluster as a client does that dies after the first of its two final commits, or after both. Returns the job id.
fn run_until_commit(test: &TestCluster, job_id: Option<String>, is_released: bool) -> String {
    let addresses: Vec<_> = test.cluster.nodes().iter().map(|node| node.address.clone()).collect();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&addresses, Default::default()).await.unwrap();
        let source = JobSource { source: PROGRAM.to_owned(), ..Default::default() };
        let (definition, _) = DefinitionArguments::default().compile_job(source, None).await.unwrap();
        let inputs = Inputs::from_single("0".to_owned(), "0").unwrap();
        let mut run = client.start_run(definition, inputs, RunOptions { job_id, ..Default::default() }).await.unwrap();
        let summary = run.summarize().await.unwrap();
        run.confirm_delivery().await.unwrap();
        if is_released {
            run.release(std::future::pending()).await;
        }
        summary.job_id
    })
}

#[test]
fn successful_run_whose_release_is_lost_is_not_resumed() {
    let test = start_cluster();
    let job_id = run_until_commit(&test, None, false);
    test.run_client(&RUN).assert_error(&format!("--job-id {job_id}"));
    test.run_client(&[&RUN[..], &["--new-job"]].concat()).assert_success();
    assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], 2);
}

#[test]
fn repeat_of_a_run_that_dies_after_its_release_starts_a_new_job() {
    let test = start_cluster();
    run_until_commit(&test, None, true);
    test.run_client(&RUN).assert_success();
    assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], 2);
}

#[test]
fn repeat_with_a_job_id_succeeds_and_writes_nothing_whichever_commit_was_the_last() {
    let test = start_cluster();
    for (run_count, is_released) in [(1, false), (2, true)] {
        let job_id = run_until_commit(&test, Some(format!("job-{run_count}")), is_released);
        test.run_client(&[&RUN[..], &["--job-id", &job_id]].concat()).assert_success();
        assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], run_count);
    }
}

#[test]
fn catchable_signals_during_the_final_commits_do_not_kill_the_run() {
    let test = start_cluster();
    let mut client = test.spawn_client(&RUN);
    let mut stdout = client.stdout.take().unwrap();
    stdout.read_exact(&mut [0]).unwrap();
    wait_until_launch_is_recorded(&test);
    test.cluster.nodes()[1..].iter().for_each(|node| node.pause().unwrap());
    BufReader::new(&mut stdout).skip_until(b'\n').unwrap();
    let signals = [Signal::TERM, Signal::INT, Signal::HUP, Signal::QUIT, Signal::USR1, Signal::ALARM, Signal::XCPU];
    let has_handlers = || {
        assert_eq!(client.try_wait()?, None, "the run has ended without handling the signals");
        let status = std::fs::read_to_string(format!("/proc/{}/status", client.id()))?;
        let mask = status.lines().find_map(|line| line.strip_prefix("SigCgt:")).unwrap();
        let mask = u64::from_str_radix(mask.trim(), 16).unwrap();
        Ok(signals.iter().all(|signal| mask & (1 << (signal.as_raw() - 1)) != 0))
    };
    wait_until("the run handles the signals", TIMEOUT, has_handlers).unwrap();
    signals.iter().for_each(|&signal| kill_process(Pid::from_child(&client), signal).unwrap());
    test.cluster.nodes()[1..].iter().for_each(|node| node.resume().unwrap());

    let finished = wait_for_exit(client);
    if finished.code != Some(0) {
        // An election may outlast the time that a signal leaves for the commits.
        finished.assert_error("has not confirmed the end of the run");
        test.run_client(&RUN);
    }
    assert_eq!(test.run_client(&["get", "p", "total"]).assert_success().parse_json()["count"], 1);
}

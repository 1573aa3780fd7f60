//! Runs that are interrupted, edited, repeated or concurrent.

use std::ops::Range;
use std::process::Child;
use std::time::Duration;

use meshvm_admin::wait_until;
use meshvm_client::{Client, ShardListWriter};
use meshvm_protocol::{JobDefinition, JobEvent, Launch};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::support::{Finished, TIMEOUT, TestCluster, wait_for_exit};
use crate::{
    COUNTER_SOURCE, ENDLESS_STOP_COUNT, count_stops, list_job_ids, run_job, sort_results, spawn_run, start_cluster,
    wait_until_programs_run, write_inputs,
};

/// At `--rate 5`, these take longer to launch than `TIMEOUT`.
const PROGRAM_COUNT: usize = 1000;
const MIGRATION_SOURCE: &str = "
from meshvm import delete, get, hop, put

def main(request):
    hop(request['partition'])
    amount = get('amount')
    delete('amount')
    hop(request['partition'] + '/cents')
    put('amount', amount * 100)
";

pub(crate) fn spawn_command(cluster: &TestCluster, command: &str) -> Child {
    cluster.spawn_client(&command.split_whitespace().collect::<Vec<_>>())
}

pub(crate) fn run_command(cluster: &TestCluster, command: &str) -> Finished {
    wait_for_exit(spawn_command(cluster, command))
}

pub(crate) fn write_ids(cluster: &TestCluster, file_name: &str, ids: impl Iterator<Item = usize>) {
    let format_line = |id| format!("{}\n", json!({"id": format!("{id:04}"), "input": {"stop_count": 2}}));
    cluster.sandbox.write_file(file_name, ids.map(format_line).collect::<String>());
}

pub(crate) fn kill_client(mut client: Child) {
    client.kill().unwrap();
    client.wait().unwrap();
}

fn send_signal(client: &Child, signal: Signal) {
    kill_process(Pid::from_child(client), signal).unwrap();
}

/// Returns a cluster with an interrupted job, and its id.
pub(crate) fn start_interrupted_job(options: &str) -> (TestCluster, String) {
    let cluster = start_cluster(&[2; PROGRAM_COUNT]);
    let client = spawn_run(&cluster, &format!("--rate 5 {options}"));
    wait_until_programs_run(&cluster);
    kill_client(client);
    let job_id = list_job_ids(&cluster).remove(0);
    (cluster, job_id)
}

#[track_caller]
fn assert_refusal(finished: Finished, job_id: &str, reason: &str) {
    assert!(
        finished.stderr.contains(&format!("--job-id {job_id}")) && finished.stderr.contains("--new-job"),
        "{}",
        finished.stderr
    );
    finished.assert_error(reason);
}

pub(crate) fn get_status(cluster: &TestCluster, job_id: &str) -> Value {
    run_command(cluster, &format!("job status {job_id} --json")).assert_success().parse_json()
}

fn get_listed_count(cluster: &TestCluster) -> Value {
    run_command(cluster, "job list --json").assert_success().parse_json()["jobs"][0]["program_count"].clone()
}

#[test]
fn reordered_and_extended_inputs_of_a_commented_program_resume_the_job() {
    let (cluster, job_id) = start_interrupted_job("");
    write_ids(&cluster, "inputs.jsonl", (0..=PROGRAM_COUNT).rev());
    cluster.sandbox.write_file("renamed.py", format!("# A comment.\n{COUNTER_SOURCE}"));
    let finished = run_command(&cluster, "run renamed.py --inputs inputs.jsonl").assert_success();
    assert!(finished.stderr.contains(&format!("resuming job {job_id}")), "{}", finished.stderr);
    sort_results(&finished, PROGRAM_COUNT + 1);
    sort_results(&run_command(&cluster, &format!("job results {job_id}")).assert_success(), PROGRAM_COUNT + 1);
    assert_eq!((count_stops(&cluster), get_listed_count(&cluster)), (2002, json!(1001)));

    run_job(&cluster, "").assert_success();
    assert_eq!((count_stops(&cluster), list_job_ids(&cluster).len()), (4004, 2));
}

#[test]
fn run_that_cannot_resume_an_overlapping_job_is_refused() {
    let (cluster, job_id) = start_interrupted_job("");
    assert_refusal(run_job(&cluster, "--gas 99999"), &job_id, "other code, budgets");
    cluster.sandbox.write_file("counter.py", COUNTER_SOURCE.replace("% 5", "% 6"));
    assert_refusal(run_job(&cluster, ""), &job_id, "other code, budgets");
    cluster.sandbox.write_file("counter.py", COUNTER_SOURCE);
    write_ids(&cluster, "inputs.jsonl", PROGRAM_COUNT - 1..PROGRAM_COUNT + 5);
    assert_refusal(run_job(&cluster, ""), &job_id, "another set of program ids");
    write_inputs(&cluster, &[3; PROGRAM_COUNT]);
    assert_refusal(run_job(&cluster, ""), &job_id, "another input for program");
    assert_refusal(
        run_command(&cluster, r#"run counter.py --id 0000 --input {"stop_count":2}"#),
        &job_id,
        "another set",
    );
    write_inputs(&cluster, &[2; PROGRAM_COUNT]);
    run_command(&cluster, &format!("job cancel {job_id}")).assert_success();
    assert_refusal(run_job(&cluster, ""), &job_id, "was cancelled");
    assert_eq!(list_job_ids(&cluster).len(), 1);

    run_command(&cluster, &format!("job results {job_id}"));
    let stop_count = count_stops(&cluster);
    run_command(&cluster, r#"run counter.py --id 0000 --input {"stop_count":3}"#).assert_success();
    write_ids(&cluster, "others.jsonl", PROGRAM_COUNT..PROGRAM_COUNT + 5);
    run_command(&cluster, "run counter.py --inputs others.jsonl").assert_success();
    sort_results(&run_job(&cluster, "--new-job").assert_success(), PROGRAM_COUNT);
    sort_results(&run_job(&cluster, &format!("--job-id {job_id}")), PROGRAM_COUNT);
    assert_eq!(count_stops(&cluster), stop_count + 3 + 10 + 2000);
}

#[test]
fn simultaneous_runs_create_one_job() {
    let cluster = start_cluster(&[2; PROGRAM_COUNT]);
    let mut clients: Vec<_> = (0..4).map(|_| spawn_run(&cluster, "--rate 5")).collect();
    wait_until("three runs have ended", TIMEOUT, || {
        Ok(clients.iter_mut().filter_map(|client| client.try_wait().unwrap()).count() == 3)
    })
    .unwrap();
    let job_ids = list_job_ids(&cluster);
    assert_eq!(job_ids.len(), 1);
    for mut client in clients {
        match client.try_wait().unwrap() {
            Some(_) => wait_for_exit(client).assert_error(&job_ids[0]),
            None => kill_client(client),
        }
    }
}

#[test]
fn detached_job_refuses_a_repeat_until_its_programs_have_ended() {
    let cluster = start_cluster(&[ENDLESS_STOP_COUNT]);
    let options = "--detach --max-hops 4000000000 --gas 1000000000000";
    let job_id = run_job(&cluster, options).assert_success().stdout.trim().to_owned();
    assert_refusal(run_job(&cluster, options), &job_id, "is still running");
    run_command(&cluster, &format!("job cancel {job_id}")).assert_success();
    run_command(&cluster, &format!("job results {job_id}"));
    assert_ne!(run_job(&cluster, options).assert_success().stdout.trim(), job_id);
}

#[test]
fn job_is_complete_only_when_all_its_submissions_are() {
    let (cluster, job_id) = start_interrupted_job("--job-id batches");
    write_ids(&cluster, "others.jsonl", PROGRAM_COUNT..PROGRAM_COUNT + 10);
    run_command(&cluster, "run counter.py --inputs others.jsonl --job-id batches").assert_success();
    assert_eq!(run_command(&cluster, "job results batches").code, Some(1));
    assert_eq!(get_status(&cluster, &job_id)["is_launch_complete"], false);
    let url = format!("http://{}/v1/jobs/batches/results", cluster.cluster.nodes()[0].address);
    let response = ureq::get(url).config().proxy(None).build().call().unwrap();
    assert_eq!(response.headers()["meshvm-launch-complete"], "false");
    assert_eq!(get_listed_count(&cluster), Value::Null);
    assert_refusal(run_job(&cluster, ""), &job_id, "was started with a job id");
    run_job(&cluster, "--retry-failed batches").assert_error("resume it before a retry");

    // Two other submissions launch the ids of the interrupted one, and a reader waits for the slower.
    let spawn_launcher = |file_name: &str, ids: Range<usize>, rate: u32| {
        write_ids(&cluster, file_name, ids);
        spawn_command(&cluster, &format!("run counter.py --inputs {file_name} --job-id batches --detach --rate {rate}"))
    };
    let launched_count = get_status(&cluster, &job_id)["launched_count"].clone();
    let slow_launcher = spawn_launcher("slow.jsonl", 990..PROGRAM_COUNT, 3);
    wait_until("the slow launcher has begun", TIMEOUT, || {
        Ok(get_status(&cluster, &job_id)["launched_count"] != launched_count)
    })
    .unwrap();
    wait_for_exit(spawn_launcher("fast.jsonl", 0..990, 1_000_000)).assert_success();
    sort_results(&run_command(&cluster, "job results batches").assert_success(), PROGRAM_COUNT + 10);
    wait_for_exit(slow_launcher).assert_success();
    assert_eq!((count_stops(&cluster), get_listed_count(&cluster)), (2020, json!(1010)));
}

#[test]
fn partitions_are_fixed_before_the_first_launch() {
    // These names fill two blocks of ids.
    let partition_count = 2500;
    for options in ["", "--job-id migration"] {
        let cluster = start_cluster(&[]);
        cluster.sandbox.write_file("migrate.py", MIGRATION_SOURCE);
        let format_line = |index| {
            format!("{}\n", json!({"partition": format!("shipment/{index:0450}"), "key": "amount", "value": 12}))
        };
        cluster.sandbox.write_file("records.jsonl", (0..partition_count).map(format_line).collect::<String>());
        run_command(&cluster, "import records.jsonl").assert_success();
        let list_amounts = || -> Vec<_> {
            let records = run_command(&cluster, "export").assert_success().parse_json_lines();
            records.iter().map(|record| record["value"].as_u64().unwrap()).collect()
        };
        run_command(&cluster, &format!("run migrate.py --partitions other/ {options}"))
            .assert_error("no stored partition");
        let command = format!("run migrate.py --partitions shipment/ {options}");
        let client = spawn_command(&cluster, &format!("{command} --rate 5"));
        wait_until("a partition is migrated", TIMEOUT, || Ok(list_amounts().contains(&1200))).unwrap();
        kill_client(client);
        for _ in 0..if options.is_empty() { 1 } else { 2 } {
            assert_eq!(run_command(&cluster, &command).assert_success().parse_json_lines().len(), partition_count);
            assert!(list_amounts() == vec![1200; partition_count]);
        }
        assert_eq!(list_job_ids(&cluster).len(), 1);
    }
}

#[test]
fn late_listing_does_not_replace_the_partitions_of_a_job() {
    let cluster = start_cluster(&[]);
    cluster.sandbox.write_file("migrate.py", MIGRATION_SOURCE);
    cluster.sandbox.write_file("records.jsonl", r#"{"partition": "p/1", "key": "amount", "value": 1}"#);
    run_command(&cluster, "import records.jsonl").assert_success();
    run_command(&cluster, "run migrate.py --partitions p/ --job-id migration").assert_success();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&[cluster.cluster.nodes()[0].address.clone()], Default::default()).await.unwrap();
        let job = client.get_job("migration").await.unwrap();
        assert_eq!(client.map().locate_program(job.number, "p/1"), client.map().locate_partition("p/1"));
        let key = job.launch_operations[0].key;
        let expected = client.find_submission("migration", key).await.unwrap().unwrap();
        let mut writer = ShardListWriter::new(&client, job.number, client.map().locate_partition("p/1/cents"));
        writer.add_partitions("p/", |_| ()).await.unwrap();
        let list = writer.finish().await.unwrap();
        assert_eq!(list.ids.program_count, 1);
        assert_eq!(client.record_shard_lists("migration", key, vec![list]).await.unwrap(), expected);
    });
}

#[test]
fn repeated_sweep_has_no_result_of_another_run_with_its_prefix() {
    let cluster = start_cluster(&[]);
    cluster.sandbox.write_file("read.py", "def main(row):\n return row['partition']");
    cluster.sandbox.write_file("records.jsonl", r#"{"partition": "p/1", "key": "k", "value": 1}"#);
    cluster.sandbox.write_file("other.jsonl", r#"{"id": "p/2", "input": {}}"#);
    run_command(&cluster, "import records.jsonl").assert_success();
    let sweep = || run_command(&cluster, "run read.py --partitions p/ --job-id job").assert_success().parse_json();
    assert_eq!(sweep()["id"], "p/1");
    assert_eq!(run_command(&cluster, "run read.py --inputs other.jsonl --job-id job").code, Some(1));
    assert_eq!(sweep()["id"], "p/1");
}

#[test]
fn finished_purge_can_be_repeated() {
    let cluster = start_cluster(&[]);
    cluster
        .sandbox
        .write_file("purge.py", "from meshvm import delete, hop\ndef main(r):\n hop(r['partition'])\n delete('k')");
    cluster.sandbox.write_file("records.jsonl", r#"{"partition": "p/1", "key": "k", "value": 1}"#);
    run_command(&cluster, "import records.jsonl").assert_success();
    for _ in 0..2 {
        let finished = run_command(&cluster, "run purge.py --partitions p/ --job-id purge").assert_success();
        assert_eq!(finished.parse_json()["id"], "p/1");
    }
}

#[test]
fn overlapping_runs_leave_a_complete_output_and_a_suspended_one_blames_no_shard() {
    let cluster = start_cluster(&[2; 200]);
    let read_output = || std::fs::read_to_string(cluster.sandbox.get_path("results.jsonl")).unwrap_or_default();
    let check_output = || sort_results(&Finished { code: None, stdout: read_output(), stderr: String::new() }, 200);
    let options = "--job-id nightly --output results.jsonl";
    let first = spawn_run(&cluster, &format!("{options} --rate 50 --request-timeout 5"));
    wait_until("a result is written", TIMEOUT, || Ok(!read_output().is_empty())).unwrap();
    // The client is suspended with requests outstanding, for longer than its timeout.
    cluster.cluster.nodes().iter().for_each(|node| node.pause().unwrap());
    std::thread::sleep(Duration::from_millis(100));
    send_signal(&first, Signal::STOP);
    cluster.cluster.nodes().iter().for_each(|node| node.resume().unwrap());
    run_job(&cluster, options).assert_success();
    check_output();
    std::thread::sleep(Duration::from_secs(5));
    send_signal(&first, Signal::CONT);
    let finished = wait_for_exit(first).assert_success();
    assert!(!finished.stderr.contains("shard"), "{}", finished.stderr);
    check_output();
    assert_eq!(count_stops(&cluster), 400);
}

#[test]
fn repeated_launch_request_reports_the_same_new_count() {
    let cluster = start_cluster(&[]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&[cluster.cluster.nodes()[0].address.clone()], Default::default()).await.unwrap();
        let (module, (budget, placement, max_attempts)) =
            (meshvm_compiler::compile(COUNTER_SOURCE).unwrap().into(), Default::default());
        let definition = JobDefinition { module, budget, placement, max_attempts, combiner: None };
        let job = client.create_job("job", definition.clone()).await.unwrap().number;
        for (run_id, expected_count) in [(1, 1), (1, 1), (2, 0)] {
            let (shard, launch) =
                (client.map().locate_program(job, "a"), Launch::new("a".to_owned(), meshvm_document::NIL));
            let new_count = client.launch_batch(shard, job, definition.clone(), vec![launch], Some(run_id)).await;
            assert_eq!(new_count.unwrap(), expected_count);
        }
    });
}

#[test]
fn last_heartbeat_of_a_dead_client_does_not_prevent_the_resumption() {
    let (cluster, job_id) = start_interrupted_job("");
    let addresses: Vec<_> = cluster.cluster.nodes().iter().map(|node| node.address.clone()).collect();
    let repeat = spawn_run(&cluster, "");
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&addresses, Default::default()).await.unwrap();
        // Within the 1.5 s for which the repeated run polls the job's heartbeat count.
        tokio::time::sleep(Duration::from_millis(700)).await;
        client.update_job(&job_id, JobEvent::Heartbeat).await.unwrap();
    });
    sort_results(&wait_for_exit(repeat).assert_success(), PROGRAM_COUNT);
    assert_eq!((list_job_ids(&cluster), count_stops(&cluster)), (vec![job_id], 2000));
}

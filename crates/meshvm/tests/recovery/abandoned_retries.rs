//! Retries of jobs whose programs a recovery has abandoned.

use crate::support::{TIMEOUT, send_request};
use crate::{RECOVER, run_job, start_cluster, start_nodes, wait_for_lost_shards};

const SOURCE: &str = "
from meshvm import get_parameters, hop

def main(is_endless):
    assert is_endless or get_parameters()
    while is_endless or get_parameters() == 2:
        hop('p')
";

#[test]
fn retry_and_repeated_run_fail_if_results_are_missing() {
    let test = &start_cluster(3);
    let run_command = |command: &str| test.run_client(&command.split_whitespace().collect::<Vec<_>>());
    test.sandbox.write_file("program.py", SOURCE);
    let run = "run program.py --max-hops 4000000000 --gas 1000000000000";
    // Job a has a failed and an endless program. Job b has a failed one, whose retry is endless.
    for job_id in ["a", "b"] {
        assert_eq!(run_command(&format!("{run} --job-id {job_id} --input false")).code, Some(1));
    }
    run_command(&format!("{run} --job-id a --id endless --input true --detach")).assert_success();
    run_command("job retry b --parameters 2 --detach").assert_success();
    // A later job logs the commit index of every shard.
    run_job(test, "later").assert_success();
    run_command("cluster wait").assert_success();
    test.cluster.nodes()[1..].iter().for_each(|node| node.wipe().unwrap());
    start_nodes(test);
    wait_for_lost_shards(test, 6);
    test.run_client(&[&RECOVER[..], &["--forget-jobs"]].concat()).assert_success();
    test.cluster.wait_until_healthy(TIMEOUT).unwrap();

    let retry = run_command("job retry a --parameters 1");
    assert_eq!(retry.parse_json()["status"], "completed");
    let repeat = run_command(&format!("{run} --job-id b --input false"));
    for finished in [retry, repeat, run_command("job retry a --detach")] {
        assert!(finished.code == Some(1) && finished.stderr.contains("abandoned 1 "), "{finished:?}");
    }
    assert!(send_request(test, 0, "POST /v1/jobs/a/retry", "").1.contains(r#""unknown_count":1"#));
}

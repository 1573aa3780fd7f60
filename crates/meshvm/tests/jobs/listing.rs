//! `job list`, `job source`, `job delete --older-than` and the retention.

use meshvm_admin::wait_until;
use serde_json::{Value, json};

use crate::repeats::{kill_client, run_command, spawn_command, start_interrupted_job, write_ids};
use crate::support::{TIMEOUT, TestCluster, send_request};
use crate::{ENDLESS_STOP_COUNT, list_job_ids, run_job, start_cluster, write_inputs};

/// Returns the space-separated `fields` of each job that `options` select.
pub(crate) fn list_fields(cluster: &TestCluster, options: &str, fields: &str) -> Value {
    let list = run_command(cluster, &format!("job list --json {options}")).assert_success().parse_json();
    let select_fields = |job: &Value| fields.split(' ').map(|field| job[field].clone()).collect::<Value>();
    list["jobs"].as_array().unwrap().iter().map(select_fields).collect()
}

#[test]
fn list_shows_each_outcome_and_follows_a_resumed_job() {
    let (cluster, _) = start_interrupted_job("--job-id interrupted");
    let run_single = |job_id: &str, stop_count: u64, options: &str| {
        let input = json!({"stop_count": stop_count});
        run_command(&cluster, &format!("run counter.py --job-id {job_id} --input {input} {options}"))
    };
    run_single("completed", 2, "").assert_success();
    run_single("failed", 1, "");
    for job_id in ["cancelled", "running", "deleted"] {
        run_single(job_id, ENDLESS_STOP_COUNT, "--detach --max-hops 4000000000").assert_success();
    }
    for command in ["job cancel cancelled", "job results cancelled", "job delete deleted"] {
        run_command(&cluster, command);
    }
    let ids = ["interrupted", "completed", "failed", "cancelled", "running"];
    // The second list uses the cached counts, after a restart.
    for node in &cluster.cluster.nodes()[..2] {
        let expected = ids.map(|id| json!([id, id, if id == "interrupted" { 1000 } else { 1 }, "counter.py"]));
        assert_eq!(list_fields(&cluster, "", "id outcome planned_count program"), json!(expected));
        node.kill().unwrap();
        cluster.cluster.start(TIMEOUT).unwrap();
    }
    let selected = list_fields(&cluster, "--outcome failed,running", "status_counts created_at_ms finished_at_ms");
    assert_eq!((&selected[0][0], &selected[1][2]), (&json!({"failed": 1}), &Value::Null));
    assert!(selected[0][2].as_u64() > selected[0][1].as_u64(), "{selected}");
    assert_eq!(list_fields(&cluster, "--prefix c --newer-than 1h", "id"), json!([["completed"], ["cancelled"]]));
    for filter in ["--older-than 1h", "--program other.py", "--submitter nobody"] {
        assert_eq!(list_fields(&cluster, filter, "id"), json!([]));
    }
    let page: Value = serde_json::from_str(&send_request(&cluster, 0, "GET /v1/jobs?limit=3", "").1).unwrap();
    assert_eq!((&page["jobs"][2]["id"], &page["next_before"]), (&json!("running"), &json!("failed")));
    assert_eq!(list_fields(&cluster, "--limit 3 --before failed", "id"), json!([["interrupted"], ["completed"]]));

    // A second submission that overlaps the first.
    write_ids(&cluster, "more.jsonl", 500..1500);
    let client = spawn_command(&cluster, "run counter.py --inputs more.jsonl --job-id interrupted --rate 5");
    let describe_job = || list_fields(&cluster, "--prefix interrupted", "outcome planned_count")[0].clone();
    wait_until("the job is running", TIMEOUT, || Ok(describe_job()[0] == "running")).unwrap();
    kill_client(client);
    assert_eq!(describe_job(), json!(["interrupted", 1500]));
    write_inputs(&cluster, &[2; 1500]);
    run_job(&cluster, "--job-id interrupted").assert_success();
    assert_eq!(describe_job(), json!(["completed", 1500]));
}

#[test]
fn old_jobs_are_deleted_unless_they_may_be_continued() {
    let (cluster, interrupted_id) = start_interrupted_job("");
    write_inputs(&cluster, &[ENDLESS_STOP_COUNT]);
    run_job(&cluster, "--job-id running --detach --max-hops 4000000000").assert_success();
    run_command(&cluster, r#"call service counter.py --id 1 --input {"stop_count":2}"#).assert_success();
    write_inputs(&cluster, &[1, 2]);
    run_job(&cluster, "--job-id manual");
    let delete_jobs = |options: &str| {
        run_command(&cluster, &format!("job delete --json {options}")).assert_success().parse_json()["deleted"].clone()
    };
    assert_eq!(delete_jobs("--older-than 1d"), json!([]));
    assert_eq!(delete_jobs("--older-than 0s --dry-run"), json!(["manual"]));
    wait_until("a job is 1 s old", TIMEOUT, || Ok(delete_jobs("--older-than 1s --dry-run") == json!(["manual"])))
        .unwrap();
    assert_eq!(delete_jobs("--older-than 0s"), json!(["manual"]));
    run_command(&cluster, "job delete --older-than 30").assert_error("not a duration");
    run_command(&cluster, "job delete running --dry-run").assert_error("cannot be used with");

    run_job(&cluster, "--job-id automatic");
    run_command(&cluster, "job retention 1s").assert_success();
    cluster.cluster.kill().unwrap();
    cluster.cluster.start(TIMEOUT).unwrap();
    wait_until("a job is deleted", TIMEOUT, || Ok(list_job_ids(&cluster).len() < 4)).unwrap();
    assert_eq!(list_job_ids(&cluster), [&interrupted_id, "running", "service"]);
    assert_eq!(delete_jobs("--older-than 0s --outcome interrupted,running"), json!([interrupted_id]));
}

#[test]
fn source_has_the_imported_modules_and_runs_again() {
    let cluster = start_cluster(&[]);
    let main = "from package.rates import RATE\n\ndef main(request):\n    return RATE * request  # Größe\n\n";
    let module = "from meshvm import get_parameters\nRATE = get_parameters()['rate']\n";
    std::fs::create_dir(cluster.sandbox.get_path("package")).unwrap();
    cluster.sandbox.write_file("package/rates.py", module);
    cluster.sandbox.write_file("price.py", main);
    let run_program = |path: &str, rate: u32| {
        cluster.run_client(&["run", path, "--job-id=a", "--input=2", &format!(r#"--parameters={{"rate": {rate}}}"#)])
    };
    assert_eq!(run_program("price.py", 3).assert_success().parse_json()["value"], 6);
    run_program("price.py", 4).assert_error("already exists with another");

    let source = run_command(&cluster, "job source a --json").assert_success().parse_json();
    assert_eq!((&source["source"], &source["modules"]), (&json!(main), &json!({"package/rates.py": module})));
    run_command(&cluster, "job source a --output copy").assert_success();
    run_program("copy/price.py", 3).assert_success();
    cluster.sandbox.write_file("copy/price.py", "edited");
    run_command(&cluster, "job source a --output copy").assert_error("cannot write copy/price.py");
}

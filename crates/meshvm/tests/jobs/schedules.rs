//! The priority of a job.

use serde_json::Value;

use crate::listing::list_fields;
use crate::repeats::{get_status, run_command};
use crate::start_cluster;
use crate::support::send_request;

#[test]
fn priority_belongs_to_the_job_and_its_retries() {
    let cluster = &start_cluster(&[]);
    let get_priority = |job_id: &str| get_status(cluster, job_id)["priority"].clone();
    cluster.sandbox.write_file("failing.py", "def main(request): 1 / 0");
    run_command(cluster, "run failing.py --input 0 --job-id a --priority high");
    run_command(cluster, "run failing.py --input 0 --job-id a");
    run_command(cluster, "job retry a");
    let retry_id = get_status(cluster, "a")["retries"][0].as_str().unwrap().to_owned();
    assert_eq!([get_priority("a"), get_priority(&retry_id)], ["high"; 2]);

    let status = run_command(cluster, "job set-priority a low --json").assert_success().parse_json();
    assert_eq!((&status["priority"], &status["is_schedule_applied"]), (&"low".into(), &Value::Bool(true)));
    assert_eq!(get_priority(&retry_id), "low");
    assert_eq!(list_fields(cluster, "", "id priority"), serde_json::json!([["a", "low"]]));
    run_command(cluster, "call a --id 1 --input 0 --priority normal");
    assert_eq!([get_priority("a"), get_priority(&retry_id)], ["normal"; 2]);

    for (job_id, priority, expected) in
        [("a", "high", 200), ("a", "urgent", 400), ("b", "low", 404), (&retry_id, "low", 400)]
    {
        let (request, body) = (
            format!("PUT /v1/jobs/{}/priority", job_id.replace('/', "%2F")),
            format!(r#"{{"priority": "{priority}"}}"#),
        );
        assert_eq!(send_request(cluster, 0, &request, &body).0, expected, "{request} {body}");
    }
    assert_eq!(get_priority("a"), "high");
}

//! The HTTP API of real nodes.

#[path = "http_api/isolation.rs"]
mod isolation;
#[path = "http_api/metrics.rs"]
mod metrics;
mod support;

use meshvm_admin::ClusterOptions;
use serde_json::{Value, json};
use support::{TestCluster, send_request};

#[test]
fn any_node_serves_a_job_from_import_to_deletion() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let mut request_count = 0;
    let mut request_json = |request_line: &str, body: &str, expected_status: u16| -> Value {
        request_count += 1;
        let (status, body) = send_request(&cluster, request_count % 3, request_line, body);
        assert_eq!(status, expected_status, "{request_line}: {body}");
        serde_json::from_str(&body).unwrap()
    };
    let record = json!({"partition": "p/1", "key": "k", "value": {"count": 1}});
    let error = &request_json("POST /v1/records", &format!("{record}\n{{"), 400)["error"];
    assert_eq!((&error["line"], &error["record_count"]), (&json!(2), &json!(1)));
    assert_eq!(request_json("GET /v1/records", "", 200), record);
    let csv_import = "POST /v1/records?partition_column=a&key_column=b&column_type=c%3Dstr";
    assert_eq!(request_json(csv_import, "a,b,c\nq,007,1\n", 200)["record_count"], 1);
    assert_eq!(request_json("GET /v1/records?partition=q&limit=5", "", 200)["value"], json!({"c": "1"}));

    let source =
        "from meshvm import add, hop\ndef main(amount):\n    hop('p/1')\n    add('k', 'count', amount)\n    return 7";
    let format_launch =
        |input| json!({"job_id": "a/b", "source": source, "inputs": [{"id": "x", "input": input}]}).to_string();
    assert_eq!(request_json("POST /v1/jobs", &format_launch(10), 200)["new_count"], 1);
    assert_eq!(request_json("POST /v1/jobs", &format_launch(10), 200)["new_count"], 0);
    request_json("POST /v1/jobs", &format_launch(11), 409);
    assert_eq!(request_json("GET /v1/jobs/a%2Fb/results", "", 200)["value"], 7);
    assert_eq!(request_json("GET /v1/record?partition=p/1&key=k", "", 200), json!({"count": 11}));
    request_json("GET /v1/record?partition=p/1&key=other", "", 404);

    assert_eq!(request_json("GET /v1/jobs", "", 200)["jobs"][0]["program_count"], 1);
    assert_eq!(request_json("GET /v1/jobs/a%2Fb", "", 200)["status_counts"], json!({"completed": 1}));
    assert_eq!(request_json("POST /v1/jobs/a%2Fb/cancel", "", 200)["phase"], "cancelled");
    request_json("DELETE /v1/jobs/a%2Fb", "", 200);
    request_json("POST /v1/jobs", &format_launch(10), 410);
    assert_eq!(request_json("GET /v1/cluster", "", 200)["nodes"].as_array().unwrap().len(), 3);

    let (_, metrics) = send_request(&cluster, 1, "GET /metrics", "");
    for expected in
        ["meshvm_node_info{node=\"2\"} 1\n", "\nmeshvm_log_syncs_total ", "meshvm_replica_epoch{shard=\"1\"} "]
    {
        assert!(metrics.contains(expected), "{expected} is missing from {metrics}");
    }
}

#[test]
fn program_imports_its_own_modules_through_http_and_the_command_line() {
    let source = "from rates import Rate\ndef main(count):\n    return Rate(12).split(count)\n";
    let rates = "from dataclasses import dataclass\nfrom meshvm import hop\n@dataclass\nclass Rate:\n    cents: int\n    \
                 def split(self, count):\n        hop('a')\n        return self.cents // count\n";
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let inputs = [json!({"id": "a", "input": 4}), json!({"id": "b", "input": 0})];
    let launch = json!({"job_id": "http", "source": source, "modules": {"rates.py": rates}, "inputs": inputs});
    assert_eq!(send_request(&cluster, 0, "POST /v1/jobs", &launch.to_string()).0, 200);
    let (_, http_results) = send_request(&cluster, 1, "GET /v1/jobs/http/results", "");

    cluster.sandbox.write_file("program.py", source);
    cluster.sandbox.write_file("rates.py", rates);
    cluster.sandbox.write_file("inputs.jsonl", format!("{}\n{}\n", inputs[0], inputs[1]));
    let command_results = cluster.run_client(&["run", "program.py", "--inputs", "inputs.jsonl"]).parse_json_lines();
    for mut results in [http_results.lines().map(|line| serde_json::from_str(line).unwrap()).collect(), command_results]
    {
        results.sort_by_key(|result: &Value| result["id"].to_string());
        assert_eq!(results[0]["value"], 3);
        let traceback = json!([{"function": "main", "line": 3}, {"function": "split", "line": 8, "file": "rates.py"}]);
        assert_eq!(results[1]["error"]["traceback"], traceback);
    }

    let invalid_rates = "Rate = first\nimport os\n";
    let check = json!({"source": source, "modules": {"rates.py": invalid_rates}});
    let response: Value =
        serde_json::from_str(&send_request(&cluster, 2, "POST /v1/check", &check.to_string()).1).unwrap();
    assert_eq!((&response["error"]["file"], &response["error"]["errors"][1]["line"]), (&json!("rates.py"), &json!(2)));
    cluster.sandbox.write_file("rates.py", invalid_rates);
    for position in ["rates.py:1:8", "rates.py:2:8"] {
        cluster.sandbox.run_meshvm("check program.py").assert_error(position);
    }
}

//! `run --dry-run` and `run --partitions` against a real cluster.

mod support;

use std::collections::BTreeMap;

use meshvm_admin::ClusterOptions;
use serde_json::{Value, json};
use support::TestCluster;

/// Reads its own writes between stored records, over several pages and after a second hop.
const SOURCE: &str = "
from meshvm import add, delete, get, hop, put, scan

def main(request):
    hop(request['partition'])
    put('0005x', 'new')
    put('0007', 'replaced')
    delete('0002')
    hop('totals/' + request['partition'])
    add('runs', 'count', 1)
    hop(request['partition'])
    return [get('0002'), get('0007'), get('0008'), get('000'), scan('000', '0001', 7), len(scan()), scan('', '0298')]
";

fn import_records(cluster: &TestCluster, records: impl Iterator<Item = (String, String)>) {
    let format_line = |(partition, key)| format!("{}\n", json!({"partition": partition, "key": key, "value": key}));
    cluster.sandbox.write_file("records.jsonl", records.map(format_line).collect::<String>());
    cluster.run_client(&["import", "records.jsonl"]).assert_success();
}

fn export_records(cluster: &TestCluster) -> BTreeMap<String, Value> {
    let records = cluster.run_client(&["export"]).assert_success().parse_json_lines();
    records.into_iter().map(|record| (format!("{} {}", record["partition"], record["key"]), record)).collect()
}

#[test]
fn dry_run_predicts_the_results_and_writes_of_a_run_and_applies_nothing() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    import_records(&cluster, (0..900).map(|index| (format!("m/{}", index / 300), format!("{:04}", index % 300))));
    cluster.sandbox.write_file("program.py", SOURCE);
    let mut records = export_records(&cluster);
    let run = ["run", "program.py", "--partitions", "m/"];
    let mut predictions = cluster.run_client(&[&run[..], &["--dry-run"]].concat()).assert_success().parse_json_lines();
    assert_eq!(export_records(&cluster), records);
    assert_eq!(cluster.run_client(&["job", "list", "--json"]).parse_json(), json!({"jobs": []}));

    for prediction in &mut predictions {
        let writes = prediction.as_object_mut().unwrap().remove("writes").unwrap();
        for write in writes.as_array().unwrap() {
            let name = format!("{} {}", write["partition"], write["key"]);
            if write["deleted"] == true {
                records.remove(&name)
            } else {
                records.insert(name, write.clone())
            };
        }
    }
    let mut results = cluster.run_client(&run).assert_success().parse_json_lines();
    results.sort_by_key(|result| result["id"].to_string());
    assert_eq!((results.len(), results), (3, predictions));
    assert_eq!(export_records(&cluster), records);

    let failing_source = "from meshvm import atomic, hop, put\n@atomic\ndef main(x):\n hop('a')\n put('k', 1)\n 1 / x";
    cluster.sandbox.write_file("atomic.py", failing_source);
    let failed = cluster.run_client(&["run", "atomic.py", "--input", "0", "--dry-run"]);
    let result = failed.parse_json();
    assert_eq!((failed.code, &result["aborted"], &result["writes"]), (Some(1), &json!(true), &json!([])));
}

#[test]
fn partitions_are_selected_by_prefix() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let mut partitions: Vec<_> = (0..15_000).map(|index| format!("m/{index}")).collect();
    partitions.extend(["", "a", "m", "m/", "m0", "l/100", "n/100", "é/1", &"z".repeat(512)].map(str::to_owned));
    partitions.sort();
    import_records(&cluster, partitions.iter().flat_map(|name| ["", "é"].map(|key| (name.clone(), key.to_owned()))));
    cluster.sandbox.write_file("program.py", "def main(request):\n    return request['partition']");
    for prefix in ["", "m/", "m/149", "é", "zz"] {
        let finished = cluster.run_client(&["run", "program.py", "--dry-run", "--partitions", prefix]);
        let results = finished.assert_success().parse_json_lines();
        let expected = partitions.iter().filter(|name| name.starts_with(prefix));
        assert!(results.iter().map(|result| result["value"].as_str().unwrap()).eq(expected), "prefix {prefix:?}");
    }
    cluster.run_client(&["run", "program.py", "--partitions", "x"]).assert_error("no stored partition");
}

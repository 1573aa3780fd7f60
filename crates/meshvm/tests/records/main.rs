//! `import`, `export`, `get` and `scan` against a real cluster.

mod compaction;
mod imports;
mod merge;
mod sorted_imports;
#[path = "../support/mod.rs"]
mod support;
mod writers;

use meshvm_admin::ClusterOptions;
use serde_json::json;
use support::{TestCluster, wait_for_exit};

#[test]
fn export_and_scan_return_what_was_imported() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    // Each partition spans several responses.
    let format_line = |index: usize| {
        let value = json!({"index": index, "text": "é".repeat(250)});
        json!({"partition": format!("p{}", index / 4000), "key": format!("k{index:05}"), "value": value}).to_string()
    };
    let lines: Vec<_> = (0..12_000).map(format_line).collect();
    let overwritten_line = r#"{"partition": "p0", "key": "k00000", "value": null}"#;
    cluster.sandbox.write_file("records.jsonl", format!("{overwritten_line}\n{}", lines.join("\n")));
    let import = cluster.run_client(&["import", "records.jsonl", "--json"]).assert_success();
    assert!(import.stderr.contains("12001 rows gave 12000 records: 1 replaced an earlier row"), "{import:?}");
    let report = import.parse_json();
    assert_eq!(report["replaced_row_count"], 1);
    assert_eq!(report["record_count"], 12_001);

    let export = cluster.run_client(&["export"]).assert_success();
    let mut exported_lines: Vec<_> = export.stdout.lines().collect();
    exported_lines.sort_unstable();
    assert!(exported_lines == lines);

    for (arguments, expected) in [
        ("scan p1", 4000..8000),
        ("scan p1 --prefix k0500", 5000..5010),
        ("scan p1 --start-after k04009 --limit 3000", 4010..7010),
        ("scan p1 --prefix k05 --start-after a", 5000..6000),
        ("scan p1 --limit 0", 0..0),
        ("scan p", 0..0),
    ] {
        let scan = cluster.run_client(&arguments.split(' ').collect::<Vec<_>>()).assert_success();
        assert!(scan.stdout.lines().eq(&lines[expected]), "{arguments}");
    }
    assert_eq!(cluster.run_client(&["get", "p0", "k00007"]).assert_success().parse_json()["index"], 7);
    assert_eq!(cluster.run_client(&["get", "p0", "k0000"]).code, Some(1));

    let mut export = cluster.spawn_client(&["export"]);
    drop(export.stdout.take());
    let finished = wait_for_exit(export);
    assert_eq!((finished.code, finished.stderr.as_str()), (Some(141), ""));
}

#[test]
fn csv_import_keeps_leading_zeros_and_stops_at_an_invalid_row() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let text = "\u{feff}Parcels\r\nManifest;Tracking;kg;postcode\r\nm1;007;1,5;01234\r\nm1;008\r\nm1;009;2;20095\r\n";
    cluster.sandbox.write_file("parcels.csv", text);
    let arguments = ["import", "parcels.csv", "--partition-column", "manifest", "--key-column", "tracking"];
    cluster.run_client(&arguments).assert_error("parcels.csv, line 4: ");
    let expected = json!({"partition": "m1", "key": "007", "value": {"kg": 1.5, "postcode": "01234"}});
    assert_eq!(cluster.run_client(&["export"]).assert_success().parse_json(), expected);
}

#[test]
fn extensions_choose_the_formats_of_exports_inputs_and_results() {
    let cluster = TestCluster::start(ClusterOptions::new(3));
    let run_command = |arguments: &str| imports::run_command(&cluster, arguments).assert_success();
    cluster.sandbox.write_file("parcels.jsonl", r#"{"manifest": 7, "tracking": "001", "grams": 20}"#);
    cluster.sandbox.write_file("double.py", "def main(record):\n return 2 * record['value']['grams']");
    run_command("import parcels.jsonl --partition-template manifest/{manifest} --key-template parcel/{tracking}");
    for extension in ["parquet", "jsonl.gz", "jsonl.zst"] {
        run_command(&format!("export --partitions manifest/ --output records.{extension}"));
        assert_ne!(std::fs::read(cluster.sandbox.get_path(&format!("records.{extension}"))).unwrap()[0], b'{');
        run_command(&format!(
            "run double.py --inputs records.{extension} --id-template #{{key}} -o results.{extension}"
        ));
        run_command(&format!("import results.{extension} --partition-template {extension} --key-column id"));
        assert_eq!(run_command(&format!("get {extension} #parcel/001")).parse_json()["value"], 40);

        let url = format!("http://{}/v1/records", cluster.cluster.nodes()[0].address);
        let agent = ureq::config::Config::builder().proxy(None).build().new_agent();
        let mut export = agent.get(format!("{url}?partitions=manifest/&format={extension}")).call().unwrap();
        let merge = agent.post(format!("{url}?partition_template={extension}&key_template=%23%7Bkey%7D&merge=true"));
        merge.send(export.body_mut().read_to_vec().unwrap()).unwrap();
        let record = run_command(&format!("get {extension} #parcel/001")).parse_json();
        assert_eq!(json!([record["status"], record["value"]]), json!(["completed", {"grams": 20}]));
    }
}

#[test]
fn inconsistent_export_that_fails_leaves_a_readable_file_in_every_format() {
    let cluster = TestCluster::start(ClusterOptions::new(5));
    let rows: String = (0..200).map(|index| format!("{index},k\n")).collect();
    cluster.sandbox.write_file("records.csv", format!("partition,key\n{rows}"));
    imports::run_command(&cluster, "import records.csv").assert_success();
    cluster.cluster.nodes()[3..].iter().for_each(|node| node.kill().unwrap());
    let names = ["saved.parquet", "saved.jsonl.gz", "saved.jsonl.zst"];
    let exports =
        names.map(|name| cluster.spawn_client(&["export", "--allow-inconsistent", "--request-timeout=8", "-o", name]));
    let destination = TestCluster::start(ClusterOptions::new(3));
    for (name, export) in names.into_iter().zip(exports) {
        assert_eq!(wait_for_exit(export).code, Some(2));
        let import = destination.run_client(&["--json", "import", cluster.sandbox.get_path(name).to_str().unwrap()]);
        assert_ne!(import.assert_success().parse_json()["record_count"], 0, "{name}");
    }
}

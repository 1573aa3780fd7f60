//! The operations of a fixture: a reshard, two backups to a URL, and a launch that is still running.

use meshvm_admin::wait_until;
use serde_json::{Value, json};

use super::{Generator, complete_expectation};
use crate::expectation::{ExpectedOutput, LOCATION_DIRECTORY};
use crate::support::TIMEOUT;

/// At one program per second, their launch lasts much longer than the test.
const LAUNCHED_PARTITION_COUNT: usize = 1000;
const LAUNCH_ARGUMENTS: &str = "run count.py --partitions launch/ --combine --job-id launching";

impl Generator {
    pub(super) fn import_launched_partitions(&mut self) {
        let build_record = |index| json!({"partition": format!("launch/{index}"), "key": "key", "value": 0});
        self.import_records(Vec::from_iter((0..LAUNCHED_PARTITION_COUNT).map(build_record)));
    }

    /// Leaves the earlier jobs at homes that own no partitions, and the saved cursor of the feed in an earlier layout.
    pub(super) fn reshard_cluster(&mut self) {
        let status = self.read_json("cluster reshard --shards 2");
        self.test.wait_for_health("the old shards have deleted their records", |health| !health.is_resharding);
        self.expect_cluster_value(&format!("operation status {}", status["operation_id"].as_str().unwrap()), status);
        self.expect_cluster_value("cluster status", json!({"data_shard_count": 2, "is_resharding": false}));
    }

    /// Writes two restore points, of which the second needs files of the first. Each backup makes the nodes checkpoint.
    pub(super) fn write_url_backups(&mut self) {
        let directory = self.test.sandbox.get_path(LOCATION_DIRECTORY);
        std::fs::create_dir(&directory).unwrap();
        let url = format!("file://{}", directory.display());
        self.run_client(&format!("location add backups {url}"));
        self.run_client(&format!("backup {url}/"));
        self.import_record(json!({"partition": "increment", "key": "key", "value": true}));
        let status = self.read_json(&format!("backup {url}/ --operation-id incremental"));
        assert!(status["uploaded_byte_count"].as_u64() < status["byte_count"].as_u64(), "{status}");
        assert_ne!(status["running_count"], 0, "{status}");
        self.expected.url_backup = Some(Box::new(complete_expectation(&self.expected)));

        self.expect_cluster_value("operation status incremental", status);
        self.expect_cluster_value("location list", json!({"locations": [{"name": "backups", "url": url}]}));
    }

    pub(super) fn start_launch(&mut self) {
        let mut client = self.test.spawn_client(&Vec::from_iter(LAUNCH_ARGUMENTS.split(' ').chain(["--rate=1"])));
        let mut operation = Value::Null;
        wait_until("the launch has begun", TIMEOUT, || {
            operation = self.read_json("operation list")["operations"][0].take();
            Ok(operation["kind"] == "launch" && operation["progress"]["record_count"].as_u64() > Some(0))
        })
        .unwrap();
        client.kill().unwrap();
        client.wait().unwrap();
        let arguments = format!("operation status {}", operation["operation_id"].as_str().unwrap());
        self.expect_cluster_value(&arguments, json!({"kind": "launch", "state": "running"}));
        let value = json!({"combined": LAUNCHED_PARTITION_COUNT, "program_count": LAUNCHED_PARTITION_COUNT});
        self.expected.add_output(LAUNCH_ARGUMENTS, [value]);
    }

    fn expect_cluster_value(&mut self, arguments: &str, value: Value) {
        self.cluster_commands.push((arguments.to_owned(), ExpectedOutput::Values(vec![value])));
    }
}

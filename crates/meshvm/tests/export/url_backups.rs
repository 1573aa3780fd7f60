//! Backups that the nodes write to a URL.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use meshvm_admin::wait_until;
use meshvm_protocol::STEP_OUTPUT_BYTES_MAX;
use serde_json::{Value, json};

use crate::Bank;
use crate::support::TIMEOUT;

/// Returns the contents of all files below `directory`.
pub(crate) fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in std::fs::read_dir(directory).into_iter().flatten().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            files.extend(read_files(&path));
        } else {
            files.insert(path.clone(), std::fs::read(path).unwrap());
        }
    }
    files
}

/// A directory that is a location of several clusters.
pub(crate) struct Location(pub(crate) tempfile::TempDir);

impl Location {
    pub(crate) fn create() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub(crate) fn get_url(&self) -> String {
        format!("file://{}/backups", self.0.path().display())
    }

    pub(crate) fn allow(&self, bank: Bank) -> Bank {
        bank.run_command(&format!("location add shared file://{}", self.0.path().display())).assert_success();
        bank
    }

    pub(crate) fn start_cluster(&self, shard_count: u32) -> Bank {
        self.allow(Bank::start_with_shards(shard_count))
    }

    /// Runs `command` with the URL as its last argument.
    pub(crate) fn run_json(&self, bank: &Bank, command: &str) -> Value {
        bank.run_command(&format!("{command} {} --json", self.get_url())).assert_success().parse_json()
    }
}

impl Bank {
    fn export_sorted(&self) -> Vec<String> {
        let mut lines = Vec::from_iter(self.run_command("export").assert_success().stdout.lines().map(str::to_owned));
        lines.sort();
        lines
    }

    pub(crate) fn import_parcels(&self, indexes: std::ops::Range<usize>, version: usize) {
        let create_record = |index: usize| {
            let value = json!({"version": version, "note": format!("{:x}", index.wrapping_mul(0x9e37_79b9_7f4a_7c15))});
            json!({"partition": format!("parcel/{}", index / 50), "key": format!("{:05}", index % 50), "value": value})
        };
        self.import_records(indexes.map(create_record));
    }

    /// Deletes all records of one partition, which becomes a range tombstone.
    fn delete_partition(&self, index: usize) {
        let source = "def main(name):\n hop(name)\n for index in range(50): delete(str(100000 + index)[1:])";
        self.write_program("delete.py", source);
        self.run_command(&format!(r#"run delete.py --job-id delete-{index} --input "parcel/{index}""#))
            .assert_success();
    }
}

#[test]
fn each_restore_point_is_restored_into_any_shard_count_and_a_prune_keeps_the_latest() {
    let location = Location::create();
    let (source, mut points) = (location.start_cluster(3), Vec::new());
    source.import_parcels(0..20_000, 0);
    for version in 1..=3 {
        source.import_parcels(100 * version..100 * version + 70, version);
        source.delete_partition(20 + version);
        let (earlier_files, summary) = (read_files(location.0.path()), location.run_json(&source, "backup"));
        let mut new_files = read_files(location.0.path());
        new_files.retain(|path, _| !earlier_files.contains_key(path) && path.extension().unwrap() != "json");
        assert_eq!(summary["uploaded_byte_count"], new_files.values().map(Vec::len).sum::<usize>());
        assert!(new_files.values().all(|content| !earlier_files.values().any(|earlier| earlier == content)));
        assert_eq!((&summary["record_count"], &summary["job_count"]), (&json!(20_000 - 50 * version), &json!(version)));
        points.push((summary, source.export_sorted()));
    }
    let [first_bytes, last_bytes] = [0, 2].map(|index| points[index].0["uploaded_byte_count"].as_u64().unwrap());
    assert!(last_bytes < first_bytes / 5, "{last_bytes} of {first_bytes} bytes were uploaded again");
    let ids = Vec::from_iter(points.iter().map(|(summary, _)| summary["restore_point"].as_str().unwrap()));
    let list_ids = || {
        let list = location.run_json(&source, "backup list");
        json!(Vec::from_iter(list["restore_points"].as_array().unwrap().iter().map(|point| &point["restore_point"])))
    };
    assert_eq!(list_ids(), json!(ids));

    let target = location.start_cluster(7);
    assert_eq!(location.run_json(&target, &format!("restore --at {}", ids[0]))["record_count"], 19_950);
    assert!(target.export_sorted() == points[0].1);
    target.run_command("job undo delete-21").assert_success();
    assert_eq!(target.export_sorted().len(), 20_000);

    std::fs::write(location.0.path().join("backups/files/notes.txt"), "not of a backup").unwrap();
    assert_eq!(location.run_json(&source, "backup prune --keep 2")["deleted_restore_points"], json!(ids[..1]));
    assert_eq!(list_ids(), json!(ids[1..]));
    for (shard_count, command, index) in [(2, format!("restore --at {}", ids[1]), 1), (3, "restore".to_owned(), 2)] {
        let target = location.start_cluster(shard_count);
        target
            .run_command(&format!("restore {} --at {}", location.get_url(), ids[0]))
            .assert_error("has no restore point");
        assert_eq!(location.run_json(&target, &command)["restore_point"], ids[index]);
        assert!(target.export_sorted() == points[index].1);
    }
    location.run_json(&source, "backup prune --keep 1");
    let mut files = read_files(&location.0.path().join("backups/files"));
    assert!(files.remove(&location.0.path().join("backups/files/notes.txt")).is_some());
    assert_eq!(points[2].0["byte_count"], files.values().map(Vec::len).sum::<usize>());
}

#[test]
fn damaged_file_is_named_before_anything_is_written_and_the_next_backup_repairs_it() {
    let location = Location::create();
    let (source, target) = (location.start_cluster(2), location.start_cluster(1));
    source.import_parcels(0..2000, 0);
    source.delete_partition(0);
    location.run_json(&source, "backup");
    let restore = || target.run_command(&format!("restore {}", location.get_url()));
    let files = read_files(location.0.path());
    for (path, content) in &files {
        let (name, mut changed) = (path.file_name().unwrap().to_str().unwrap(), content.clone());
        changed[content.len() / 3] ^= 1;
        for damaged in [&changed[..], &content[..content.len() / 2]] {
            std::fs::write(path, damaged).unwrap();
            restore().assert_error(&format!("{name} is damaged"));
        }
        std::fs::remove_file(path).unwrap();
        restore().assert_error(&if name.ends_with("json") {
            "has no restore point".to_owned()
        } else {
            format!("{name} is missing")
        });
        std::fs::write(path, content).unwrap();
    }
    assert_eq!(target.export_sorted().len(), 0);

    let (path, content) = files
        .iter()
        .filter(|(path, _)| path.extension().unwrap() == "records")
        .max_by_key(|file| file.1.len())
        .unwrap();
    std::fs::remove_file(path).unwrap();
    source.run_command(&format!("backup prune {} --keep 1", location.get_url())).assert_error("is missing");
    std::fs::write(path, vec![0; content.len()]).unwrap();
    location.run_json(&source, "backup");
    restore().assert_success();
    assert!(target.export_sorted() == source.export_sorted());
}

#[test]
fn damaged_latest_restore_point_neither_hides_the_earlier_one_nor_lets_a_prune_delete_it() {
    let location = Location::create();
    let (bank, url) = (location.start_cluster(2), location.get_url());
    bank.import_parcels(0..1000, 0);
    let first_id = location.run_json(&bank, "backup")["restore_point"].clone();
    let earlier_files = read_files(location.0.path());
    bank.delete_partition(0);
    location.run_json(&bank, "backup");
    for (path, content) in read_files(location.0.path()).iter().filter(|file| !earlier_files.contains_key(file.0)) {
        let message = format!("{} is damaged", path.file_name().unwrap().display());
        std::fs::write(path, vec![0; content.len()]).unwrap();
        bank.run_command(&format!("backup prune {url} --keep 1")).assert_error(&message);
        let output = bank.run_command(&format!("backup list {url} --json")).assert_success();
        assert_eq!(output.parse_json()["restore_points"][0]["restore_point"], first_id);
        assert_eq!(output.stderr.contains(&message), path.extension().unwrap() == "json", "{}", output.stderr);
        std::fs::write(path, content).unwrap();
    }
    // The files have other modification times, as after a copy.
    assert_eq!(location.run_json(&bank, "backup prune --keep 1")["deleted_restore_points"], json!([first_id]));
}

#[test]
fn damage_that_changes_no_version_stops_a_prune_and_is_repaired_by_the_next_backup() {
    let location = Location::create();
    let (source, target) = (location.start_cluster(1), location.start_cluster(1));
    source.import_parcels(0..1000, 0);
    source.delete_partition(0);
    location.run_json(&source, "backup");
    location.run_json(&source, "backup");
    for (path, mut content) in read_files(&location.0.path().join("backups/files")) {
        let (modification_time, offset) = (path.metadata().unwrap().modified().unwrap(), content.len() / 2);
        content[offset] ^= 1;
        std::fs::write(&path, content).unwrap();
        std::fs::File::open(&path).unwrap().set_modified(modification_time).unwrap();
    }
    let files = read_files(location.0.path());
    source.run_command(&format!("backup prune {} --keep 1", location.get_url())).assert_error("is damaged");
    assert!(read_files(location.0.path()) == files);
    let summary = location.run_json(&source, "backup");
    assert_eq!(summary["uploaded_byte_count"], summary["byte_count"]);
    location.run_json(&source, "backup prune --keep 1");
    location.run_json(&target, "restore");
    assert!(target.export_sorted() == source.export_sorted());
}

#[test]
fn restore_point_whose_file_names_exceed_the_output_of_a_step_does_not_refuse_the_next_backup() {
    let location = Location::create();
    let bank = location.start_cluster(1);
    bank.import_parcels(0..1000, 0);
    let first_summary = location.run_json(&bank, "backup");
    let (path, content) = read_files(&location.0.path().join("backups/points")).pop_first().unwrap();
    let mut manifest: Value = meshvm_client::decode_manifest(&content, "the manifest").unwrap();
    let create_file = |index| json!({"name": format!("files/{}/{index}", "x".repeat(4096)), "byte_count": 1});
    manifest["catalog_files"].as_array_mut().unwrap().extend((0..STEP_OUTPUT_BYTES_MAX / 4096).map(create_file));
    std::fs::write(path, meshvm_client::encode_manifest(&manifest).unwrap()).unwrap();
    let summary = location.run_json(&bank, "backup");
    assert!(summary["uploaded_byte_count"].as_u64() < first_summary["uploaded_byte_count"].as_u64(), "{summary}");
}

#[test]
fn running_programs_continue_after_a_restore_from_a_url_through_the_loss_of_each_node() {
    let location = Location::create();
    let source = location.allow(Bank::start_with_running_programs());
    source.import_parcels(0..20_000, 0);
    let target = location.start_cluster(5);
    for (bank, command) in [(&source, "backup"), (&target, "restore")] {
        location.run_json(bank, &format!("{command} --operation-id {command} --detach"));
        for node in bank.test.cluster.nodes() {
            node.kill().unwrap();
            bank.test.cluster.start(TIMEOUT).unwrap();
        }
        assert_eq!(location.run_json(bank, &format!("{command} --operation-id {command}"))["running_count"], 12);
    }
    assert!(location.run_json(&target, "restore")["notice"].is_string());
    target.open_gate();
    assert_eq!(target.run_command("job results walk").assert_success().parse_json_lines().len(), 12);
    assert_eq!(target.read_counts(), json!([60 * 12, 12]));
    assert_eq!(target.export_sorted().iter().filter(|line| line.contains("parcel/")).count(), 20_000);
}

#[test]
fn restore_onto_records_needs_overwrite_and_keeps_the_others() {
    let location = Location::create();
    let bank = location.start_cluster(2);
    bank.import_parcels(0..1000, 0);
    bank.delete_partition(0);
    location.run_json(&bank, "backup");
    let expected = bank.export_sorted();
    bank.import_parcels(500..1100, 1);
    bank.run_command(&format!("restore {}", location.get_url())).assert_error("--overwrite");
    location.run_json(&bank, "restore --overwrite");
    let (restored, kept): (Vec<_>, Vec<_>) = bank.export_sorted().into_iter().partition(|line| expected.contains(line));
    assert_eq!((restored.len(), kept.len()), (950, 100));
}

#[test]
fn backup_excludes_a_prune_and_leaves_nothing_if_it_is_cancelled() {
    let location = Location::create();
    let bank = location.start_cluster(2);
    bank.import_parcels(0..1000, 0);
    location.run_json(&bank, "backup");
    let files = read_files(location.0.path());
    // The backup waits while the shards have no room for its cut.
    (0..16).for_each(|id| _ = bank.open_cut(id, meshvm_protocol::CUT_TIMEOUT_MAX));
    location.run_json(&bank, "backup --operation-id waiting --detach");
    for command in ["backup prune --keep 1", "backup", "restore --overwrite"] {
        bank.run_command(&format!("{command} {}", location.get_url())).assert_error("waiting");
    }
    assert_eq!(location.run_json(&bank, "backup list")["restore_points"].as_array().unwrap().len(), 1);
    bank.run_command("operation cancel waiting").assert_success();
    assert!(read_files(location.0.path()) == files);
    let prune = || Ok(bank.run_command(&format!("backup prune --keep 1 {}", location.get_url())).code == Some(0));
    wait_until("the URL is free", TIMEOUT, prune).unwrap();
}

#[test]
fn backup_has_no_locations_and_no_backups_with_generated_ids() {
    let location = Location::create();
    let (source, target) = (location.start_cluster(1), Bank::start_with_shards(1));
    location.run_json(&source, "backup");
    target.test.run_client(&["restore", &source.create_backup("directory")]).assert_success();
    assert_eq!(target.run_command("location list --json").parse_json(), json!({"locations": []}));
    assert_eq!(target.run_command("operation list --json").parse_json(), json!({"operations": []}));
}

#[test]
fn invalid_arguments_are_refused() {
    let location = Location::create();
    let (bank, url) = (location.start_cluster(1), location.get_url());
    for (command, message) in [
        ("backup file:///elsewhere".to_owned(), "location"),
        ("backup directory --detach".to_owned(), "need a URL"),
        ("restore directory --at 1".to_owned(), "needs a URL"),
        (format!("restore {url}"), "has no restore point"),
        (format!("backup prune {url} --keep 1"), "has no restore point"),
        (format!("backup prune {url} --keep 0"), "--keep"),
        (format!("backup --detach prune {url} --keep 1"), "directly"),
    ] {
        bank.run_command(&command).assert_error(message);
    }
    assert_eq!(location.run_json(&bank, "backup list"), json!({"restore_points": []}));
    assert_eq!(location.run_json(&bank, "backup")["record_count"], 0);
    assert_eq!(location.run_json(&bank, "restore")["record_count"], 0);
}

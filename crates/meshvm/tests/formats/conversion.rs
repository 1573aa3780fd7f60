//! Crashes while a node moves the records of a released format from its store to record files.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::process::Command;

use meshvm_storage::Store;

use super::support::{Sandbox, build_command, wait_for_exit};
use super::{NODE_COUNT, RestoredCluster, check_cluster, get_fixture_path};

/// The offset of the key space in the keys of a table, and that of records.
const SPACE_OFFSET: usize = 5;
const RECORD_SPACE: u8 = 1;

/// Starts the node in `directory` until it serves or reaches the call `crash_index`, and returns whether it has crashed.
fn start_and_crash(sandbox: &Sandbox, directory: &str, options: &str, crash_index: Option<usize>) -> bool {
    let mut command = build_command(format!("node start --data-dir {directory} {options}").split_whitespace());
    command.env("LD_PRELOAD", sandbox.get_path("crashing_disk.so"));
    command.env("CRASH_INDEX", crash_index.map_or("-1".to_owned(), |index| index.to_string()));
    let node = sandbox.spawn_command(&mut command).wait_with_output().unwrap();
    assert!(matches!(node.status.code(), Some(0 | 9)), "{}", String::from_utf8_lossy(&node.stderr));
    assert!(!sandbox.get_path(directory).join("damaged-1").exists(), "{}", String::from_utf8_lossy(&node.stderr));
    !node.status.success()
}

fn read_entries(sandbox: &Sandbox, directory: &str) -> Vec<(Vec<u8>, Vec<u8>)> {
    let snapshot = Store::open(&sandbox.get_path(directory).join("store")).unwrap().take_snapshot().unwrap();
    let entries = snapshot.scan(&[]).unwrap().map(Result::unwrap);
    entries.map(|(key, value)| (key.to_vec(), value.to_vec())).collect()
}

fn count_records(sandbox: &Sandbox, directory: &str) -> usize {
    let entries = read_entries(sandbox, directory);
    entries.iter().filter(|(key, _)| key[0] == b't' && key[SPACE_OFFSET] == RECORD_SPACE).count()
}

/// A name is the hash of the file's content.
fn list_record_files(sandbox: &Sandbox, directory: &str) -> BTreeSet<OsString> {
    let files = sandbox.get_path(directory).join("store/records").read_dir().unwrap();
    files.map(|file| file.unwrap().file_name()).collect()
}

fn copy_first_node(sandbox: &Sandbox) {
    wait_for_exit(sandbox.spawn_command(Command::new("sh").args(["-c", "rm -rf copy && cp -r node-1 copy"])))
        .assert_success();
}

fn crash_at_every_call(sandbox: &Sandbox, options: &str) {
    sandbox.compile_library("crashing_disk", include_str!("../support/crashing_disk.c"));
    copy_first_node(sandbox);
    assert!(count_records(sandbox, "copy") > 0);
    start_and_crash(sandbox, "copy", options, None);
    assert_eq!(count_records(sandbox, "copy"), 0);
    let expected = (read_entries(sandbox, "copy"), list_record_files(sandbox, "copy"));
    // A return to the earlier release by a copy over the directory leaves the record files of the first conversion.
    wait_for_exit(sandbox.spawn_command(Command::new("cp").args(["-r", "node-1/.", "copy"]))).assert_success();
    start_and_crash(sandbox, "copy", options, None);
    assert!((read_entries(sandbox, "copy"), list_record_files(sandbox, "copy")) == expected);
    for crash_index in 0.. {
        copy_first_node(sandbox);
        if !start_and_crash(sandbox, "copy", options, Some(crash_index)) {
            assert!(crash_index > 4 * expected.1.len(), "the conversion has made only {crash_index} calls");
            break;
        }
        start_and_crash(sandbox, "copy", options, None);
        let actual = (read_entries(sandbox, "copy"), list_record_files(sandbox, "copy"));
        assert!(actual == expected, "the store differs after a crash at call {crash_index}");
    }
    // The cluster then starts from directories that have had many crashes.
    for node in 1..=NODE_COUNT {
        let mut crash_indexes = (node..).step_by(node);
        while start_and_crash(sandbox, &format!("node-{node}"), options, crash_indexes.next()) {}
    }
}

#[test]
fn conversion_of_version_1_survives_a_crash_at_every_call() {
    check_cluster(&RestoredCluster::start_after(&get_fixture_path(1), crash_at_every_call));
}

#[test]
fn conversion_of_version_2_survives_a_crash_at_every_call() {
    check_cluster(&RestoredCluster::start_after(&get_fixture_path(2), crash_at_every_call));
}

#[test]
fn conversion_of_version_3_survives_a_crash_at_every_call() {
    check_cluster(&RestoredCluster::start_after(&get_fixture_path(3), crash_at_every_call));
}

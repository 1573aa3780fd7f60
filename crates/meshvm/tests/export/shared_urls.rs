//! Backups at a URL that other clusters, programs and users can reach too.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use meshvm_admin::wait_until;
use serde_json::{Value, json};

use crate::Bank;
use crate::support::TIMEOUT;
use crate::url_backups::{Location, read_files};

#[test]
fn backup_fails_if_another_cluster_adds_a_restore_point_meanwhile() {
    let location = Location::create();
    let (first, second) = (location.start_cluster(1), location.start_cluster(1));
    first.import_parcels(0..100, 0);
    let cuts = first.start_blocked_backup(&location, "late");
    let id = location.run_json(&second, "backup")["restore_point"].clone();
    let files = read_files(location.0.path());
    first.close_cuts(cuts);
    let message = format!("another backup has written {}/points/{}.json", location.get_url(), id.as_str().unwrap());
    first.run_command(&format!("backup {} --operation-id late", location.get_url())).assert_error(&message);
    assert!(read_files(location.0.path()) == files);
    assert_eq!(location.run_json(&first, "backup")["record_count"], 100);
}

/// A prune of another cluster may still be deleting the files of either one.
#[test]
fn restore_points_with_one_number_are_kept_together_and_share_no_file_with_a_later_one() {
    let location = Location::create();
    let bank = location.start_cluster(1);
    bank.import_parcels(0..100, 0);
    let id = location.run_json(&bank, "backup")["restore_point"].as_str().unwrap().to_owned();
    let points = location.0.path().join("backups/points");
    fs::copy(points.join(format!("{id}.json")), points.join("000001-ffffffff.json")).unwrap();
    assert_eq!(location.run_json(&bank, "backup prune --keep 1")["deleted_restore_points"], json!([]));
    let summary = location.run_json(&bank, "backup");
    assert_eq!(summary["uploaded_byte_count"], summary["byte_count"]);
    let expected_ids = json!([id, "000001-ffffffff"]);
    assert_eq!(location.run_json(&bank, "backup prune --keep 1")["deleted_restore_points"], expected_ids);
}

/// Returns the command, once its operation has verified the files of the restore point `id`.
fn start_verified_restore(location: &Location, target: &Bank, id: &Value, operation_id: &str) -> String {
    let command = format!("restore --overwrite --at {} --operation-id {operation_id}", id.as_str().unwrap());
    location.run_json(target, &format!("{command} --detach"));
    let has_verified = || {
        let progress = target.runtime.block_on(target.client.read_operation(operation_id))?.progress;
        Ok(progress.step == "verification" && progress.finished_task_count == progress.task_count)
    };
    wait_until("the restore has verified the files", TIMEOUT, has_verified).unwrap();
    command
}

#[test]
fn prune_keeps_the_restore_point_of_an_incomplete_restore_until_its_repeat() {
    let location = Location::create();
    let (target, other) = (location.start_cluster(1), location.start_cluster(1));
    target.import_parcels(0..100, 0);
    let id = location.run_json(&target, "backup")["restore_point"].clone();
    target.import_parcels(0..100, 1);
    target.start_endless_service();
    start_verified_restore(&location, &target, &id, "failed");
    let files = read_files(location.0.path()).into_iter().filter(|(path, _)| path.extension().unwrap() == "records");
    let files = Vec::from_iter(files);
    files.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    target.run_command("job cancel service").assert_success();
    target.run_command("operation status failed --wait");
    assert!(target.test.cluster.get_health().to_string().contains("incomplete restore"));
    files.iter().for_each(|(path, content)| fs::write(path, content).unwrap());

    location.run_json(&other, "backup");
    assert_eq!(location.run_json(&other, "backup prune --keep 1")["deleted_restore_points"], json!([]));
    location.run_json(&target, &format!("restore --overwrite --at {}", id.as_str().unwrap()));
    assert_eq!(target.run_command("get parcel/0 00000").assert_success().parse_json()["version"], 0);
    assert_eq!(location.run_json(&other, "backup prune --keep 1")["deleted_restore_points"], json!([id]));
}

#[test]
fn prune_keeps_the_restore_point_that_another_cluster_is_restoring() {
    let location = Location::create();
    let (target, other) = (location.start_cluster(1), location.start_cluster(1));
    target.import_parcels(0..100, 0);
    let id = location.run_json(&target, "backup")["restore_point"].clone();
    target.import_parcels(0..100, 1);
    // A restore waits for this job after it has verified the files, and before it loads them.
    target.start_endless_service();
    let start_restore = |operation_id| start_verified_restore(&location, &target, &id, operation_id);
    start_restore("cancelled");
    target.run_command("operation cancel cancelled").assert_success();
    let command = start_restore("completed");
    location.run_json(&other, "backup");
    let summary = location.run_json(&other, "backup prune --keep 1");
    assert_eq!((&summary["deleted_restore_points"], &summary["deleted_file_count"]), (&json!([]), &json!(0)));
    assert_eq!(summary["warnings"].as_array().unwrap().len(), 1);

    // As if a prune had deleted the manifest just after the restore had found it.
    fs::remove_file(location.0.path().join(format!("backups/points/{}.json", id.as_str().unwrap()))).unwrap();
    assert_eq!(location.run_json(&other, "backup prune --keep 1")["deleted_file_count"], 0);
    target.run_command("job cancel service").assert_success();
    assert_eq!(location.run_json(&target, &command)["record_count"], 100);
    assert_eq!(target.run_command("get parcel/0 00000").assert_success().parse_json()["version"], 0);
    assert_ne!(location.run_json(&other, "backup prune --keep 1")["deleted_file_count"], 0);
}

#[test]
fn backup_and_prune_delete_only_files_that_a_backup_writes() {
    let location = Location::create();
    let bank = location.start_cluster(1);
    let id = location.run_json(&bank, "backup")["restore_point"].as_str().unwrap().to_owned();
    let (root, hash) = (location.0.path().join("backups"), "0123456789abcdef".repeat(2));
    let other_names = [
        format!("{hash}.jobs#1"),
        format!("photos/{hash}.jpg#1"),
        format!("other/files/{id}/{hash}.records#1"),
        format!("files/{hash}.jpg#1"),
        format!("files/{id}/notes.txt"),
        format!("points/{id}.txt#1"),
    ];
    let own_name = format!("files/{id}/{hash}.records#1");
    for path in other_names.iter().chain([&own_name]).map(|name| root.join(name)) {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, "content").unwrap();
    }
    location.run_json(&bank, "backup");
    location.run_json(&bank, "backup prune --keep 1");
    let missing_names = other_names.iter().chain([&own_name]).filter(|name| !root.join(name).exists());
    assert_eq!(Vec::from_iter(missing_names), [&own_name]);
}

/// Returns the union of the permissions of `path` and of all that is below it.
fn collect_permissions(path: &Path) -> u32 {
    let entries = fs::read_dir(path).into_iter().flatten();
    let mode = path.metadata().unwrap().permissions().mode() & 0o777;
    entries.fold(mode, |mode, entry| mode | collect_permissions(&entry.unwrap().path()))
}

#[test]
fn only_the_owner_can_read_backups_and_exports_unless_their_directory_is_shared_with_its_group() {
    let location = Location::create();
    let bank = location.start_cluster(1);
    bank.import_parcels(0..100, 0);
    let (root, shared) = (location.0.path(), location.0.path().join("shared"));
    let commands = ["backup ", "backup file://", "export --output ", "export --output file://"];
    for (index, command) in commands.into_iter().enumerate() {
        bank.run_command(&format!("{command}{}/{index}", root.display())).assert_success();
        assert_eq!(collect_permissions(&root.join(index.to_string())) & 0o077, 0, "{command}");
    }
    fs::create_dir(&shared).unwrap();
    let umask_mode = shared.metadata().unwrap().permissions().mode();
    fs::set_permissions(&shared, Permissions::from_mode(0o2770)).unwrap();
    bank.run_command(&format!("export --output file://{}/export", shared.display())).assert_success();
    let modes = Vec::from_iter(read_files(&shared).into_keys().map(|path| collect_permissions(&path)));
    assert!(!modes.is_empty() && modes.iter().all(|&mode| mode == 0o660 & umask_mode), "{modes:?}");
}

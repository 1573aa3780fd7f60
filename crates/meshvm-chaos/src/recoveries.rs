//! `cluster recover` from a disk that is from the middle of operations, a feed and a job of trees, and then `restore --overwrite`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use meshvm_admin::{LocalCluster, wait_until};
use meshvm_serializability::undo::RecordName;
use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use serde_json::{Value, json};

use crate::clients::Clients;
use crate::trees::write_tree_job;
use crate::undo::{export_values, import_values, read_output};
use crate::url_exports::add_location;
use crate::url_imports::format_rows;

const STATE_PREFIX: &str = "state/";
const IMPORT_PREFIX: &str = "imported/";
const PARTITION_COUNT: usize = 12;
const KILL_DELAY_MAX: Duration = Duration::from_millis(20);

fn list_states(value: &str) -> Vec<(RecordName, Value)> {
    let create_name = |index| RecordName { partition: format!("{STATE_PREFIX}{index:02}"), key: "key".to_owned() };
    (0..PARTITION_COUNT).map(|index| (create_name(index), json!(value))).collect()
}

fn read_files(directory: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in walkdir::WalkDir::new(directory) {
        let entry = entry?;
        if entry.file_type().is_file() {
            files.insert(entry.path().to_owned(), fs_err::read(entry.path())?);
        }
    }
    Ok(files)
}

fn run_json(clients: &Clients<'_>, command_line: &str) -> Result<Value> {
    Ok(read_output(clients, &format!("{command_line} --json"), 0)?.pop().unwrap_or_default())
}

/// Returns the statuses of all operations, once they have ended.
fn wait_for_operations(clients: &Clients<'_>, timeout: Duration) -> Result<Vec<Value>> {
    let mut statuses = Vec::<Value>::new();
    wait_until("the operations have ended", timeout, || {
        statuses = serde_json::from_value(run_json(clients, "operation list")?["operations"].take())?;
        Ok(statuses.iter().all(|status| status["state"] != "running" && status["state"] != "aborting"))
    })?;
    Ok(statuses)
}

/// Returns the number of operations that the recovery has ended, or the first violation. `cluster` has three empty nodes.
pub(crate) fn run_recovery(
    cluster: &LocalCluster,
    clients: &Clients<'_>,
    timeout: Duration,
    mut rng: SmallRng,
) -> Result<usize> {
    let (directory, url) = add_location(clients, "recovery")?;
    fs_err::write(directory.join("rows.jsonl"), format_rows(IMPORT_PREFIX, 0))?;
    run_json(clients, &format!("feed create states --partitions {STATE_PREFIX}"))?;
    import_values(clients, "states.jsonl", list_states("backup"))?;
    let restore_point = run_json(clients, &format!("backup {url}/backups"))?["restore_point"].take();
    cluster.wait_until_healthy(timeout)?;

    let (_, run_command) = write_tree_job("recovery-trees", clients, &mut rng)?;
    run_json(clients, &format!("{run_command} --job-id trees --detach"))?;
    let mut commands = [
        format!("import {url}/rows.jsonl --operation-id import"),
        format!("backup {url}/backups --operation-id backup"),
        format!("export --output {url}/export/ --operation-id export"),
    ];
    commands.shuffle(&mut rng);
    commands.iter().try_for_each(|command| run_json(clients, &format!("{command} --detach")).map(drop))?;
    thread::sleep(rng.random_range(Duration::ZERO..KILL_DELAY_MAX));
    let survivor_index = rng.random_range(0..cluster.nodes().len());
    cluster.nodes()[survivor_index].kill()?;

    // It is refused if the import has begun to store its rows.
    read_output::<Value>(clients, "operation cancel import --json", 2)?;
    wait_for_operations(clients, timeout)?;
    // It shares files with the backup that the survivor may have as running.
    run_json(clients, &format!("backup {url}/backups"))?;
    let (earlier_statuses, files) = (wait_for_operations(clients, timeout)?, read_files(&directory)?);

    cluster.kill()?;
    let mut lost_nodes = cluster.nodes().iter().enumerate().filter(|(index, _)| *index != survivor_index);
    lost_nodes.try_for_each(|(_, node)| node.wipe())?;
    cluster.nodes().iter().try_for_each(|node| cluster.start_node(node.id).map(drop))?;
    let report = run_json(clients, "cluster recover --accept-data-loss --forget-jobs")?;
    import_values(clients, "states.jsonl", list_states("recovery"))?;

    let ended_ids = Vec::from_iter(report["operations"].as_array().into_iter().flatten().map(|ended| &ended["id"]));
    for status in wait_for_operations(clients, timeout)? {
        let is_listed = status["state"] != "succeeded" && ended_ids.contains(&&status["operation_id"]);
        ensure!(is_listed || earlier_statuses.contains(&status), "an operation has run again: {status}");
    }
    ensure!(read_files(&directory)? == files, "the recovery has changed the files of a backup or an export");
    let is_cancelled = earlier_statuses.iter().any(|status| status["state"] == "cancelled");
    let row_count = export_values::<Vec<_>>(clients, IMPORT_PREFIX)?.len();
    ensure!(row_count == 0 || !is_cancelled, "a cancelled import has stored {row_count} rows");
    let changes = read_output::<Value>(clients, "feed read states", 0)?;
    let change_count = changes.iter().filter(|change| change["value"] == "recovery").count();
    ensure!(
        change_count == PARTITION_COUNT,
        "the feed has {change_count} of {PARTITION_COUNT} writes after the recovery"
    );

    let restore_point = restore_point.as_str().unwrap_or_default();
    run_json(clients, &format!("restore {url}/backups --at {restore_point} --overwrite --operation-id restore"))?;
    let states: BTreeMap<_, _> = export_values(clients, STATE_PREFIX)?;
    ensure!(states.clone().into_iter().eq(list_states("backup")), "the restore has left {states:?}");
    Ok(ended_ids.len())
}

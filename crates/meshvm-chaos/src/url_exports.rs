//! Exports that the nodes write to a directory, while they and the clients fail. Some are cancelled.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshvm_serializability::Export;
use rand::Rng;
use rand::rngs::SmallRng;
use serde::Deserialize;
use serde_json::Value;

use crate::clients::{Clients, RETRY_DELAY, retry_command};
use crate::lines::Record;

const MANIFEST_NAME: &str = "_manifest.json";
const EXPORT_INTERVAL: Duration = Duration::from_secs(1);
const CANCELLATION_PROBABILITY: f64 = 0.3;
/// For a cancellation, and for the kill of a client.
const INTERRUPTION_DELAY_MAX: Duration = Duration::from_millis(500);

#[derive(Deserialize)]
struct Manifest {
    files: Vec<ManifestEntry>,
}

#[derive(Deserialize)]
struct ManifestEntry {
    name: String,
    record_count: usize,
}

/// Creates the directory `name`, makes it a location, and returns its path and its URL.
pub(crate) fn add_location(clients: &Clients<'_>, name: &str) -> Result<(PathBuf, String)> {
    let directory = clients.scope.directory().join(name);
    fs_err::create_dir(&directory)?;
    let url = format!("file://{}", directory.display().to_string().replace('%', "%25").replace(' ', "%20"));
    retry_command::<Value>(clients, &format!("location add chaos-{name} {url} --json"), 0, drop)?;
    Ok((directory, url))
}

/// Exports the partitions with `prefix` until `is_finished` is set, and returns the exports that have succeeded or the
/// first violation. The nodes must be on this machine.
pub(crate) fn run_url_exports(
    clients: &Clients<'_>,
    prefix: &str,
    mut rng: SmallRng,
    is_finished: &AtomicBool,
) -> Result<Vec<Export>> {
    let ((location, url), mut exports, mut final_names) = (add_location(clients, "exports")?, Vec::new(), Vec::new());
    for index in (0..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
        let (id, sent_time) = (format!("export-{index}"), clients.started_at.elapsed());
        let command =
            format!("export --output {url}/{id} --format jsonl --partitions {prefix} --operation-id {id} --json");
        let is_cancelled = rng.random_bool(CANCELLATION_PROBABILITY);
        let Some(status) = run_operation(clients, &id, &command, is_cancelled, &mut rng)? else { break };
        let (directory, received_time) = (location.join(&id), clients.started_at.elapsed());
        let names = list_names(&directory)?;
        if status["state"] == "succeeded" {
            let records = read_export(&directory, &names).with_context(|| format!("the files of {status}"))?;
            let record_count = records.len();
            let records = records.into_iter().map(|record| ((record.partition, record.key), record.value)).collect();
            let export = Export { sent_time, received_time, records };
            ensure!(export.records.len() == record_count, "{status} has a record twice");
            exports.push(export);
        } else {
            ensure!(is_cancelled && status["state"] == "cancelled" && names.is_empty(), "{status} has left {names:?}");
        }
        final_names.push((directory, names));
        thread::sleep(EXPORT_INTERVAL);
    }
    for (directory, expected) in final_names {
        let names = list_names(&directory)?;
        ensure!(
            names == expected,
            "{} had {expected:?} at the end of its export, but now {names:?}",
            directory.display()
        );
    }
    Ok(exports)
}

/// Returns the last status of the operation that `command` starts, or `None` at the deadline.
pub(crate) fn run_operation(
    clients: &Clients<'_>,
    id: &str,
    command: &str,
    is_cancelled: bool,
    rng: &mut SmallRng,
) -> Result<Option<Value>> {
    let execute = |command: &str, kill_delay| {
        let execution = clients.execute::<Value>(&Vec::from_iter(command.split(' ')), kill_delay)?;
        anyhow::Ok(execution.lines.into_iter().next().map(|(_, status)| status))
    };
    let delay = rng.random_range(Duration::ZERO..INTERRUPTION_DELAY_MAX);
    execute(command, (is_cancelled || clients.is_killing_enabled).then_some(delay))?;
    if is_cancelled {
        execute(&format!("operation cancel {id} --json"), None)?;
    }
    while !clients.is_past_deadline() {
        execute(command, None)?;
        let status = execute(&format!("operation status {id} --json"), None)?;
        if status.as_ref().is_some_and(|status| !status["ended_at_ms"].is_null()) {
            return Ok(status);
        }
        thread::sleep(RETRY_DELAY);
    }
    Ok(None)
}

fn list_names(directory: &Path) -> Result<BTreeSet<String>> {
    let entries = directory.exists().then(|| fs_err::read_dir(directory)).transpose()?.into_iter().flatten();
    entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn read_export(directory: &Path, names: &BTreeSet<String>) -> Result<Vec<Record>> {
    let Manifest { files } = serde_json::from_slice(&fs_err::read(directory.join(MANIFEST_NAME))?)?;
    let expected = BTreeSet::from_iter(files.iter().map(|file| file.name.clone()).chain([MANIFEST_NAME.to_owned()]));
    ensure!(*names == expected, "the directory has {names:?}, but the manifest lists {expected:?}");
    let mut records = Vec::new();
    for ManifestEntry { name, record_count } in files {
        let content = fs_err::read(directory.join(&name))?;
        let part: Vec<Record> = serde_json::Deserializer::from_slice(&content).into_iter().collect::<Result<_, _>>()?;
        ensure!(part.len() == record_count, "{name} has {} records, but the manifest says {record_count}", part.len());
        records.extend(part);
    }
    Ok(records)
}

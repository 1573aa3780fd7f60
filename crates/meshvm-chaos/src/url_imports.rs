//! Imports of files that the nodes read, while they and the clients fail. Some are cancelled, and some have an invalid row.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::json;

use crate::DiskFiller;
use crate::clients::{Clients, RETRY_DELAY, retry_command};
use crate::lines::Record;
use crate::url_exports::{add_location, run_operation};

const PREFIX: &str = "url-import/";
const IMPORT_INTERVAL: Duration = Duration::from_secs(2);
const PARTITION_COUNT: usize = 4;
/// With these, the input has several splits, and a shard gets a record file.
const RECORD_COUNT: usize = 1200;
const PADDING_BYTES: usize = 1000;
const CANCELLATION_PROBABILITY: f64 = 0.3;
const INVALID_ROW_PROBABILITY: f64 = 0.2;

/// Each round has every key twice, and its second row has the value `[round, 1, ...]`.
pub(crate) fn format_rows(prefix: &str, round: usize) -> String {
    let padding = "x".repeat(PADDING_BYTES);
    let rows = (0..2 * RECORD_COUNT).map(|index| {
        let (partition, key) = (format!("{prefix}{}", index % PARTITION_COUNT), (index % RECORD_COUNT).to_string());
        format!("{}\n", json!({"partition": partition, "key": key, "value": [round, index / RECORD_COUNT, padding]}))
    });
    rows.collect()
}

fn check_records(records: &[Record], stored_round: Option<usize>) -> Result<()> {
    let is_current = |record: &&Record| json!([record.value[0], record.value[1]]) == json!([stored_round, 1]);
    let counts = [records.len(), records.iter().filter(is_current).count()];
    ensure!(
        counts == [stored_round.map_or(0, |_| RECORD_COUNT); 2],
        "of {} records, {} are the last rows of round {stored_round:?}",
        counts[0],
        counts[1]
    );
    Ok(())
}

/// Requires the rows of `format_rows(prefix, stored_round)`, or none.
pub(crate) fn check_stored_rows(clients: &Clients<'_>, prefix: &str, stored_round: Option<usize>) -> Result<()> {
    let mut records = Vec::new();
    let receive = |lines: Vec<(Duration, Record)>| records = lines.into_iter().map(|(_, record)| record).collect();
    retry_command(clients, &format!("export --allow-inconsistent --partitions {prefix}"), 0, receive)?;
    check_records(&records, stored_round)
}

/// Returns the last status. An import that a full disk has stopped may have stored some rows, so it is repeated to its end.
fn import_file(
    clients: &Clients<'_>,
    id: &str,
    url: &str,
    is_cancelled: bool,
    rng: &mut SmallRng,
) -> Result<Option<serde_json::Value>> {
    let mut attempt_index = 0;
    loop {
        let id = format!("{id}-{attempt_index}");
        let command = format!("import {url} --operation-id {id} --json");
        let status = run_operation(clients, &id, &command, is_cancelled && attempt_index == 0, rng)?;
        if status
            .as_ref()
            .is_none_or(|status| !status["error"].to_string().contains("bytes are free, and its reserve is"))
        {
            return Ok(status);
        }
        let has_fault = DiskFiller::new(clients.scope.directory()).has_limited_any_node()?;
        ensure!(has_fault, "no fault has filled a disk, but an import has ended as {}", json!(status));
        attempt_index += 1;
        thread::sleep(RETRY_DELAY);
    }
}

/// Imports until `is_finished` is set, and returns the number of imports that have ended, or the first violation.
pub(crate) fn run_url_imports(clients: &Clients<'_>, mut rng: SmallRng, is_finished: &AtomicBool) -> Result<usize> {
    let ((directory, url), mut stored_round, mut round) = (add_location(clients, "imports")?, None, 0);
    while !is_finished.load(Ordering::Relaxed) {
        let (id, is_invalid) = (format!("import-{round}"), rng.random_bool(INVALID_ROW_PROBABILITY));
        let path = directory.join(format!("{id}.jsonl"));
        fs_err::write(&path, format_rows(PREFIX, round) + if is_invalid { "{" } else { "" })?;
        let is_cancelled = rng.random_bool(CANCELLATION_PROBABILITY);
        let Some(status) = import_file(clients, &id, &format!("{url}/{id}.jsonl"), is_cancelled, &mut rng)? else {
            break;
        };
        let is_expected = match status["state"].as_str() {
            Some("succeeded") => !is_invalid && status["replaced_row_count"] == RECORD_COUNT,
            Some("cancelled") => is_cancelled,
            _ => is_invalid && status["error"].to_string().contains(&format!("line {}:", 2 * RECORD_COUNT + 1)),
        };
        ensure!(is_expected, "an import has ended as {status}");
        stored_round = if status["state"] == "succeeded" { Some(round) } else { stored_round };
        fs_err::remove_file(path)?;
        thread::sleep(IMPORT_INTERVAL);
        check_stored_rows(clients, PREFIX, stored_round)?;
        round += 1;
    }
    Ok(round)
}

#[test]
fn checker_reports_missing_replaced_and_unexpected_rows() {
    let records: Vec<Record> = format_rows(PREFIX, 1).lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(check_records(&records[RECORD_COUNT..], Some(1)).is_ok() && check_records(&[], None).is_ok());
    for (start, length, round) in [(1, 0, Some(1)), (0, 1, Some(1)), (0, 0, Some(2)), (0, 0, None)] {
        assert!(check_records(&records[RECORD_COUNT - start..][..RECORD_COUNT - length], round).is_err());
    }
}

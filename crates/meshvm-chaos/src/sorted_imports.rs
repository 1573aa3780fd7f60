//! Imports through a client that are large enough for sorted runs. Each follows one of other values whose client was killed.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::Value;

use crate::clients::Clients;
use crate::undo::read_output;
use crate::url_imports::{check_stored_rows, format_rows};

const PREFIX: &str = "sorted-import/";
const FILE_NAME: &str = "sorted-import.jsonl";
/// From this size on, a client sorts. Spaces fill the file, so the cluster stores little.
const FILE_BYTES_MIN: usize = 64 << 20;
const IMPORT_INTERVAL: Duration = Duration::from_secs(4);

fn write_file(clients: &Clients<'_>, round: usize) -> Result<()> {
    let rows = format_rows(PREFIX, round);
    let padding = " ".repeat(FILE_BYTES_MIN / rows.lines().count());
    clients.write_lines(FILE_NAME, rows.lines().map(|row| format!("{row}{padding}")))
}

/// Imports until `is_finished` is set, and returns the number of imports that have succeeded, or the first violation.
pub(crate) fn run_sorted_imports(clients: &Clients<'_>, mut rng: SmallRng, is_finished: &AtomicBool) -> Result<usize> {
    let (mut import_count, mut last_duration) = (0, Duration::ZERO);
    while !is_finished.load(Ordering::Relaxed) {
        let round = 2 * import_count + 1;
        if clients.is_killing_enabled && import_count > 0 {
            write_file(clients, round - 1)?;
            // A client sends its files only after it has read all rows.
            let kill_delay = rng.random_range(last_duration / 2..=last_duration);
            clients.execute::<Value>(&["import", "--json", FILE_NAME], Some(kill_delay))?;
        }
        write_file(clients, round)?;
        let started_at = Instant::now();
        read_output::<Value>(clients, &format!("import --json {FILE_NAME}"), 0)?;
        last_duration = started_at.elapsed();
        thread::sleep(IMPORT_INTERVAL);
        check_stored_rows(clients, PREFIX, Some(round))?;
        import_count += 1;
    }
    Ok(import_count)
}

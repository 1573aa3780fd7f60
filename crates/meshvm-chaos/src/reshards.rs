//! Changes the shard count beside the faults. The checkers of the other workloads show whether that has lost anything.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::Value;

use crate::clients::{Clients, RETRY_DELAY, retry_command};

const INTERVAL_MAX: Duration = Duration::from_secs(4);
const CANCELLATION_PROBABILITY: f64 = 0.25;
const SHARD_COUNT_MAX: u32 = 20;
/// Each leaves its old shards as homes.
const SUCCESS_COUNT_MAX: usize = 4;

fn read_report(clients: &Clients<'_>, command: &str) -> Result<Value> {
    let mut report = None;
    retry_command(clients, &format!("{command} --json"), 0, |lines| report = lines.into_iter().next())?;
    Ok(report.with_context(|| format!("`{command}` has printed nothing"))?.1)
}

/// Returns the number of reshards that have succeeded.
pub(crate) fn run_reshards(clients: &Clients<'_>, mut rng: SmallRng, is_finished: &AtomicBool) -> Result<usize> {
    let mut success_count = 0;
    while success_count < SUCCESS_COUNT_MAX && !is_finished.load(Ordering::Relaxed) {
        thread::sleep(rng.random_range(Duration::ZERO..INTERVAL_MAX));
        let (shard_count, is_cancelled) =
            (rng.random_range(1..=SHARD_COUNT_MAX), rng.random_bool(CANCELLATION_PROBABILITY));
        let earlier_count = read_report(clients, "cluster status")?["data_shard_count"].clone();
        let mut status = read_report(clients, &format!("cluster reshard --shards {shard_count} --no-wait"))?;
        let id = status["operation_id"].as_str().context("the operation has no id")?.to_owned();
        if is_cancelled {
            thread::sleep(rng.random_range(Duration::ZERO..INTERVAL_MAX));
            clients.execute::<Value>(&["operation", "cancel", &id, "--json"], None)?;
        }
        while status["ended_at_ms"].is_null() {
            ensure!(!clients.is_past_deadline(), "{status} has not ended before the deadline");
            thread::sleep(RETRY_DELAY);
            status = read_report(clients, &format!("operation status {id}"))?;
        }
        let has_succeeded = status["state"] == "succeeded";
        let is_excused =
            status["error"].as_str().is_some_and(|error| error.contains("no room") || error.contains("not started"));
        ensure!(
            has_succeeded || is_excused || (is_cancelled && status["state"] == "cancelled"),
            "the outcome is {status}"
        );
        // The node that answers may have an earlier map.
        let expected_count = if has_succeeded { shard_count.into() } else { earlier_count };
        while read_report(clients, "cluster status")?["data_shard_count"] != expected_count {
            ensure!(!clients.is_past_deadline(), "the cluster does not have {expected_count} shards after {status}");
            thread::sleep(RETRY_DELAY);
        }
        success_count += usize::from(has_succeeded);
    }
    Ok(success_count)
}

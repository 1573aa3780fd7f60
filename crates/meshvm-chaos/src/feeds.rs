//! Consumers of a change feed of all workloads, which are killed again and again. Their replica must equal the export.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Error, Result, ensure};
use meshvm_serializability::Records;
use meshvm_serializability::feeds::{FeedConsumer, FeedLine, compare_replica};
use rand::Rng;
use rand::rngs::SmallRng;
use serde_json::Value;

use crate::checks::{Promise, Verdict};
use crate::clients::{Clients, RETRY_DELAY, retry_command};
use crate::lines::Record;

const FEED_NAME: &str = "chaos";
const PART_COUNT: usize = 2;
const READ_DURATION_MAX: Duration = Duration::from_secs(2);

fn is_in_ticket_order(key: &str, previous: &Value, value: &Value) -> bool {
    key != "head" || previous[0].as_u64() < value[0].as_u64()
}

/// Continues the read of one part until the command ends, or is killed after `kill_delay`. Returns whether it has ended.
fn read_part(
    clients: &Clients<'_>,
    index: usize,
    kill_delay: Option<Duration>,
    follows: bool,
    consumer: &mut FeedConsumer,
) -> Result<bool> {
    let part = format!("--part={index}/{PART_COUNT}");
    let after = consumer.cursor.as_ref().map(|cursor| format!("--after={cursor}"));
    let arguments =
        ["feed", "read", FEED_NAME, &part].into_iter().chain(after.as_deref()).chain(follows.then_some("--follow"));
    let execution = clients.execute::<FeedLine>(&Vec::from_iter(arguments), kill_delay)?;
    consumer.apply_lines(execution.lines.into_iter().map(|(_, line)| line)).map_err(Error::msg)?;
    Ok(execution.exit_code == Some(0))
}

/// Creates the feed during the load, and reads it until `is_finished` is set.
pub(crate) fn run_consumers(
    clients: &Clients<'_>,
    mut rng: SmallRng,
    is_finished: &AtomicBool,
) -> Result<Vec<FeedConsumer>> {
    thread::sleep(rng.random_range(Duration::ZERO..READ_DURATION_MAX));
    let command = format!("feed create {FEED_NAME} --snapshot --json");
    retry_command::<Value>(clients, &command, 0, drop)?;
    let mut consumers = Vec::from_iter((0..PART_COUNT).map(|_| FeedConsumer::new(is_in_ticket_order)));
    while !is_finished.load(Ordering::Relaxed) {
        let (index, kill_delay) =
            (rng.random_range(0..PART_COUNT), rng.random_range(Duration::ZERO..READ_DURATION_MAX));
        read_part(clients, index, Some(kill_delay), rng.random(), &mut consumers[index])?;
        thread::sleep(RETRY_DELAY);
    }
    Ok(consumers)
}

/// Call once all writes have ended. Returns the number of changes of each kind.
pub(crate) fn compare_with_export(
    clients: &Clients<'_>,
    mut consumers: Vec<FeedConsumer>,
) -> Result<BTreeMap<String, u64>> {
    let (mut counts, mut exported) = (BTreeMap::new(), Records::new());
    for (index, consumer) in consumers.iter_mut().enumerate() {
        while !read_part(clients, index, None, false, consumer)? {
            ensure!(!clients.is_past_deadline(), "no read of part {index} has reached its end; see clients.log");
            thread::sleep(RETRY_DELAY);
        }
        consumer.counts_by_kind.iter().for_each(|(kind, count)| *counts.entry(kind.clone()).or_default() += count);
    }
    retry_command::<Record>(clients, "export", 0, |lines| {
        exported = lines.into_iter().map(|(_, record)| ((record.partition, record.key), record.value)).collect();
    })?;
    compare_replica(&consumers, &exported).map(|()| counts).map_err(Error::msg)
}

/// `outcome` is that of `compare_with_export`, if the feed has run.
pub(crate) fn check_feed(outcome: Option<&Result<BTreeMap<String, u64>, String>>) -> Verdict {
    let mut verdict = Verdict::new(Promise::FeedsAreExact);
    match outcome.cloned().unwrap_or(Ok(BTreeMap::new())) {
        Ok(counts) => {
            let kinds = Vec::from_iter(counts.iter().map(|(kind, count)| format!(", {count} {kind}")));
            verdict.evidence = format!("{} changes{}", counts.values().sum::<u64>(), kinds.concat())
        }
        Err(violation) => verdict.report(violation),
    }
    verdict
}

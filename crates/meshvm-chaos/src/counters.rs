//! Sums the nodes' counters across restarts, which reset them.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use anyhow::Result;
use meshvm_admin::Monitor;
use meshvm_protocol::ClusterMap;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
const QUERY_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns how much each counter grew during `action`. The totals are lower bounds: what a node counts between the
/// last sample and its crash is missing.
pub(crate) fn sample_counters_during(
    monitor: &Monitor,
    map: &ClusterMap,
    action: impl FnOnce() -> Result<()>,
) -> Result<BTreeMap<String, u64>> {
    let mut last_values = BTreeMap::new();
    let mut add_sample = |totals: &mut BTreeMap<String, u64>| {
        for status in monitor.get_node_statuses(map, QUERY_TIMEOUT).into_values().flatten() {
            let last_counters = last_values.insert(status.node, status.counters.clone()).unwrap_or_default();
            for (name, value) in status.counters {
                let last_value = last_counters.get(&name).copied().unwrap_or(0);
                *totals.entry(name).or_default() += value.checked_sub(last_value).unwrap_or(value);
            }
        }
    };
    // What the cluster counted earlier is discarded.
    add_sample(&mut BTreeMap::new());
    thread::scope(|scope| {
        let (end_sender, end_receiver) = mpsc::channel::<()>();
        let sampler = scope.spawn(move || {
            let mut totals = BTreeMap::new();
            while end_receiver.recv_timeout(SAMPLE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                add_sample(&mut totals);
            }
            add_sample(&mut totals);
            totals
        });
        action()?;
        drop(end_sender);
        Ok(sampler.join().expect("no thread panics"))
    })
}

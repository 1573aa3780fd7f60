//! Samples the counters and the memory of a cluster's nodes, through pauses and restarts.

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
use meshvm_procfs::read_device_written_bytes;
use meshvm_protocol::{ClusterMap, NodeId, NodeStatus};
use serde::Serialize;

use super::target::Target;

const SAMPLE_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// Keeps the sampling of a large cluster below 400 queries per second.
const SAMPLE_INTERVAL_PER_NODE: Duration = Duration::from_micros(2500);
/// The first and the last sample wait for every node.
const BOUNDARY_SAMPLE_TIMEOUT: Duration = Duration::from_secs(30);

pub(super) const STOP_COUNTER: &str = "stops_committed";
pub(super) const CPU_COUNTER: &str = "cpu_microseconds";

/// What the nodes did during a measurement.
#[derive(Default)]
pub(super) struct NodeUsage {
    pub(super) nodes: BTreeMap<NodeId, NodeTotals>,
    pub(super) timeline: Vec<Sample>,
    /// By all processes of the machine, without pages that are still dirty.
    pub(super) device_written_bytes: Option<u64>,
}

#[derive(Default)]
pub(super) struct NodeTotals {
    /// Increases since the first sample.
    pub(super) counters: BTreeMap<String, u64>,
    /// Maxima over the samples.
    pub(super) gauges: BTreeMap<String, u64>,
    last_status: Option<NodeStatus>,
}

#[derive(Clone, Copy, Default, Serialize)]
pub(super) struct Sample {
    pub(super) seconds: f64,
    pub(super) stop_count: u64,
    pub(super) rss_bytes: u64,
    pub(super) anonymous_bytes: u64,
}

pub(super) fn get_metric(metrics: &BTreeMap<String, u64>, name: &str) -> u64 {
    metrics.get(name).copied().unwrap_or_default()
}

impl NodeUsage {
    pub(super) fn sum_counters(&self) -> BTreeMap<String, u64> {
        let mut sums = BTreeMap::new();
        for (name, increase) in self.nodes.values().flat_map(|node| &node.counters) {
            *sums.entry(name.clone()).or_default() += increase;
        }
        sums
    }

    /// Sums a counter that all nodes of a machine share, once for each host name in the addresses of `map`. Returns
    /// `None` if no node has the counter.
    pub(super) fn sum_host_counter(&self, map: &ClusterMap, name: &str) -> Option<u64> {
        let increases = map.members.iter().filter_map(|(id, member)| {
            let (host, _port) = member.address.rsplit_once(':')?;
            Some((host, *self.nodes.get(id)?.counters.get(name)?))
        });
        BTreeMap::from_iter(increases).into_values().reduce(|sum, increase| sum + increase)
    }

    /// Returns each node's maximum of the gauge `name`.
    pub(super) fn list_peaks(&self, name: &str) -> impl Iterator<Item = u64> {
        self.nodes.values().map(move |node| get_metric(&node.gauges, name))
    }
}

impl NodeTotals {
    fn add_status(&mut self, status: NodeStatus) {
        if let Some(previous) = &self.last_status {
            let has_restarted = get_metric(&status.counters, CPU_COUNTER) < get_metric(&previous.counters, CPU_COUNTER);
            for (name, value) in &status.counters {
                let previous_value = if has_restarted { 0 } else { get_metric(&previous.counters, name) };
                *self.counters.entry(name.clone()).or_default() += value.saturating_sub(previous_value);
            }
        }
        for (name, &value) in &status.gauges {
            self.gauges.entry(name.clone()).and_modify(|peak| *peak = value.max(*peak)).or_insert(value);
        }
        self.last_status = Some(status);
    }
}

pub(super) struct Meter<'a> {
    cluster: &'a dyn Target,
    start: Instant,
    usage: Mutex<NodeUsage>,
}

impl Meter<'_> {
    pub(super) fn lock_usage(&self) -> MutexGuard<'_, NodeUsage> {
        self.usage.lock().expect("no thread panics while it holds the usage")
    }

    pub(super) fn get_last_sample(&self) -> Sample {
        self.lock_usage().timeline.last().copied().unwrap_or_default()
    }

    fn take_sample(&self, timeout: Duration) {
        let seconds = self.start.elapsed().as_secs_f64();
        let statuses = self.cluster.monitor().get_node_statuses(self.cluster.map(), timeout);
        let mut usage = self.lock_usage();
        for status in statuses.into_values().flatten() {
            usage.nodes.entry(status.node).or_default().add_status(status);
        }
        let last_statuses = usage.nodes.values().filter_map(|node| node.last_status.as_ref());
        let sum_gauge = |name| last_statuses.clone().map(|status| get_metric(&status.gauges, name)).sum();
        let sample = Sample {
            seconds,
            stop_count: usage.nodes.values().map(|node| get_metric(&node.counters, STOP_COUNTER)).sum(),
            rss_bytes: sum_gauge("rss_bytes"),
            anonymous_bytes: sum_gauge("anonymous_bytes"),
        };
        usage.timeline.push(sample);
    }
}

/// Samples the nodes while `work` runs.
pub(super) fn measure_nodes<T>(cluster: &dyn Target, work: impl FnOnce(&Meter) -> Result<T>) -> Result<(T, NodeUsage)> {
    let interval = SAMPLE_INTERVAL_MIN.max(SAMPLE_INTERVAL_PER_NODE * cluster.map().members.len() as u32);
    let meter = &Meter { cluster, start: Instant::now(), usage: Mutex::default() };
    meter.take_sample(BOUNDARY_SAMPLE_TIMEOUT);
    let start_device_bytes = read_device_written_bytes();
    let output = std::thread::scope(|threads| {
        let (_stop_sender, stop_receiver) = mpsc::channel::<()>();
        threads.spawn(move || {
            while stop_receiver.recv_timeout(interval) == Err(RecvTimeoutError::Timeout) {
                meter.take_sample(2 * interval);
            }
        });
        work(meter)
    })?;
    meter.take_sample(BOUNDARY_SAMPLE_TIMEOUT);
    let device_written_bytes = read_device_written_bytes().zip(start_device_bytes).map(|(end, start)| end - start);
    let usage = std::mem::take(&mut *meter.lock_usage());
    Ok((output, NodeUsage { device_written_bytes, ..usage }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_accumulate_across_a_restart() {
        let mut totals = NodeTotals::default();
        for (cpu_microseconds, stop_count, rss_bytes) in [(100, 7, 1), (200, 10, 9), (30, 20, 2), (40, 21, 3)] {
            let counters = [(CPU_COUNTER.into(), cpu_microseconds), (STOP_COUNTER.into(), stop_count)].into();
            let gauges = [("rss_bytes".into(), rss_bytes)].into();
            totals.add_status(NodeStatus { node: NodeId(1), counters, gauges, ..Default::default() });
        }
        assert_eq!((totals.counters[STOP_COUNTER], totals.gauges["rss_bytes"]), (3 + 21, 9));
    }
}

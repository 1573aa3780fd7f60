//! The driver's counters, and the process's use of CPU and memory.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meshvm_core::RecordFiles;
use meshvm_procfs::{count_host_tcp_segments, read_host_cpu_time, read_host_disk_counters, read_memory_bytes};
use meshvm_protocol::{Histogram, NodeStatus};
use meshvm_storage::{LogStatistics, StoreSize};
use rustix::time::ClockId;

use crate::io_runtime::read_cpu_time;

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, amount: usize) {
        self.0.fetch_add(amount as u64, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Metrics {
    pub(crate) request_duration: Mutex<Histogram>,
    /// Frames to peers and to clients, without TLS and TCP overhead.
    pub(crate) network_bytes_sent: Counter,
    pub(crate) messages_sent: Counter,
    /// Messages that met a full queue or an unreachable peer.
    pub(crate) messages_dropped: Counter,
    pub(crate) peer_connections_opened: Counter,
    /// The record files that checkpoints write and the other entries that they put, without the store's write amplification.
    pub(crate) checkpoint_bytes_written: Counter,
    pub(crate) store_compactions: Counter,
    /// The record files that checkpoints have written, and those that merges have.
    pub(crate) record_bytes_flushed: Counter,
    pub(crate) record_bytes_merged: Counter,
    pub(crate) record_merges: Counter,
    pub(crate) record_merge_microseconds: Counter,
    record_file_bytes: AtomicU64,
    record_files: AtomicU64,
    record_deltas_max: AtomicU64,
    record_memory_bytes: AtomicU64,
    store_file_bytes: AtomicU64,
    store_used_bytes: AtomicU64,
}

impl Metrics {
    pub(crate) fn record_store_size(&self, size: StoreSize, files: &RecordFiles) {
        let record_bytes = files.get_byte_count();
        self.store_file_bytes.store(size.file_bytes + record_bytes, Relaxed);
        self.store_used_bytes.store(size.used_bytes + record_bytes, Relaxed);
        self.record_file_bytes.store(record_bytes, Relaxed);
        self.record_files.store(files.iter_files().count() as u64, Relaxed);
        self.record_deltas_max.store(files.get_delta_count_max() as u64, Relaxed);
        self.record_memory_bytes.store(files.heap_bytes as u64, Relaxed);
    }

    pub(crate) fn get_other_key_bytes(&self) -> u64 {
        self.store_used_bytes.load(Relaxed).saturating_sub(self.record_file_bytes.load(Relaxed))
    }

    pub(crate) fn extend_status(&self, status: &mut NodeStatus, log: &LogStatistics) {
        let counters = [
            ("network_bytes_sent", &self.network_bytes_sent.0),
            ("messages_sent", &self.messages_sent.0),
            ("messages_dropped", &self.messages_dropped.0),
            ("peer_connections_opened", &self.peer_connections_opened.0),
            ("checkpoint_bytes_written", &self.checkpoint_bytes_written.0),
            ("store_compactions", &self.store_compactions.0),
            ("record_bytes_flushed", &self.record_bytes_flushed.0),
            ("record_bytes_merged", &self.record_bytes_merged.0),
            ("record_merges", &self.record_merges.0),
            ("record_merge_microseconds", &self.record_merge_microseconds.0),
            ("log_bytes_written", &log.bytes_written),
            ("log_direct_bytes_written", &log.direct_bytes_written),
            ("log_zero_bytes_written", &log.zero_bytes_written),
            ("log_syncs", &log.sync_count),
        ];
        status.counters.extend(counters.map(|(name, counter)| (name.to_owned(), counter.load(Relaxed))));
        status.counters.insert("cpu_microseconds".into(), read_cpu_time(ClockId::ProcessCPUTime).as_micros() as u64);

        status
            .counters
            .extend(read_host_cpu_time().map(|time| ("host_cpu_microseconds".into(), time.as_micros() as u64)));
        status.counters.extend(count_host_tcp_segments().map(|count| ("host_tcp_segments".into(), count)));
        let disk_names = ["host_disk_reads", "host_disk_bytes_read", "host_disk_writes", "host_disk_bytes_written"];
        status
            .counters
            .extend(disk_names.map(String::from).into_iter().zip(read_host_disk_counters().into_iter().flatten()));

        for (name, histogram) in
            [("request_duration", &self.request_duration), ("log_sync_duration", &log.sync_duration)]
        {
            status.histograms.insert(name.to_owned(), histogram.lock().unwrap().clone());
        }
        let gauges = [
            ("store_file_bytes", &self.store_file_bytes),
            ("store_used_bytes", &self.store_used_bytes),
            ("record_file_bytes", &self.record_file_bytes),
            ("record_files", &self.record_files),
            ("record_deltas_max", &self.record_deltas_max),
            ("record_memory_bytes", &self.record_memory_bytes),
        ];
        status.gauges.extend(gauges.map(|(name, gauge)| (name.to_owned(), gauge.load(Relaxed))));

        for (name, label) in [("rss_bytes", "VmRSS:"), ("anonymous_bytes", "RssAnon:"), ("peak_rss_bytes", "VmHWM:")] {
            status.gauges.extend(read_memory_bytes("self", label).map(|bytes| (name.into(), bytes)));
        }
    }
}

//! `/metrics`: this node's status in the Prometheus text format.

use std::fmt::{self, Display, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use meshvm_protocol::{
    FeedUsage, Histogram, HotPartition, INSTALLED_CLUSTER_VERSION, NodeStatus, ReplicaRole, ReplicaStatus, VM_VERSION,
};
use walkdir::WalkDir;

use crate::ApiState;
use crate::error::ApiError;

/// What `/metrics` needs beside the node's status.
#[derive(Clone)]
pub struct MetricSources {
    pub data_directory: PathBuf,
    /// Returns the help text of a counter, gauge or histogram of the status.
    pub describe_metric: fn(&str) -> String,
}

/// A metric's name, its help text, and its value for one replica.
type ReplicaMetric = (&'static str, &'static str, fn(&ReplicaStatus) -> u64);

const REPLICA_METRICS: [ReplicaMetric; 8] = [
    ("is_leader", "1 if this replica leads its shard.", |replica| (replica.role == ReplicaRole::Leader).into()),
    ("has_leader", "1 if this replica knows a leader.", |replica| replica.leader.is_some().into()),
    ("has_problem", "1 if this replica cannot take part in its shard.", |replica| replica.problem.is_some().into()),
    ("is_unconfirmed", "1 if the shard's disks await confirmation.", |replica| replica.is_unconfirmed.into()),
    ("epoch", "The replica's Raft term.", |replica| replica.epoch.0),
    ("applied_index", "The index of the replica's last applied entry.", |replica| replica.applied_index),
    ("outbox_length", "Transfers that their destination has not acknowledged.", |replica| replica.outbox_length),
    ("stops_total", "Stops that the replica has applied.", |replica| replica.stop_count),
];

/// The same for one feed, on the shards that the node leads.
type FeedMetric = (&'static str, &'static str, fn(&FeedUsage) -> f64);

const FEED_METRICS: [FeedMetric; 3] = [
    ("retained_bytes", "The size of the feed on the shards that this node leads.", |feed| feed.retained_bytes as f64),
    ("lag_seconds", "The age of their oldest change that no consumer has read.", |feed| feed.lag_ms as f64 / 1e3),
    ("retention_seconds", "How long the feed keeps a change.", |feed| feed.retention_seconds as f64),
];

pub(crate) async fn get_metrics(State(api): ApiState) -> Result<Response, ApiError> {
    let (status, sources) = (api.get_node_status().await?, api.metric_sources.clone());
    let render_metrics = move || {
        let mut exposition = Exposition::default();
        exposition.write_status(&status, sources.describe_metric).map_err(ApiError::internal)?;
        exposition.write_disk_use(&sources.data_directory).map_err(ApiError::internal)?;
        Ok(([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], exposition.text).into_response())
    };
    tokio::task::spawn_blocking(render_metrics).await.map_err(ApiError::internal)?
}

fn format_labels(labels: &[(&str, &dyn Display)]) -> String {
    let pairs = labels.iter().map(|(name, value)| {
        format!("{name}=\"{}\"", value.to_string().replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))
    });
    format!("{{{}}}", pairs.collect::<Vec<_>>().join(","))
}

#[derive(Default)]
struct Exposition {
    text: String,
}

impl Exposition {
    fn write_header(&mut self, name: &str, metric_type: &str, help: &str) -> fmt::Result {
        writeln!(self.text, "# HELP meshvm_{name} {help}\n# TYPE meshvm_{name} {metric_type}")
    }

    /// Writes a counter if `name` ends with `_total`, and else a gauge. Each sample has its labels and its value.
    fn write_metric(
        &mut self,
        name: &str,
        help: &str,
        samples: impl IntoIterator<Item = (impl Display, impl Display)>,
    ) -> fmt::Result {
        self.write_header(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help)?;
        samples.into_iter().try_for_each(|(labels, value)| writeln!(self.text, "meshvm_{name}{labels} {value}"))
    }

    fn write_histogram(&mut self, name: &str, help: &str, histogram: &Histogram) -> fmt::Result {
        self.write_header(name, "histogram", help)?;
        let bounds = Histogram::iter_bounds().map(|bound| (bound.as_micros() as f64 / 1e6).to_string());
        let mut count = 0;
        for (bound, bucket_count) in bounds.chain(["+Inf".to_owned()]).zip(histogram.bucket_counts) {
            count += bucket_count;
            writeln!(self.text, "meshvm_{name}_bucket{{le=\"{bound}\"}} {count}")?;
        }
        let sum = histogram.sum_microseconds as f64 / 1e6;
        writeln!(self.text, "meshvm_{name}_sum {sum}\nmeshvm_{name}_count {count}")
    }

    fn write_status(&mut self, status: &NodeStatus, describe_metric: fn(&str) -> String) -> fmt::Result {
        self.write_metric("node_info", "The id of this node.", [(format_labels(&[("node", &status.node)]), 1)])?;
        let build_labels = format_labels(&[
            ("version", &env!("CARGO_PKG_VERSION")),
            ("wire_version", &INSTALLED_CLUSTER_VERSION),
            ("vm_version", &VM_VERSION),
        ]);
        self.write_metric("build_info", "The release of this node.", [(build_labels, 1)])?;
        for (values, suffix) in [(&status.counters, "_total"), (&status.gauges, "")] {
            for (name, value) in values {
                self.write_metric(&format!("{name}{suffix}"), &describe_metric(name), [("", value)])?;
            }
        }
        for (name, histogram) in &status.histograms {
            self.write_histogram(&format!("{name}_seconds"), &describe_metric(name), histogram)?;
        }
        for (name, help, get_value) in REPLICA_METRICS {
            let samples =
                status.replicas.iter().map(|replica| (format_labels(&[("shard", &replica.shard)]), get_value(replica)));
            self.write_metric(&format!("replica_{name}"), help, samples)?;
        }
        for (name, help, get_value) in FEED_METRICS {
            let samples = status.feeds.iter().map(|feed| (format_labels(&[("feed", &feed.name)]), get_value(feed)));
            self.write_metric(&format!("feed_{name}"), help, samples)?;
        }
        let peers = status.unreachable_peers.iter().map(|peer| (format_labels(&[("peer", peer)]), 1));
        self.write_metric("peer_is_unreachable", "1 for each silent node with which this one shares a shard.", peers)?;

        let iter_samples = |get_value: fn(&HotPartition) -> f64| {
            (status.hot_partitions.iter()).map(move |hot| {
                (format_labels(&[("partition", &hot.partition), ("shard", &hot.shard)]), get_value(hot))
            })
        };
        let (rates, shares) = (iter_samples(|hot| hot.stops_per_second), iter_samples(|hot| hot.share));
        self.write_metric(
            "hot_partition_stops_per_second",
            "The recent load of this node's hottest partitions.",
            rates,
        )?;
        self.write_metric("hot_partition_share", "A hot partition's fraction of this node's recent stops.", shares)
    }

    fn write_disk_use(&mut self, data_directory: &Path) -> fmt::Result {
        /// The unit of `st_blocks`.
        const BLOCK_BYTES: u64 = 512;
        // The other metrics matter most while the disk fails.
        let Ok(file_system) = rustix::fs::statvfs(data_directory) else { return Ok(()) };
        // A log segment may be deleted during the walk.
        let files = WalkDir::new(data_directory).into_iter().filter_map(|entry| entry.ok()?.metadata().ok());
        let gauges = [
            (
                "data_directory_bytes",
                "The disk space of this node's files.",
                files.map(|file| file.blocks() * BLOCK_BYTES).sum(),
            ),
            (
                "disk_size_bytes",
                "The size of the data directory's file system.",
                file_system.f_blocks * file_system.f_frsize,
            ),
            (
                "disk_available_bytes",
                "The disk space that the node can still use.",
                file_system.f_bavail * file_system.f_frsize,
            ),
        ];
        gauges.into_iter().try_for_each(|(name, help, value)| self.write_metric(name, help, [("", value)]))
    }
}

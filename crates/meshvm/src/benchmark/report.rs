//! The figures of a run, as text and as JSON.

use std::collections::BTreeMap;
use std::fmt;
use std::process::ExitCode;
use std::time::Duration;

use bytesize::ByteSize;
use meshvm_protocol::Placement;
use meshvm_workload::Verdict;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::Case;
use super::client_process::ClientUsage;
use super::meter::{CPU_COUNTER, NodeUsage, get_metric};
use crate::exit_code;

/// The part of the summary of `meshvm run --json` that the figures need.
#[derive(Default, Deserialize)]
pub(super) struct WorkSummary {
    pub(super) program_count: u64,
    pub(super) hop_count: u64,
    pub(super) latency_p50_ms: Option<f64>,
    pub(super) latency_p99_ms: Option<f64>,
    pub(super) first_acknowledgement_seconds: Option<f64>,
    pub(super) last_acknowledgement_seconds: Option<f64>,
}

#[derive(Serialize)]
pub(super) struct Figures {
    pub(super) program_count: u64,
    pub(super) stop_count: u64,
    pub(super) wall_seconds: f64,
    pub(super) stops_per_second: f64,
    /// From sending a launch to receiving its result; `None` if the nodes launch the programs.
    pub(super) latency_p50_ms: Option<f64>,
    latency_p99_ms: Option<f64>,
    /// Of the launches, since the start of the run.
    first_acknowledgement_seconds: Option<f64>,
    last_acknowledgement_seconds: Option<f64>,
    node_cpu_seconds: f64,
    client_cpu_seconds: f64,
    pub(super) cpu_microseconds_per_stop: f64,
    /// Log records, and the keys and values of checkpoints, on all replicas.
    disk_bytes_per_stop: f64,
    /// What the nodes sent, which excludes the client's launches.
    network_bytes_per_stop: f64,
    messages_per_stop: f64,
    device_written_bytes: Option<u64>,
    /// The sum over the nodes, mapped files included.
    node_peak_rss_bytes: u64,
    client_peak_rss_bytes: u64,
    /// Of the largest node.
    pub(super) peak_anonymous_bytes: u64,
    /// The increase of each counter, summed over the nodes.
    counters: BTreeMap<String, u64>,
}

impl Figures {
    pub(super) fn new(work: &WorkSummary, client: &ClientUsage, nodes: &NodeUsage) -> Self {
        let counters = nodes.sum_counters();
        let get_counter = |name| get_metric(&counters, name) as f64;
        let stop_count = work.hop_count.max(1) as f64;
        let (node_cpu_seconds, client_cpu_seconds) = (get_counter(CPU_COUNTER) / 1e6, client.cpu_time.as_secs_f64());
        let disk_bytes = get_counter("log_bytes_written") + get_counter("checkpoint_bytes_written");
        Self {
            program_count: work.program_count,
            stop_count: work.hop_count,
            wall_seconds: client.wall_time.as_secs_f64(),
            stops_per_second: work.hop_count as f64 / client.wall_time.as_secs_f64(),
            latency_p50_ms: work.latency_p50_ms,
            latency_p99_ms: work.latency_p99_ms,
            first_acknowledgement_seconds: work.first_acknowledgement_seconds,
            last_acknowledgement_seconds: work.last_acknowledgement_seconds,
            node_cpu_seconds,
            client_cpu_seconds,
            cpu_microseconds_per_stop: (node_cpu_seconds + client_cpu_seconds) * 1e6 / stop_count,
            disk_bytes_per_stop: disk_bytes / stop_count,
            network_bytes_per_stop: get_counter("network_bytes_sent") / stop_count,
            messages_per_stop: get_counter("messages_sent") / stop_count,
            device_written_bytes: nodes.device_written_bytes,
            node_peak_rss_bytes: nodes.list_peaks("peak_rss_bytes").sum(),
            client_peak_rss_bytes: client.peak_rss_bytes,
            peak_anonymous_bytes: nodes.list_peaks("anonymous_bytes").max().unwrap_or_default(),
            counters,
        }
    }
}

/// An operation that has ended with an error, after which the run has continued.
#[derive(Serialize)]
pub(super) struct FailedOperation {
    pub(super) name: &'static str,
    pub(super) error: String,
}

impl fmt::Display for FailedOperation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} failed: {}", self.name, self.error)
    }
}

/// A wrong answer takes precedence over a failed operation.
pub(super) fn select_exit_code(is_correct: bool, failed_operations: &[FailedOperation]) -> ExitCode {
    if is_correct && !failed_operations.is_empty() {
        exit_code::ERROR.into()
    } else {
        exit_code::from_success(is_correct)
    }
}

#[derive(Serialize)]
pub(crate) struct Report {
    pub(super) case: Option<Case>,
    pub(super) seed: u64,
    pub(super) core_count: usize,
    pub(super) node_count: usize,
    pub(super) shard_count: u32,
    pub(super) tls: bool,
    pub(super) placement: Placement,
    pub(super) import_seconds: f64,
    pub(super) export_seconds: f64,
    #[serde(flatten)]
    pub(super) figures: Figures,
    /// The figures that only this case has.
    pub(super) details: Map<String, Value>,
    pub(super) verdict: Verdict,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub(super) failed_operations: Vec<FailedOperation>,
    /// The run that the case is compared with.
    pub(super) reference: Option<Box<Report>>,
}

impl Report {
    pub(crate) fn is_correct(&self) -> bool {
        self.verdict.is_correct() && self.reference.as_ref().is_none_or(|reference| reference.is_correct())
    }

    pub(crate) fn get_exit_code(&self) -> ExitCode {
        select_exit_code(self.is_correct(), &self.failed_operations)
    }

    pub(super) fn with_details(mut self, details: Value) -> Self {
        self.details.extend(details.as_object().cloned().unwrap_or_default());
        self
    }

    pub(super) fn with_reference(self, reference: Report) -> Self {
        Self { reference: Some(Box::new(reference)), ..self }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, core_count, node_count, shard_count, figures, .. } = self;
        let format_total = |bytes_per_stop: f64| format_bytes((bytes_per_stop * figures.stop_count as f64) as u64);
        let device_bytes = figures.device_written_bytes.map_or("unknown".to_owned(), format_bytes);
        let placement = format_value("placement", &serde_json::json!(self.placement));
        let tls = if self.tls { "on" } else { "off" };
        let acknowledgements = match figures.first_acknowledgement_seconds.zip(figures.last_acknowledgement_seconds) {
            Some((first, last)) => format!(" (launches acknowledged from {first:.2} s to {last:.2} s)"),
            None => String::new(),
        };
        let latency = match figures.latency_p50_ms.zip(figures.latency_p99_ms) {
            Some((p50, p99)) => format!("p50 {p50:.1} ms, p99 {p99:.1} ms"),
            None => "not measured".to_owned(),
        };
        let rows = [
            ("cluster", format!("{node_count} nodes, {shard_count} shards, 3 replicas, TLS {tls}, {core_count} cores")),
            (
                "work",
                format!(
                    "{} programs, {} stops, placement {placement}, seed {seed}",
                    figures.program_count, figures.stop_count
                ),
            ),
            ("records", format!("import {:.2} s, export {:.2} s", self.import_seconds, self.export_seconds)),
            ("wall time", format!("{:.2} s{acknowledgements}", figures.wall_seconds)),
            ("throughput", format!("{:.0} stops/s", figures.stops_per_second)),
            ("latency", latency),
            (
                "CPU",
                format!(
                    "{:.1} µs per stop (nodes {:.1} s, client {:.1} s)",
                    figures.cpu_microseconds_per_stop, figures.node_cpu_seconds, figures.client_cpu_seconds
                ),
            ),
            (
                "disk",
                format!(
                    "{:.0} bytes per stop ({}; whole device {device_bytes})",
                    figures.disk_bytes_per_stop,
                    format_total(figures.disk_bytes_per_stop)
                ),
            ),
            (
                "network",
                format!(
                    "{:.0} bytes and {:.2} messages per stop ({} sent by nodes)",
                    figures.network_bytes_per_stop,
                    figures.messages_per_stop,
                    format_total(figures.network_bytes_per_stop)
                ),
            ),
            (
                "peak RSS",
                format!(
                    "nodes {}, client {}; anonymous memory of the largest node {}",
                    format_bytes(figures.node_peak_rss_bytes),
                    format_bytes(figures.client_peak_rss_bytes),
                    format_bytes(figures.peak_anonymous_bytes)
                ),
            ),
            ("check", self.verdict.to_string()),
        ];
        rows.iter().try_for_each(|(label, text)| writeln!(formatter, "{label:<11} {text}"))?;
        if let Some(Report { node_count, figures, verdict, .. }) = self.reference.as_deref() {
            let Figures { wall_seconds, stops_per_second, .. } = figures;
            let text = format!("{node_count} nodes, {wall_seconds:.2} s, {stops_per_second:.0} stops/s, {verdict}");
            writeln!(formatter, "{:<11} {text}", "reference")?;
        }
        write_details(formatter, &self.details)?;
        self.failed_operations.iter().try_for_each(|failure| writeln!(formatter, "{failure}"))
    }
}

pub(super) fn write_details(formatter: &mut fmt::Formatter<'_>, details: &Map<String, Value>) -> fmt::Result {
    details.iter().try_for_each(|(name, value)| match value.as_array() {
        Some(rows) => {
            writeln!(formatter, "{name}:")?;
            rows.iter().try_for_each(|row| writeln!(formatter, "  {}", format_value(name, row)))
        }
        None => writeln!(formatter, "{name}: {}", format_value(name, value)),
    })
}

fn format_bytes(byte_count: u64) -> String {
    ByteSize(byte_count).display().si().to_string()
}

fn format_value(name: &str, value: &Value) -> String {
    match value {
        Value::Number(number) if name.ends_with("_bytes") => format_bytes(number.as_f64().unwrap_or_default() as u64),
        Value::Number(number) if number.is_f64() => format!("{:.3}", number.as_f64().unwrap_or_default()),
        Value::String(text) => text.clone(),
        Value::Object(fields) => {
            let fields = fields.iter().map(|(name, value)| format!("{name} {}", format_value(name, value)));
            fields.collect::<Vec<_>>().join(", ")
        }
        value => value.to_string(),
    }
}

/// Returns the nearest-rank percentile in milliseconds, or NaN if there are no durations.
pub(super) fn compute_percentile_ms(durations: &mut [Duration], percent: usize) -> f64 {
    meshvm_client::find_percentile_ms(durations, percent).unwrap_or(f64::NAN)
}

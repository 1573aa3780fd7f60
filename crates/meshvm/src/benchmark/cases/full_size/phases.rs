//! Measures the phases of the case, which are jobs and operations.

use std::time::Instant;

use anyhow::Result;
use meshvm_client::{ImportPlan, OperationStatus};
use meshvm_procfs::read_host_network_bytes;
use meshvm_protocol::OperationKind;
use meshvm_workload::{DatasetDigests, DatasetPart};
use serde::Serialize;
use serde_json::json;

use crate::benchmark::client_process::ClientUsage;
use crate::benchmark::meter::{CPU_COUNTER, NodeTotals, NodeUsage, get_metric, measure_nodes};
use crate::benchmark::session::Session;
use crate::benchmark::target::Target;
use crate::commands::block_on;
use crate::commands::operation::wait_with_progress;

const MERGE_TIME_COUNTER: &str = "record_merge_microseconds";

#[derive(Serialize)]
pub(super) struct PhaseFigures {
    pub(super) wall_seconds: f64,
    node_cpu_seconds: f64,
    /// `None` unless the phase has a client process of its own.
    client_cpu_seconds: Option<f64>,
    node_network_bytes: u64,
    /// Sent and received by this machine, so it includes the samples of the nodes' counters.
    client_network_bytes: Option<u64>,
    disk_read_count: Option<u64>,
    disk_write_count: Option<u64>,
    disk_read_bytes: Option<u64>,
    disk_written_bytes: Option<u64>,
    log_bytes: u64,
    checkpoint_bytes: u64,
    merge_bytes: u64,
    merge_seconds: f64,
    pub(super) merging_node_count: usize,
    pub(super) election_count: u64,
    /// Each causes one of the elections.
    pub(super) handover_count: u64,
    /// Of the largest node.
    peak_anonymous_bytes: u64,
}

/// Measures `work`, which returns its wall time and the usage of its client process.
pub(super) fn measure_phase<T>(
    cluster: &impl Target,
    work: impl FnOnce() -> Result<(T, ClientUsage)>,
) -> Result<(T, ClientUsage, NodeUsage, PhaseFigures)> {
    let outcome = measure_nodes(cluster, |_| {
        let (start_bytes, outcome) = (read_host_network_bytes(), work()?);
        Ok((outcome, read_host_network_bytes().zip(start_bytes).map(|(end, start)| end.saturating_sub(start))))
    });
    let (((output, client), client_network_bytes), nodes) = cluster.check_processes().and(outcome)?;
    let counters = nodes.sum_counters();
    let sum_host_counter = |name| nodes.sum_host_counter(cluster.map(), name);
    let is_merging = |node: &&NodeTotals| get_metric(&node.counters, MERGE_TIME_COUNTER) > 0;
    let figures = PhaseFigures {
        wall_seconds: client.wall_time.as_secs_f64(),
        node_cpu_seconds: get_metric(&counters, CPU_COUNTER) as f64 / 1e6,
        client_cpu_seconds: (!client.cpu_time.is_zero()).then_some(client.cpu_time.as_secs_f64()),
        node_network_bytes: get_metric(&counters, "network_bytes_sent"),
        client_network_bytes,
        disk_read_count: sum_host_counter("host_disk_reads"),
        disk_write_count: sum_host_counter("host_disk_writes"),
        disk_read_bytes: sum_host_counter("host_disk_bytes_read"),
        disk_written_bytes: sum_host_counter("host_disk_bytes_written"),
        log_bytes: get_metric(&counters, "log_bytes_written"),
        checkpoint_bytes: get_metric(&counters, "checkpoint_bytes_written"),
        merge_bytes: get_metric(&counters, "record_bytes_merged"),
        merge_seconds: get_metric(&counters, MERGE_TIME_COUNTER) as f64 / 1e6,
        merging_node_count: nodes.nodes.values().filter(is_merging).count(),
        election_count: get_metric(&counters, "elections_started"),
        handover_count: get_metric(&counters, "leaderships_transferred"),
        peak_anonymous_bytes: nodes.list_peaks("anonymous_bytes").max().unwrap_or_default(),
    };
    Ok((output, client, nodes, figures))
}

/// Like `measure_phase`, and prints the times after `name`.
pub(super) fn measure_operation<T>(
    cluster: &impl Target,
    name: &str,
    work: impl FnOnce() -> Result<(T, ClientUsage)>,
) -> Result<(T, PhaseFigures)> {
    let (output, .., figures) = measure_phase(cluster, work)?;
    eprintln!("{name}: {:.2} s, and {:.1} s of the nodes' CPU time", figures.wall_seconds, figures.node_cpu_seconds);
    Ok((output, figures))
}

/// Lets the nodes generate and store `part`.
pub(super) fn import_part(session: &Session<impl Target>, part: &DatasetPart) -> Result<PhaseFigures> {
    eprintln!("importing {} records", part.manifests.len() * part.options.parcels_per_manifest);
    let plan = ImportPlan { dataset: Some(json!(part)), ..ImportPlan::default() };
    Ok(run_operation(session, OperationKind::Import, &plan)?.1)
}

pub(super) fn compute_digests(
    session: &Session<impl Target>,
    part: &DatasetPart,
) -> Result<(DatasetDigests, PhaseFigures)> {
    let (status, figures) = run_operation(session, OperationKind::Digest, part)?;
    Ok((status.parse_summary()?, figures))
}

/// For the operations that have no command.
fn run_operation(
    session: &Session<impl Target>,
    kind: OperationKind,
    plan: &impl Serialize,
) -> Result<(OperationStatus, PhaseFigures)> {
    measure_operation(&session.cluster, &kind.to_string(), || {
        block_on(async {
            let (client, start) = (session.connect().await?, Instant::now());
            let started = client.start_operation(kind, None, plan, None).await?;
            let status = wait_with_progress(&client, &started.operation_id).await?;
            Ok((status, ClientUsage { wall_time: start.elapsed(), ..ClientUsage::default() }))
        })
    })
}

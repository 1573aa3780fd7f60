//! The main job on far more nodes than cores, and what a node costs while it is idle.

use std::time::{Duration, Instant};

use anyhow::Result;
use meshvm_admin::LocalCluster;
use meshvm_workload::DatasetOptions;
use serde_json::{Value, json};

use super::run_single_job;
use crate::benchmark::meter::{CPU_COUNTER, get_metric};
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let reference =
        run_single_job(&Settings { node_count: None, shard_count: None, ..settings.clone() }, options, None)?;
    let settings = &Settings { node_count: settings.node_count.or(Some(400)), ..settings.clone() };
    let mut session = Session::start(settings, options, None)?;
    let idle_when_new = measure_idle_node(&session.cluster, settings.get_duration(10));
    session.import_records()?;
    let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
    let ratio = figures.wall_seconds / reference.figures.wall_seconds;
    let report = session.verify_job(figures)?.with_reference(reference);
    Ok(report.with_details(json!({
        "ratio_to_default_node_count": ratio,
        "mean_idle_node_when_new": idle_when_new,
        "mean_idle_node_after_job": measure_idle_node(&session.cluster, settings.get_duration(10)),
    })))
}

/// Queries the nodes only twice, so that the queries are not what is measured.
fn measure_idle_node(cluster: &LocalCluster, duration: Duration) -> Value {
    eprintln!("measuring idle nodes for {duration:?}");
    let before = cluster.get_health().nodes;
    let start = Instant::now();
    std::thread::sleep(duration);
    let elapsed_microseconds = start.elapsed().as_micros() as f64;
    let after = cluster.get_health().nodes;
    let pairs: Vec<_> =
        before.iter().zip(&after).filter(|(before, after)| before.error.is_none() && after.error.is_none()).collect();
    let node_count = pairs.len().max(1) as u64;
    let cpu_microseconds: u64 = (pairs.iter())
        .map(|(before, after)| {
            get_metric(&after.counters, CPU_COUNTER).saturating_sub(get_metric(&before.counters, CPU_COUNTER))
        })
        .sum();
    let average_gauge = |name| pairs.iter().map(|(_, node)| get_metric(&node.gauges, name)).sum::<u64>() / node_count;
    json!({
        "percent_of_core": 100.0 * cpu_microseconds as f64 / elapsed_microseconds / node_count as f64,
        "rss_bytes": average_gauge("rss_bytes"),
        "anonymous_bytes": average_gauge("anonymous_bytes"),
    })
}

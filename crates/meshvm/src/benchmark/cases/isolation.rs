//! The latency of programs that avoid the hot partition, during a job with one and during the same job without.

use std::time::{Duration, Instant};

use anyhow::Result;
use meshvm_workload::{DatasetOptions, Requests, generate_dataset};
use serde_json::json;

use crate::benchmark::checker::Checker;
use crate::benchmark::load::{Load, Pacing};
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

/// Bystanders arrive at 200 per second, in jobs of 10.
const BYSTANDER_JOB_SIZE: usize = 10;
const BYSTANDER_INTERVAL: Duration = Duration::from_millis(50);
const BYSTANDER_INPUT_COUNT: usize = 500;
const IDLE_DURATION: Duration = Duration::from_secs(1);

pub(super) fn run(settings: &Settings, options: &DatasetOptions) -> Result<Report> {
    let uniform_options = DatasetOptions { zipf_exponent: 0.0, ..options.clone() };
    let uniform_settings = Settings { data_directory: None, ..settings.clone() };
    let (reference, reference_p99_ms) = run_with_bystanders(&uniform_settings, &uniform_options)?;
    let (report, p99_ms) = run_with_bystanders(settings, options)?;
    let details = json!({
        "bystander_p99_ms_without_hot_partition": reference_p99_ms,
        "bystander_p99_ratio": p99_ms / reference_p99_ms,
    });
    Ok(report.with_details(details).with_reference(reference))
}

/// Returns the report of the job, and the p99 latency of the bystanders that were launched during it.
fn run_with_bystanders(settings: &Settings, options: &DatasetOptions) -> Result<(Report, f64)> {
    let session = Session::start_loaded(settings, options, None)?;
    let bystander_options = DatasetOptions {
        zipf_exponent: 0.0,
        partition_prefix: "bystander/".to_owned(),
        ..DatasetOptions::new(options.seed.wrapping_add(1), BYSTANDER_INPUT_COUNT)
    };
    let bystanders = generate_dataset(&bystander_options, &session.scope.directory().join("bystanders"))?;
    session.import_file(&bystanders.records_path)?;
    let load = Load::prepare(&session, &bystanders.inputs_path, BYSTANDER_JOB_SIZE)?;
    let checker = Checker::start(&[&session.dataset.records_path, &bystanders.records_path])?;
    let run_bystanders = |should_stop: &dyn Fn() -> bool| {
        load.run(Pacing::OpenLoop { interval: BYSTANDER_INTERVAL }, &checker, should_stop)
    };

    let start = Instant::now();
    let idle = run_bystanders(&|| start.elapsed() > IDLE_DURATION)?;
    let (figures, _, busy) = session.measure_job(|_, has_ended| run_bystanders(has_ended))?;
    checker.add_job(Requests::load(&session.dataset.inputs_path)?.into(), session.get_results_path());
    let report = session.build_report(figures, |export_path| checker.finish(export_path))?.with_details(json!({
        "bystander_count": busy.program_count,
        "bystander_p50_ms": busy.latency_p50_ms,
        "bystander_p99_ms": busy.latency_p99_ms,
        "bystander_p99_ms_on_idle_cluster": idle.latency_p99_ms,
    }));
    Ok((report, busy.latency_p99_ms.unwrap_or(f64::NAN)))
}

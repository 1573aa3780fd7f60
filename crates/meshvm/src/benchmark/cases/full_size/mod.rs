//! Consecutive main jobs on a dataset that exists only in the cluster, and the bulk operations on it.

mod background;
mod bulk;
mod phases;
mod settings;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshvm_workload::{DatasetOptions, DatasetPart, Generator, RecordDigest, SparseReplay};
use serde::Serialize;
use serde_json::{Map, Value, json};

use self::background::{provoke_merges, run_beside_import};
use self::bulk::{BulkOperation, BulkReport, add_location, join_url, read_source_report};
use self::phases::{PhaseFigures, compute_digests, import_part, measure_phase};
pub(crate) use self::settings::FullSizeSettings;
use crate::benchmark::client_process::run_streaming_client;
use crate::benchmark::remote::RemoteCluster;
use crate::benchmark::report::Figures;
use crate::benchmark::session::{DataFiles, Session};
use crate::benchmark::target::Target;
use crate::benchmark::{Report, Settings};
use crate::options::GlobalOptions;

const RECORDS_PER_NODE: usize = 7_500_000;
const PROGRAMS_PER_NODE: usize = 125;
const IMPORTED_ROWS_PER_NODE_SECOND: usize = 50;
const JOB_COUNT: usize = 20;

/// The nodes' figures include the pause before the job, so that deferred work is counted too.
#[derive(Serialize)]
struct JobFigures {
    /// From the end of the previous job, or of the import, to the start of this job.
    pause_seconds: f64,
    stop_count: u64,
    #[serde(flatten)]
    phase: PhaseFigures,
}

/// Runs the case on a temporary cluster, and then each import or restore on another one.
pub(super) fn run_locally(settings: &Settings, main_options: &DatasetOptions) -> Result<Report> {
    let session = Session::start_with_files(settings, DataFiles::Omitted { seed: main_options.seed }, None)?;
    let mut report = run(session, main_options)?;
    let loads = load_into_temporary_clusters(settings, &report.details);
    report.verdict.add_violations(loads.verdict);
    report.failed_operations.extend(loads.failed_operations);
    Ok(report.with_details(loads.details.into()))
}

/// Runs only the imports and restores, of the files that the report at `path` names.
pub(crate) fn load_reported_files(settings: &Settings, path: &Path, options: &GlobalOptions) -> Result<BulkReport> {
    let (source, mut report) = (read_source_report(path)?, BulkReport::default());
    if !settings.is_remote {
        return Ok(load_into_temporary_clusters(settings, &source));
    }
    let session =
        Session::prepare(settings, DataFiles::Omitted { seed: 0 }, None, |_, _| RemoteCluster::connect(options))?;
    for operation in settings.full_size.list_loads(true) {
        report.load_files(&session, operation, &source)?;
    }
    Ok(report)
}

fn load_into_temporary_clusters(settings: &Settings, source: &Map<String, Value>) -> BulkReport {
    let mut report = BulkReport::default();
    for operation in settings.full_size.list_loads(false) {
        report.try_operation(if operation == BulkOperation::Import { "parquet_import" } else { "restore" }, |report| {
            let session = Session::start_with_files(settings, DataFiles::Omitted { seed: 0 }, None)?;
            report.load_files(&session, operation, source)
        });
    }
    report
}

/// `main_options` is the dataset of `main`, of which only the size changes.
pub(super) fn run(mut session: Session<impl Target>, main_options: &DatasetOptions) -> Result<Report> {
    let (settings, node_count) = (session.settings.full_size.clone(), session.cluster.map().members.len());
    let (is_remote, job_count) = (session.settings.is_remote, settings.job_count.map_or(JOB_COUNT, usize::from));
    let options = scale_dataset(&session.settings, main_options, node_count);
    let (generator, mut bulk) = (Generator::new(&options)?, BulkReport::default());
    let mut replay = SparseReplay::new(&generator)?;
    settings.location.iter().try_for_each(|url| add_location(&session, url))?;
    let directory =
        settings.location.as_ref().map(|url| join_url(url, &format!("bench-{:08x}", rand::random::<u32>())));
    let select_directory = |operation| directory.as_ref().filter(|_| settings.is_selected(operation, is_remote));

    let mut part = DatasetPart { options: options.clone(), manifests: 0..options.manifest_count };
    let import_figures = import_part(&session, &part)?;
    session.import_duration = Duration::from_secs_f64(import_figures.wall_seconds);
    if settings.has_merges {
        bulk.details.insert("rewrite".to_owned(), json!(provoke_merges(&session, &generator)?));
    }
    session.wait_for_start_time()?;
    let run_timed_jobs = || run_jobs(&session, &generator, 0..job_count);
    let (figures, jobs) = if settings.has_import {
        let rate = settings.import_rate.map_or(IMPORTED_ROWS_PER_NODE_SECOND * node_count, usize::from);
        let (output, import) = run_beside_import(&session, &generator, rate, run_timed_jobs)?;
        part.manifests.end += import.manifest_count;
        bulk.details.insert("concurrent_import".to_owned(), json!(import));
        output
    } else {
        run_timed_jobs()?
    };
    if settings.has_merges && jobs.iter().all(|job| job.phase.merging_node_count == 0) {
        eprintln!("warning: no node has merged during the jobs, which needs more --records-per-node");
    }
    // Each with the number of jobs before it.
    let mut backup_record_counts = Vec::new();
    let (mut total_job_count, mut final_backup_directory) = (job_count, None);
    if let Some(directory) = select_directory(BulkOperation::Backup)
        && let Some(record_count) = bulk.run_backup(&session, "backup", directory)
    {
        backup_record_counts.push((job_count, record_count));
        total_job_count += 1;
        let (_, jobs) = run_jobs(&session, &generator, job_count..total_job_count)?;
        bulk.details.insert("job_between_backups".to_owned(), json!(jobs[0]));
        if let Some(record_count) = bulk.run_backup(&session, "next_backup", directory) {
            backup_record_counts.push((total_job_count, record_count));
            final_backup_directory = Some(directory);
        }
    }

    // A check between the jobs would give the nodes time for their checkpoints and merges.
    eprintln!("checking every result, and the digest of all records");
    let (digest_outcome, replay_outcome) = std::thread::scope(|threads| {
        let checker = threads.spawn(|| replay_jobs(&session, &mut replay, options.program_count, total_job_count));
        (compute_digests(&session, &part), checker.join().expect("the check does not panic"))
    });
    let ((digests, digest_figures), replayed) = (digest_outcome?, replay_outcome?);
    let (stored, generated_count) = (digests.stored, (part.manifests.len() * options.parcels_per_manifest) as u64);
    bulk.check_equality("the generated records", digests.generated.record_count, generated_count);
    bulk.check_equality("the cluster's records", stored, digests.generated + replayed.digest_change);
    let touched_count = replay.count_touched_partitions();
    let mut verdict = if bulk.verdict.is_correct() {
        replay.finish_with_digest(stored)
    } else {
        eprintln!("the cluster's {stored} are wrong; exporting them to find the differences");
        match bulk
            .try_operation("export_of_differences", |_| read_records(&session, &options.partition_prefix, &mut replay))
        {
            Some(untouched_digest) => replay.finish(untouched_digest, part.manifests.end),
            None => replay.finish_with_digest(stored),
        }
    };
    for &(job_count, record_count) in &backup_record_counts {
        // Each touched partition has a ticket. A running cluster may have other records too.
        let expected_count = generated_count + replayed.touched_counts[job_count - 1] as u64;
        let record_count = if is_remote { record_count.min(expected_count) } else { record_count };
        bulk.check_equality(&format!("the records of the backup after job {job_count}"), record_count, expected_count);
    }
    final_backup_directory.inspect(|directory| bulk.describe_backup(directory, &options, stored));
    if let Some(directory) = select_directory(BulkOperation::Export) {
        bulk.try_operation("export", |bulk| bulk.run_export(&session, directory, &options, stored));
    }
    if settings.is_selected(BulkOperation::Sweep, is_remote) {
        bulk.try_operation("sweep", |bulk| bulk.run_sweep(&session, &part, &digests.totals));
    }

    verdict.add_violations(bulk.verdict);
    let details = json!({
        "imported_record_count": options.record_count(),
        "import": import_figures,
        "digest": digest_figures,
        "result_check_seconds": replayed.duration.as_secs_f64(),
        "touched_partition_count": touched_count,
        "untouched_record_count": generated_count - (touched_count * options.parcels_per_manifest) as u64,
    });
    let (median_figures, job_details) = summarize_jobs(figures, &jobs);
    let mut report =
        session.create_report(median_figures, Duration::from_secs_f64(digest_figures.wall_seconds), verdict);
    report.failed_operations = bulk.failed_operations;
    Ok(report.with_details(details).with_details(bulk.details.into()).with_details(job_details))
}

fn scale_dataset(settings: &Settings, main_options: &DatasetOptions, node_count: usize) -> DatasetOptions {
    let records_per_node = settings.full_size.records_per_node.map_or(RECORDS_PER_NODE, usize::from);
    let record_count = records_per_node.saturating_mul(node_count);
    DatasetOptions {
        program_count: settings.program_count.map_or(PROGRAMS_PER_NODE * node_count, usize::from),
        manifest_count: settings.manifest_count.unwrap_or(record_count.div_ceil(main_options.parcels_per_manifest)),
        ..main_options.clone()
    }
}

/// Returns the figures of the median job, and the details of all.
fn summarize_jobs(mut figures: Vec<Figures>, jobs: &[JobFigures]) -> (Figures, Value) {
    figures.sort_by(|left, right| left.wall_seconds.total_cmp(&right.wall_seconds));
    let job_count = figures.len();
    let merging_jobs = jobs.iter().map(|job| &job.phase).filter(|job| job.merging_node_count > 0);
    let details = json!({
        "jobs": jobs,
        "jobs_with_merges": {
            "job_count": merging_jobs.clone().count(),
            "election_count": merging_jobs.clone().map(|job| job.election_count).sum::<u64>(),
            "handover_count": merging_jobs.map(|job| job.handover_count).sum::<u64>(),
        },
        "median_job_seconds": figures[(job_count - 1) / 2].wall_seconds.midpoint(figures[job_count / 2].wall_seconds),
        "worst_job_seconds": figures[job_count - 1].wall_seconds,
    });
    (figures.swap_remove(job_count / 2), details)
}

struct ReplayedJobs {
    /// The number of touched partitions after each job.
    touched_counts: Vec<usize>,
    digest_change: RecordDigest,
    duration: Duration,
}

fn replay_jobs(
    session: &Session<impl Target>,
    replay: &mut SparseReplay,
    program_count: usize,
    job_count: usize,
) -> Result<ReplayedJobs> {
    let (start, mut touched_counts) = (Instant::now(), Vec::new());
    for job_index in 0..job_count {
        replay.add_job(list_program_indices(job_index, program_count), &get_results_path(session, job_index))?;
        touched_counts.push(replay.count_touched_partitions());
    }
    let (digest_change, duration) = (replay.compute_digest_change(), start.elapsed());
    eprintln!("checked the results in {duration:.1?}");
    Ok(ReplayedJobs { touched_counts, digest_change, duration })
}

fn list_program_indices(job_index: usize, program_count: usize) -> Range<usize> {
    job_index * program_count..(job_index + 1) * program_count
}

/// Passes the cluster's records of the touched partitions to `replay`, and returns the digest of the others. They all
/// pass through this machine.
fn read_records(session: &Session<impl Target>, prefix: &str, replay: &mut SparseReplay) -> Result<RecordDigest> {
    let mut command = session.cluster.build_client_command()?;
    command.args(["export", "--partitions", prefix]).stdin(Stdio::null()).stdout(Stdio::piped());
    let outcome = run_streaming_client(&session.scope, &mut command, |child| {
        replay.check_export(child.stdout.take().context("stdout is not piped")?)
    });
    session.cluster.check_processes().and(outcome)
}

fn run_jobs(
    session: &Session<impl Target>,
    generator: &Generator,
    job_indices: Range<usize>,
) -> Result<(Vec<Figures>, Vec<JobFigures>)> {
    let mut previous_end = Instant::now();
    let run_job = |job_index| {
        let ((pause, summary), client, nodes, phase) = measure_phase(&session.cluster, || {
            write_inputs(session, generator, job_index)?;
            let pause = previous_end.elapsed();
            let (summary, client) = session.run_job(&get_results_path(session, job_index))?;
            previous_end = Instant::now();
            Ok(((pause, summary), client))
        })?;
        let PhaseFigures { wall_seconds, merging_node_count, election_count, .. } = phase;
        eprintln!(
            "job {}: {wall_seconds:.2} s, {merging_node_count} merging nodes, {election_count} elections",
            job_index + 1
        );
        let figures = Figures::new(&summary, &client, &nodes);
        let job = JobFigures { pause_seconds: pause.as_secs_f64(), stop_count: figures.stop_count, phase };
        Ok((figures, job))
    };
    job_indices.map(run_job).collect()
}

/// Replaces the inputs file. It is not synced, which would lengthen the pause between two jobs, and its predecessor is
/// unlinked, which discards that file's dirty pages.
fn write_inputs(session: &Session<impl Target>, generator: &Generator, job_index: usize) -> Result<()> {
    let (path, program_count) = (&session.dataset.inputs_path, generator.options().program_count);
    if path.exists() {
        fs_err::remove_file(path)?;
    }
    generator.stream_inputs(&mut fs_err::File::create(path)?, list_program_indices(job_index, program_count))
}

fn get_results_path(session: &Session<impl Target>, job_index: usize) -> PathBuf {
    session.scope.directory().join(format!("results-{job_index}.jsonl"))
}

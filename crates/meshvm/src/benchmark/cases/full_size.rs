//! Consecutive main jobs on a dataset that exists only in the cluster.

use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use meshvm_client::{DatasetDigests, ImportPlan, OperationStatus};
use meshvm_protocol::OperationKind;
use meshvm_workload::{DatasetOptions, Generator, RecordDigest, Requests, SparseReplay};
use serde::Serialize;
use serde_json::json;

use crate::benchmark::client_process::run_streaming_client;
use crate::benchmark::meter::{CPU_COUNTER, NodeUsage, get_metric, measure_nodes};
use crate::benchmark::report::Figures;
use crate::benchmark::session::Session;
use crate::benchmark::target::Target;
use crate::benchmark::{Report, Settings};
use crate::commands::block_on;
use crate::commands::operation::wait_with_progress;

const RECORDS_PER_NODE: usize = 7_500_000;
const PROGRAMS_PER_NODE: usize = 125;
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

/// Of a job or an operation.
#[derive(Serialize)]
struct PhaseFigures {
    wall_seconds: f64,
    node_cpu_seconds: f64,
    disk_read_count: Option<u64>,
    disk_write_count: Option<u64>,
    disk_read_bytes: Option<u64>,
    disk_written_bytes: Option<u64>,
    log_bytes: u64,
    checkpoint_bytes: u64,
    merge_bytes: u64,
    election_count: u64,
}

impl PhaseFigures {
    fn new(cluster: &impl Target, wall_seconds: f64, nodes: &NodeUsage) -> Self {
        let counters = nodes.sum_counters();
        let sum_host_counter = |name| nodes.sum_host_counter(cluster.map(), name);
        Self {
            wall_seconds,
            node_cpu_seconds: get_metric(&counters, CPU_COUNTER) as f64 / 1e6,
            disk_read_count: sum_host_counter("host_disk_reads"),
            disk_write_count: sum_host_counter("host_disk_writes"),
            disk_read_bytes: sum_host_counter("host_disk_bytes_read"),
            disk_written_bytes: sum_host_counter("host_disk_bytes_written"),
            log_bytes: get_metric(&counters, "log_bytes_written"),
            checkpoint_bytes: get_metric(&counters, "checkpoint_bytes_written"),
            merge_bytes: get_metric(&counters, "record_bytes_merged"),
            election_count: get_metric(&counters, "elections_started"),
        }
    }
}

/// `main_options` is the dataset of `main`, of which only the size changes.
pub(super) fn run(mut session: Session<impl Target>, main_options: &DatasetOptions) -> Result<Report> {
    let options = scale_dataset(&session.settings, main_options, session.cluster.map().members.len());
    let generator = Generator::new(&options)?;
    let mut replay = SparseReplay::new(&generator)?;
    let job_count = session.settings.job_count.map_or(JOB_COUNT, usize::from);

    eprintln!("importing {} records", options.record_count());
    let plan = ImportPlan { dataset: Some(json!(options)), ..ImportPlan::default() };
    let (_, import_figures) = run_operation(&session, OperationKind::Import, &plan)?;
    session.import_duration = Duration::from_secs_f64(import_figures.wall_seconds);
    session.wait_for_start_time()?;
    let (mut figures, jobs) = run_jobs(&session, &generator, job_count)?;

    // A check between the jobs would give the nodes time for their checkpoints and merges.
    eprintln!("checking every result");
    for job_index in 0..job_count {
        write_inputs(&session, &generator, job_index)?;
        replay.add_job(&Requests::load(&session.dataset.inputs_path)?, &get_results_path(&session, job_index))?;
    }
    eprintln!("checking the digest of all records");
    let (status, digest_figures) = run_operation(&session, OperationKind::Digest, &options)?;
    let (DatasetDigests { stored, generated }, touched_count) =
        (status.parse_summary()?, replay.count_touched_partitions());
    let (verdict, untouched_digest) = match replay.check_digests(stored, generated) {
        Some(outcome) => outcome,
        None => {
            eprintln!("the cluster's {stored} are wrong; exporting them to find the differences");
            let untouched_digest = read_records(&session, &options.partition_prefix, &mut replay)?;
            let mut verdict = replay.finish(untouched_digest);
            verdict.add_violation(format_args!(
                "the cluster has {stored}, which does not follow from the generated {generated}"
            ));
            (verdict, untouched_digest)
        }
    };

    figures.sort_by(|left, right| left.wall_seconds.total_cmp(&right.wall_seconds));
    let details = json!({
        "imported_record_count": options.record_count(),
        "import": import_figures,
        "digest": digest_figures,
        "touched_partition_count": touched_count,
        "untouched_record_count": untouched_digest.record_count,
        "untouched_digest": format!("{:016x}", untouched_digest.hash_sum),
        "jobs": jobs,
        "median_job_seconds": figures[(job_count - 1) / 2].wall_seconds.midpoint(figures[job_count / 2].wall_seconds),
        "worst_job_seconds": figures[job_count - 1].wall_seconds,
    });
    let check_duration = Duration::from_secs_f64(digest_figures.wall_seconds);
    Ok(session.create_report(figures.swap_remove(job_count / 2), check_duration, verdict).with_details(details))
}

fn scale_dataset(settings: &Settings, main_options: &DatasetOptions, node_count: usize) -> DatasetOptions {
    let record_count = settings.records_per_node.map_or(RECORDS_PER_NODE, usize::from).saturating_mul(node_count);
    DatasetOptions {
        program_count: settings.program_count.map_or(PROGRAMS_PER_NODE * node_count, usize::from),
        manifest_count: settings.manifest_count.unwrap_or(record_count.div_ceil(main_options.parcels_per_manifest)),
        ..main_options.clone()
    }
}

/// Lets the nodes carry out an operation without a URL, and measures it.
fn run_operation(
    session: &Session<impl Target>,
    kind: OperationKind,
    plan: &impl Serialize,
) -> Result<(OperationStatus, PhaseFigures)> {
    let outcome = measure_nodes(&session.cluster, |_| {
        block_on(async {
            let (client, start) = (session.cluster.get_client_options().connect().await?, Instant::now());
            let started = client.start_operation(kind, None, plan, None).await?;
            Ok((wait_with_progress(&client, &started.operation_id).await?, start.elapsed()))
        })
    });
    let ((status, duration), nodes) = session.cluster.check_processes().and(outcome)?;
    let figures = PhaseFigures::new(&session.cluster, duration.as_secs_f64(), &nodes);
    eprintln!("{kind}: {:.2} s, and {:.1} s of the nodes' CPU time", figures.wall_seconds, figures.node_cpu_seconds);
    Ok((status, figures))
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
    job_count: usize,
) -> Result<(Vec<Figures>, Vec<JobFigures>)> {
    let mut previous_end = Instant::now();
    let run_job = |job_index| {
        let ((pause, summary, client), nodes) = measure_nodes(&session.cluster, |_| {
            write_inputs(session, generator, job_index)?;
            let pause = previous_end.elapsed();
            let (summary, client) = session.run_job(&get_results_path(session, job_index))?;
            previous_end = Instant::now();
            Ok((pause, summary, client))
        })?;
        let figures = Figures::new(&summary, &client, &nodes);
        eprintln!("job {} of {job_count}: {:.2} s", job_index + 1, figures.wall_seconds);
        let phase = PhaseFigures::new(&session.cluster, figures.wall_seconds, &nodes);
        let job = JobFigures { pause_seconds: pause.as_secs_f64(), stop_count: figures.stop_count, phase };
        Ok((figures, job))
    };
    (0..job_count).map(run_job).collect()
}

/// Replaces the inputs file. It is not synced, which would lengthen the pause between two jobs, and its predecessor is
/// unlinked, which discards that file's dirty pages.
fn write_inputs(session: &Session<impl Target>, generator: &Generator, job_index: usize) -> Result<()> {
    let (path, program_count) = (&session.dataset.inputs_path, generator.options().program_count);
    if path.exists() {
        fs_err::remove_file(path)?;
    }
    let program_indices = job_index * program_count..(job_index + 1) * program_count;
    generator.stream_inputs(&mut fs_err::File::create(path)?, program_indices)
}

fn get_results_path(session: &Session<impl Target>, job_index: usize) -> PathBuf {
    session.scope.directory().join(format!("results-{job_index}.jsonl"))
}

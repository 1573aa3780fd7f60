//! A load of many small jobs, launched from this process through the client library that `meshvm run` uses.

use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meshvm_client::{Client, FileOptions, Inputs, RunOptions, Source};
use meshvm_protocol::{Budget, JobDefinition};
use meshvm_workload::Requests;
use tokio::runtime::Runtime;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use super::checker::Checker;
use super::client_process::measure_own_usage;
use super::meter::{Meter, NodeUsage, measure_nodes};
use super::report::{Figures, WorkSummary, compute_percentile_ms};
use super::session::Session;

/// A closed loop holds between 95% and 100% of its programs in flight.
const JOBS_IN_CLOSED_LOOP: usize = 20;
/// Without a limit, the queues of a cluster that is slower than the arrivals grow until its disk is full.
const OPEN_LOOP_IN_FLIGHT_MAX: usize = 2000;

pub(super) enum Pacing {
    /// Starts a job whenever that keeps at most `in_flight_count` programs in flight, and deletes finished jobs.
    ClosedLoop { in_flight_count: usize },
    /// Starts a job at this interval, unless `OPEN_LOOP_IN_FLIGHT_MAX` programs are in flight.
    OpenLoop { interval: Duration },
    /// Runs each part once, one after the other.
    Sequential,
}

pub(super) struct Load<'a> {
    session: &'a Session,
    runtime: Runtime,
    client: Client,
    definition: JobDefinition,
    /// The inputs of the jobs, which are used in rotation.
    parts: Vec<(Inputs, Arc<Requests>)>,
}

/// What the jobs of one run share.
struct Progress {
    /// One permit for each program that may still be launched.
    free_slots: Semaphore,
    latencies: Mutex<Vec<Duration>>,
}

impl<'a> Load<'a> {
    /// Splits `inputs_path` into jobs of `job_size` programs.
    pub(super) fn prepare(session: &'a Session, inputs_path: &Path, job_size: usize) -> Result<Self> {
        let runtime = Runtime::new()?;
        let client = runtime.block_on(session.connect())?;
        let mut lines = BufReader::new(fs_err::File::open(inputs_path)?).lines().peekable();
        let mut parts = Vec::new();
        while lines.peek().is_some() {
            let path = session.scope.directory().join(format!("inputs-{}.jsonl", parts.len()));
            let mut file = BufWriter::new(fs_err::File::create(&path)?);
            lines.by_ref().take(job_size).try_for_each(|line| writeln!(file, "{}", line?))?;
            file.into_inner()?.sync_data()?;
            let inputs = runtime.block_on(Inputs::read(Source::open(&path)?, &FileOptions::default()))?;
            parts.push((inputs, Arc::new(Requests::load(&path)?)));
        }
        ensure!(!parts.is_empty(), "{} is empty", inputs_path.display());
        let definition = JobDefinition {
            max_attempts: None,
            combiner: None,
            module: meshvm_client::compile_file(&session.program_path)?.into(),
            budget: Budget::default(),
            placement: session.settings.placement,
        };
        Ok(Self { session, runtime, client, definition, parts })
    }

    /// Prepares the session's inputs for a closed loop of `in_flight_count` programs.
    pub(super) fn prepare_closed_loop(session: &'a Session, in_flight_count: usize) -> Result<Self> {
        Self::prepare(session, &session.dataset.inputs_path, in_flight_count.div_ceil(JOBS_IN_CLOSED_LOOP))
    }

    /// Measures the load, which lasts until `accompany` has returned and the jobs in flight have finished. The
    /// client's figures include the checker.
    pub(super) fn measure<T>(
        &self,
        pacing: Pacing,
        checker: &Checker,
        accompany: impl FnOnce(&Meter, &dyn Fn() -> bool) -> Result<T>,
    ) -> Result<(Figures, NodeUsage, T)> {
        let (((summary, output), client), nodes) = measure_nodes(&self.session.cluster, |meter| {
            measure_own_usage(|| {
                let should_stop = AtomicBool::new(false);
                std::thread::scope(|threads| {
                    let load = threads.spawn(|| self.run(pacing, checker, &|| should_stop.load(Relaxed)));
                    let output = accompany(meter, &|| load.is_finished());
                    should_stop.store(true, Relaxed);
                    let summary = load.join().expect("the load's thread does not panic");
                    self.session.cluster.check_processes()?;
                    Ok((summary?, output?))
                })
            })
        })?;
        Ok((Figures::new(&summary, &client, &nodes), nodes, output))
    }

    /// Starts jobs until `should_stop`, and waits for them.
    pub(super) fn run(&self, pacing: Pacing, checker: &Checker, should_stop: &dyn Fn() -> bool) -> Result<WorkSummary> {
        let (slot_count, job_count_max) = match pacing {
            Pacing::ClosedLoop { in_flight_count } => (in_flight_count, usize::MAX),
            Pacing::OpenLoop { .. } => (OPEN_LOOP_IN_FLIGHT_MAX, usize::MAX),
            Pacing::Sequential => (self.parts[0].0.count_programs().unwrap_or_default() as usize, self.parts.len()),
        };
        let progress = Arc::new(Progress { free_slots: Semaphore::new(slot_count), latencies: Mutex::default() });
        let mut parts = self.parts.iter().cycle().take(job_count_max).peekable();
        let (mut jobs, mut hop_count) = (JoinSet::new(), 0);
        self.runtime.block_on(async {
            let mut next_start = tokio::time::Instant::now();
            loop {
                let is_last_job_started = matches!(pacing, Pacing::Sequential).then(|| parts.peek().is_none());
                let next_size = parts.peek().map_or(0, |(inputs, _)| inputs.count_programs().unwrap_or_default() as u32);
                let wait_for_turn = async {
                    tokio::time::sleep_until(next_start).await;
                    progress.free_slots.acquire_many(next_size).await
                };
                tokio::select! {
                    biased;
                    Some(outcome) = jobs.join_next() => {
                        let (requests, results_path, job_hop_count) = outcome??;
                        checker.add_job(requests, results_path);
                        hop_count += job_hop_count;
                    }
                    slots = wait_for_turn, if !is_last_job_started.unwrap_or_else(should_stop) => {
                        slots?.forget();
                        let (inputs, requests) = parts.next().cloned().context("no part is left")?;
                        let job_id = format!("load-{:016x}", rand::random::<u64>());
                        let results_path = self.session.scope.directory().join(&job_id).with_extension("jsonl");
                        let (client, definition) = (self.client.clone(), self.definition.clone());
                        let (progress, should_delete) = (progress.clone(), matches!(pacing, Pacing::ClosedLoop { .. }));
                        jobs.spawn(async move {
                            let hop_count = run_job(&client, &job_id, definition, inputs, &results_path, &progress).await?;
                            if should_delete {
                                client.delete_job(&job_id).await?;
                            }
                            anyhow::Ok((requests, results_path, hop_count))
                        });
                        if let Pacing::OpenLoop { interval } = pacing {
                            next_start += interval;
                        }
                    }
                    else => return anyhow::Ok(()),
                }
            }
        })?;
        let mut latencies = progress.latencies.lock().expect("no job has panicked");
        Ok(WorkSummary {
            program_count: latencies.len() as u64,
            hop_count,
            latency_p50_ms: Some(compute_percentile_ms(&mut latencies, 50)),
            latency_p99_ms: Some(compute_percentile_ms(&mut latencies, 99)),
            ..Default::default()
        })
    }
}

/// Returns the job's hop count.
async fn run_job(
    client: &Client,
    job_id: &str,
    definition: JobDefinition,
    inputs: Inputs,
    results_path: &Path,
    progress: &Progress,
) -> Result<u64> {
    let mut results_file = fs_err::File::create(results_path)?;
    let options = RunOptions { job_id: Some(job_id.to_owned()), ..Default::default() };
    let mut run = client.start_run(definition, inputs, options).await?;
    while let Some(batch) = run.next_batch().await? {
        results_file.write_all(&batch.json_lines)?;
        let latencies = batch.programs.iter().filter_map(|program| program.latency);
        progress.latencies.lock().expect("no job has panicked").extend(latencies);
        progress.free_slots.add_permits(batch.programs.len());
    }
    Ok(run.finish().await?.counts.hop_count)
}

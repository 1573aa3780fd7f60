//! Transfers as `@atomic` programs: their cost against plain programs, and their throughput under heavy conflict.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use meshvm_client::Client;
use meshvm_protocol::{Budget, JobDefinition, JobNumber, JobRequest, Launch, Outcome, ShardRequest, Status};
use meshvm_workload::{DatasetOptions, TransferLedger, TransferOptions};
use serde_json::json;
use tokio::runtime::Runtime;

use crate::benchmark::client_process::measure_own_usage;
use crate::benchmark::meter::measure_nodes;
use crate::benchmark::report::{Figures, WorkSummary, compute_percentile_ms};
use crate::benchmark::session::Session;
use crate::benchmark::{Report, Settings};

const ROUND_COUNT: usize = 3;
const CONFLICT_ACCOUNT_COUNT: usize = 16;
/// Each measured concurrency is this many times the previous one.
const CONCURRENCY_FACTOR: usize = 4;
/// A rate from fewer transfers than this, or than were in flight, would say little.
const TRANSFER_COUNT_MIN: usize = 100;

fn start_session(settings: &Settings, options: TransferOptions) -> Result<Session> {
    ensure!(settings.data_directory.is_none(), "--data-directory does not apply to the atomic cases");
    // The transfers replace this smallest dataset of the reconciliation workload, and its program.
    let mut session = Session::start(settings, &DatasetOptions::new(options.seed, 1), None)?;
    session.dataset = options.generate_dataset(session.scope.directory())?;
    fs_err::write(&session.program_path, TransferOptions::build_source(true))?;
    session.import_records()?;
    Ok(session)
}

/// Runs one job of disjoint transfers alternately as plain and as atomic programs, and reports the median round.
pub(super) fn compare_with_plain(
    settings: &Settings,
    seed: u64,
    program_count: usize,
    is_counted: bool,
) -> Result<Report> {
    let options = TransferOptions { seed, program_count, shared_account_count: None, is_counted };
    let (session, mut ledger) = (start_session(settings, options)?, TransferLedger::new(options));
    let mut measure_job = |is_atomic| -> Result<Figures> {
        fs_err::write(&session.program_path, TransferOptions::build_source(is_atomic))?;
        let (figures, ..) = session.measure_job(|_, _| Ok(()))?;
        ledger.add_job(&session.get_results_path())?;
        Ok(figures)
    };
    let rounds = (0..ROUND_COUNT).map(|_| Ok((measure_job(false)?, measure_job(true)?)));
    let mut rounds = rounds.collect::<Result<Vec<_>>>()?;
    let get_ratio = |(plain, atomic): &(Figures, Figures)| plain.wall_seconds / atomic.wall_seconds;
    let describe_round = |round @ (plain, atomic): &(Figures, Figures)| {
        json!({
            "plain_per_second": (program_count as f64 / plain.wall_seconds) as u64,
            "atomic_per_second": (program_count as f64 / atomic.wall_seconds) as u64,
            "ratio": get_ratio(round),
            "cpu_ratio": plain.cpu_microseconds_per_stop / atomic.cpu_microseconds_per_stop,
        })
    };
    let rows: Vec<_> = rounds.iter().map(describe_round).collect();
    rounds.sort_by(|first, second| get_ratio(first).total_cmp(&get_ratio(second)));
    let median = rounds.swap_remove(ROUND_COUNT / 2);
    let details = json!({"ratio_to_plain": get_ratio(&median), "rounds": rows});
    Ok(session.build_report(median.1, |export_path| ledger.finish(export_path))?.with_details(details))
}

/// Keeps 1, 4, 16, ... and then `in_flight_count` transfers among a few accounts in flight, and reports the last.
pub(super) fn measure_conflict(settings: &Settings, seed: u64, in_flight_count: usize) -> Result<Report> {
    let shared_account_count = Some(CONFLICT_ACCOUNT_COUNT);
    let options = TransferOptions { seed, program_count: 0, shared_account_count, is_counted: false };
    let (session, runtime) = (start_session(settings, options)?, Runtime::new()?);
    let definition = JobDefinition {
        module: meshvm_client::compile_file(&session.program_path)?.into(),
        budget: Budget::default(),
        placement: settings.placement,
        max_attempts: None,
        combiner: None,
    };
    let closed_loop = ClosedLoop { client: runtime.block_on(session.connect())?, definition, options };
    let lower_counts = std::iter::successors(Some(1), |count| Some(count * CONCURRENCY_FACTOR));
    let counts =
        lower_counts.take_while(|count| count * CONCURRENCY_FACTOR <= in_flight_count).chain([in_flight_count]);
    let (mut ledger, mut rows, mut rates, mut last_figures) =
        (TransferLedger::new(options), Vec::new(), Vec::new(), None);
    for count in counts {
        eprintln!("running {count} transfers at a time");
        let duration = settings.get_duration(3);
        let run = || runtime.block_on(closed_loop.run(count, duration, &mut ledger));
        let (((summary, attempt_count, duration), mut usage), nodes) =
            measure_nodes(&session.cluster, |_| measure_own_usage(run))?;
        let rate = summary.program_count as f64 / duration.as_secs_f64();
        let attempts_per_transfer = attempt_count as f64 / summary.program_count as f64;
        rows.push(
            json!({"in_flight": count, "per_second": rate as u64, "attempts_per_transfer": attempts_per_transfer}),
        );
        rates.push(rate);
        usage.wall_time = duration;
        last_figures = Some(Figures::new(&summary, &usage, &nodes));
    }
    let details =
        json!({"ratio_to_best": rates[rates.len() - 1] / rates.into_iter().fold(0.0, f64::max), "levels": rows});
    let figures = last_figures.expect("there is a concurrency");
    Ok(session.build_report(figures, |export_path| ledger.finish(export_path))?.with_details(details))
}

/// Launches a program for each result, in one job, which `meshvm run` cannot do.
struct ClosedLoop {
    client: Client,
    definition: JobDefinition,
    options: TransferOptions,
}

fn decode_versions(outcome: &Outcome) -> Result<[u64; 2]> {
    let mut json = Vec::new();
    meshvm_document::write_json(outcome.value.as_deref().with_context(|| format!("{outcome:?}"))?, &mut json)?;
    Ok(serde_json::from_slice(&json)?)
}

impl ClosedLoop {
    async fn launch_transfers(&self, job: JobNumber, indexes: std::ops::Range<usize>) -> Result<()> {
        let mut batches: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for index in indexes {
            let (id, mut input) = (index.to_string(), Vec::new());
            meshvm_document::encode_json(&serde_json::to_vec(&self.options.get_transfer(index))?, &mut input)?;
            batches.entry(self.client.map().locate_program(job, &id)).or_default().push(Launch::new(id, &input));
        }
        let requests = batches.into_iter().map(|(shard, launches)| {
            self.client.send_request(
                shard,
                ShardRequest::Jobs(JobRequest::Launch {
                    job,
                    definition: Some(self.definition.clone()),
                    launches,
                    run_id: None,
                    planned_count: 0,
                    confirmed_history: None,
                }),
            )
        });
        Ok(try_join_all(requests).await.map(drop)?)
    }

    /// Measures for `duration`, and at least until the lesser of `in_flight_count` and `TRANSFER_COUNT_MIN` transfers have completed.
    /// Returns those transfers, their attempts and the measured time. The others are cancelled then.
    async fn run(
        &self,
        in_flight_count: usize,
        duration: Duration,
        ledger: &mut TransferLedger,
    ) -> Result<(WorkSummary, u64, Duration)> {
        let job_id = format!("conflict-{in_flight_count}");
        let job = self.client.create_job(&job_id, self.definition.clone()).await?.number;
        let read_results = async |shard, index| (shard, index, self.client.read_results(shard, job, index).await);
        let mut reads: FuturesUnordered<_> =
            self.client.map().data_shards().map(|shard| read_results(shard, 0)).collect();
        let mut launches = FuturesUnordered::from_iter([self.launch_transfers(job, 0..in_flight_count)]);
        let (mut launch_times, start) = (vec![Instant::now(); in_flight_count], Instant::now());
        let (mut latencies, mut result_count, mut attempt_count, mut is_cancelled) = (Vec::new(), 0, 0, false);
        let mut measured_time = duration;
        while result_count < launch_times.len() {
            let (shard, first_index, results) = tokio::select! {
                Some(launch) = launches.next() => {
                    launch?;
                    continue;
                }
                Some(read) = reads.next() => read,
            };
            let is_measuring = start.elapsed() < duration || latencies.len() < in_flight_count.min(TRANSFER_COUNT_MIN);
            let results = results?;
            result_count += results.len();
            reads.push(read_results(shard, first_index + results.len() as u64));
            if is_measuring {
                measured_time = measured_time.max(start.elapsed());
                launches.push(self.launch_transfers(job, launch_times.len()..launch_times.len() + results.len()));
                launch_times.resize(launch_times.len() + results.len(), Instant::now());
            } else if !std::mem::replace(&mut is_cancelled, true) {
                self.client.cancel_job(&job_id).await?;
            }
            for result in results {
                let (index, outcome): (usize, _) = (result.program_id.parse()?, result.unpack_outcome()?);
                if !(is_cancelled && outcome.status == Status::Cancelled) {
                    ledger.add_completion(index, decode_versions(&outcome)?);
                }
                if is_measuring {
                    latencies.push(launch_times[index].elapsed());
                    attempt_count += outcome.attempts.map_or(0, |attempts| u64::from(attempts.attempt_count));
                }
            }
        }
        let summary = WorkSummary {
            program_count: latencies.len() as u64,
            hop_count: 2 * latencies.len() as u64,
            latency_p50_ms: Some(compute_percentile_ms(&mut latencies, 50)),
            latency_p99_ms: Some(compute_percentile_ms(&mut latencies, 99)),
            ..Default::default()
        };
        Ok((summary, attempt_count, measured_time))
    }
}

//! Running a job: one program for each input, and one result for each program.

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use meshvm_protocol::{JobDefinition, JobEvent, JobRecord, Launch};
use serde::Serialize;
use tokio::sync::mpsc;
use twox_hash::XxHash3_128;

use crate::batching::{ShardQueues, group_by_shard};
use crate::catalog::{check_owner, generate_job_id};
use crate::launcher::{RunState, run_shard};
use crate::{Client, Inputs, Result, ResultBatch, ResultCounts, TaskStream};

#[derive(Clone, Debug, Default)]
pub struct RunOptions {
    /// Without an id, an identical job that was interrupted is resumed; otherwise a new job is created.
    pub job_id: Option<String>,
    /// Ends the run when every launch is acknowledged, without reading results.
    pub is_detached: bool,
    /// The maximum number of launches per second.
    pub rate: Option<NonZeroU32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunProgress {
    pub acknowledged_count: u64,
    pub result_count: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct RunSummary {
    pub job_id: String,
    pub program_count: u64,
    /// The programs that the cluster did not have before. A launch repeated after a failover may be missing.
    pub new_count: u64,
    #[serde(flatten)]
    pub counts: ResultCounts,
    pub elapsed_seconds: f64,
    /// From sending a launch to receiving its result; `None` without results.
    pub latency_p50_ms: Option<f64>,
    pub latency_p99_ms: Option<f64>,
}

/// A job in progress. Dropping it stops this client's work and leaves the job resumable.
pub struct JobRun {
    pub job: JobRecord,
    /// Whether an interrupted job was recognized by its fingerprint.
    pub is_resumed: bool,
    pub program_count: u64,
    /// `None` if the run names its job.
    owner: Option<u64>,
    state: Arc<RunState>,
    batches: TaskStream<ResultBatch>,
    /// Yields no item and ends only in an error.
    heartbeats: TaskStream<()>,
    counts: ResultCounts,
    latencies: Vec<Duration>,
    started_at: Instant,
}

impl Client {
    /// Creates or resumes the job and launches its programs in the background.
    pub async fn start_run(
        &self,
        definition: JobDefinition,
        mut inputs: Inputs,
        options: RunOptions,
    ) -> Result<JobRun> {
        let started_at = Instant::now();
        let (job, is_resumed) = if let Some(job_id) = &options.job_id {
            (self.create_job(job_id, definition.clone(), None).await?, false)
        } else {
            let fingerprint = compute_fingerprint(&definition, &inputs);
            match self.resume_interrupted_job(fingerprint).await? {
                Some(job) => (job, true),
                None => (self.create_job(&generate_job_id(), definition.clone(), Some(fingerprint)).await?, false),
            }
        };
        let (_, mut heartbeats) = TaskStream::new();
        let (client, job_id, owner) = (self.clone(), job.name.clone(), options.job_id.is_none().then_some(job.owner));
        heartbeats.spawn(async move { Err(client.send_heartbeats(&job_id, owner).await) });
        if !options.is_detached {
            inputs = self.restore_partition_inputs(&job, inputs, is_resumed && job.program_count.is_some()).await?;
        }
        let state = Arc::new(RunState {
            client: self.clone(),
            job: job.number,
            definition,
            acknowledged_count: Default::default(),
            new_count: Default::default(),
            received_count: Default::default(),
        });
        let program_count = inputs.len();

        let (sender, mut batches) = TaskStream::new();
        batches.spawn(launch_inputs(state.clone(), inputs, options.rate, (!options.is_detached).then_some(sender)));
        batches.spawn(record_program_count(state.clone(), job.clone(), program_count));

        let (counts, latencies) = Default::default();
        Ok(JobRun { job, is_resumed, program_count, owner, state, batches, heartbeats, counts, latencies, started_at })
    }
}

impl JobRun {
    /// Waits for more results; `None` when all launches are acknowledged and all results returned. Cancel-safe.
    pub async fn next_batch(&mut self) -> Result<Option<ResultBatch>> {
        let batch = tokio::select! {
            biased;
            batch = self.batches.next() => batch?,
            Err(error) = self.heartbeats.next() => return Err(error),
        };
        if let Some(batch) = &batch {
            self.counts.add_batch(batch);
            self.latencies.extend(batch.programs.iter().filter_map(|program| program.latency));
        }
        Ok(batch)
    }

    pub fn get_progress(&self) -> RunProgress {
        RunProgress {
            acknowledged_count: *self.state.acknowledged_count.borrow(),
            result_count: self.counts.result_count,
        }
    }

    /// Calls `summarize`, then `release`.
    pub async fn finish(mut self) -> Result<RunSummary> {
        let summary = self.summarize().await?;
        self.release().await.map(|()| summary)
    }

    /// Makes an identical run start a new job. Call it once the results are stored. It may take effect even if it
    /// fails, so no failure but `JobTakenOver` means that the run is incomplete.
    pub async fn release(&self) -> Result<()> {
        let job = self.state.client.update_job(&self.job.name, JobEvent::Released { owner: self.job.owner }).await?;
        check_owner(job, self.owner)
    }

    /// Waits for the end of the run, discarding unread results.
    pub async fn summarize(&mut self) -> Result<RunSummary> {
        while self.next_batch().await?.is_some() {}
        Ok(RunSummary {
            latency_p50_ms: find_percentile_ms(&mut self.latencies, 50),
            latency_p99_ms: find_percentile_ms(&mut self.latencies, 99),
            job_id: self.job.name.clone(),
            program_count: self.program_count,
            new_count: self.state.new_count.load(Relaxed),
            counts: self.counts.clone(),
            elapsed_seconds: self.started_at.elapsed().as_secs_f64(),
        })
    }
}

/// Returns the nearest-rank percentile in milliseconds, or `None` if `durations` is empty. Reorders `durations`.
pub fn find_percentile_ms(durations: &mut [Duration], percent: usize) -> Option<f64> {
    let index = (durations.len() * percent).div_ceil(100).checked_sub(1)?;
    Some(durations.select_nth_unstable(index).1.as_secs_f64() * 1e3)
}

fn compute_fingerprint(definition: &JobDefinition, inputs: &Inputs) -> u128 {
    let JobDefinition { module, budget, placement, max_attempts } = definition;
    let mut hasher = XxHash3_128::new();
    hasher.write(&inputs.hash().to_le_bytes());
    hasher.write(&budget.gas.to_le_bytes());
    hasher.write(&budget.hops.to_le_bytes());
    hasher.write(&[*placement as u8]);
    hasher.write(&max_attempts.map_or(0, NonZeroU32::get).to_le_bytes());
    hasher.write(module);
    hasher.finish_128()
}

/// Marks the launch as complete once all `input_count` launches are acknowledged.
async fn record_program_count(state: Arc<RunState>, job: JobRecord, input_count: u64) -> Result<()> {
    let _ = state.acknowledged_count.subscribe().wait_for(|&count| count == input_count).await;
    let mut program_count = input_count;
    if job.program_count.is_some() {
        // An earlier run may have launched other programs in this job.
        let shards = state.client.get_progress_by_shard(job.number).await?;
        program_count = shards.iter().map(|(_, progress)| progress.launched_count).sum();
    }
    state.client.update_job(&job.name, JobEvent::Launched { program_count }).await.map(drop)
}

async fn launch_inputs(
    state: Arc<RunState>,
    inputs: Inputs,
    rate: Option<NonZeroU32>,
    output: Option<mpsc::Sender<ResultBatch>>,
) -> Result<()> {
    let type_causes = inputs.get_type_causes();
    let mut queues = ShardQueues::new(state.client.launch_window(), |shard, queue| {
        let (task, type_causes) = (run_shard(state.clone(), shard, queue, output.clone()), type_causes.clone());
        async move { task.await.map_err(|error| error.explain_launch_conflict(&type_causes)) }
    });
    let mut throttle = rate.map(Throttle::new);
    let mut chunks = inputs.into_launches();
    while let Some(launches) = chunks.next().await? {
        let mut launches = launches.into_iter();
        while launches.len() > 0 {
            let admitted_count = match &mut throttle {
                Some(throttle) => throttle.admit_launches(launches.len()).await,
                None => launches.len(),
            };
            let locate_launch = |launch: Launch| {
                let byte_count = size_of::<Launch>() + launch.program_id.len() + launch.packed_input.len();
                (state.client.map().locate_program(state.job, &launch.program_id), byte_count, launch)
            };
            for group in group_by_shard(launches.by_ref().take(admitted_count).map(locate_launch).collect()) {
                queues.push_group(group).await?;
            }
        }
    }
    queues.finish().await
}

/// Spaces launches evenly. Time lost in a stall is not made up by a burst.
struct Throttle {
    interval: Duration,
    next_launch_at: Instant,
}

impl Throttle {
    const BURST_DURATION_MAX: Duration = Duration::from_millis(20);

    fn new(rate: NonZeroU32) -> Self {
        let interval = (Duration::from_secs(1) / rate.get()).max(Duration::from_nanos(1));
        Self { interval, next_launch_at: Instant::now() }
    }

    /// Waits until a launch is due, and returns how many are, up to `count_max`.
    async fn admit_launches(&mut self, count_max: usize) -> usize {
        tokio::time::sleep_until(self.next_launch_at.into()).await;
        let lateness = self.next_launch_at.elapsed();
        let credit = lateness.min(Self::BURST_DURATION_MAX);
        let count = count_max.min(1 + credit.div_duration_f64(self.interval) as usize);
        self.next_launch_at += lateness - credit + self.interval * count as u32;
        count
    }
}

//! The work of a node on one part of a submission that the nodes launch (docs/architecture/sweeps.md).

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    IdList, JobDefinition, JobNumber, JobPhase, JobRequest, Launch, RequestError, ShardId, ShardRequest,
};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::backlog::BacklogLimit;
use super::launcher::{RunState, launch_inputs};
use super::throttle::Throttle;
use crate::jobs::inputs::create_partition_launches;
use crate::{Client, ClientError, Result};

/// The launches that pass the backlog limit together.
pub const LAUNCH_CHUNK_LENGTH: usize = 512;
const BACKLOG_POLL_INTERVAL: Duration = Duration::from_millis(40);
const CANCELLATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

/// What all parts of a submission share.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchSettings {
    pub job_id: String,
    pub job: JobNumber,
    pub run_id: u64,
    /// For all parts together.
    pub rate: Option<NonZeroU32>,
    /// A caller that waits only for the launches gets them without a limit on the backlog.
    pub is_detached: bool,
}

/// Launches one part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListLauncher {
    pub settings: LaunchSettings,
    pub definition: JobDefinition,
    /// The shard that has listed the part. `None` for a list of the catalog.
    pub origin: Option<ShardId>,
    pub program_count: u64,
    /// Of all parts.
    pub total_count: u64,
}

/// By home, the programs that `LaunchSettings::run_id` has added.
pub type NewCounts = BTreeMap<ShardId, u64>;

impl ListLauncher {
    /// Launches one program for each partition in `list`. `report_count` receives the number of further acknowledgements.
    pub async fn launch_partitions(
        &self,
        client: &Client,
        list: IdList,
        report_count: impl Fn(u64),
    ) -> Result<NewCounts> {
        let job = (&self.settings.job_id[..], self.settings.job);
        let read_block = async |address| -> Result<_> {
            let names = client.read_id_block(job, address).await?.ok_or(RequestError::JobAbandoned)?;
            Ok(stream::iter(names).chunks(LAUNCH_CHUNK_LENGTH).map(create_partition_launches))
        };
        let chunks = stream::iter(list.iter_blocks(self.origin)).then(read_block).try_flatten();
        self.launch_chunks(client, chunks, report_count).await
    }

    /// Like `launch_partitions`, for any launches.
    pub async fn launch_chunks(
        &self,
        client: &Client,
        chunks: impl Stream<Item = Result<Vec<Launch>>>,
        report_count: impl Fn(u64),
    ) -> Result<NewCounts> {
        let Self { settings: LaunchSettings { job_id, job, run_id, rate, is_detached }, origin, .. } = self;
        let client = if job.is_colocated() { client.clone() } else { client.prepare_fan_out(self.program_count) };
        let run = Arc::new(RunState::new(client, (job_id, *job), *run_id, self.definition.clone()));
        let map = run.client.map();
        let share = self.program_count.max(1) as f64 / self.total_count.max(1) as f64;
        let (homes, list_shard) = (map.get_home_layout(*job), origin.map(|origin| map.locate_id_list(*job, origin)));
        let phase =
            f64::from(list_shard.map_or(0, |shard| shard.0 - homes.first_shard.0)) / f64::from(homes.shard_count);
        let mut throttle = rate.map(|rate| Throttle::for_share(rate, share, phase));
        throttle.iter_mut().for_each(|throttle| throttle.expects_repeats = true);

        // The homes progress alike, so this one stands for all if the job is not colocated.
        let home = list_shard.filter(|_| !is_detached);
        let gate = BacklogGate { run: &run, home, limit: BacklogLimit::new(map), sent_count: 0, unfinished_count: 0 };
        let chunks = stream::try_unfold((Box::pin(chunks), gate), async |(mut chunks, mut gate)| {
            let Some(chunk) = chunks.try_next().await? else { return Ok(None) };
            gate.admit_launches(chunk.len() as u64).await?;
            Ok(Some((chunk, (chunks, gate))))
        });
        let (mut acknowledged_counts, mut reported_count) = (run.acknowledged_count.subscribe(), 0);
        let mut report_progress = |count: u64| report_count(count - std::mem::replace(&mut reported_count, count));
        let mut launching = std::pin::pin!(launch_inputs(run.clone(), chunks, Arc::default(), throttle, None));
        let mut watching = std::pin::pin!(self.watch_for_cancellation(&run));
        loop {
            tokio::select! {
                biased;
                outcome = &mut launching => break outcome?,
                error = &mut watching, if rate.is_some() => return Err(error),
                _ = acknowledged_counts.changed() => report_progress(*acknowledged_counts.borrow_and_update()),
            }
        }
        report_progress(*acknowledged_counts.borrow());
        Ok(run.new_counts.lock().unwrap().clone())
    }

    /// A cancellation ends the rate limit.
    async fn watch_for_cancellation(&self, run: &RunState) -> ClientError {
        loop {
            sleep(CANCELLATION_POLL_INTERVAL).await;
            match run.client.get_numbered_job(&self.settings.job_id, run.job).await {
                Ok(job) if job.phase >= JobPhase::Deleting => return RequestError::JobDeleted.into(),
                Ok(job) => run.is_cancelled.store(job.phase == JobPhase::Cancelled, Relaxed),
                Err(error) => return error,
            }
        }
    }
}

/// Applies a `BacklogLimit` without reading results.
struct BacklogGate<'a> {
    run: &'a RunState,
    /// `None` admits all launches.
    home: Option<ShardId>,
    limit: BacklogLimit,
    sent_count: u64,
    /// An upper bound.
    unfinished_count: u64,
}

impl BacklogGate<'_> {
    async fn admit_launches(&mut self, launch_count: u64) -> Result<()> {
        let Some(home) = self.home else { return Ok(()) };
        while self.limit.is_full(self.unfinished_count) {
            let unacknowledged_count = self.sent_count - *self.run.acknowledged_count.borrow();
            let request = ShardRequest::Jobs(JobRequest::GetJobProgress { job: self.run.job });
            let (_, progress) = self.run.client.collect_progress(vec![home], request).await?.remove(0);
            self.unfinished_count =
                unacknowledged_count + progress.get_final_result_count() - progress.finished_count();
            if self.limit.is_full(self.unfinished_count) {
                tokio::select! {
                    biased;
                    () = self.limit.wait_and_grow() => {}
                    () = sleep(BACKLOG_POLL_INTERVAL) => {}
                }
            }
        }
        self.sent_count += launch_count;
        self.unfinished_count += launch_count;
        Ok(())
    }
}

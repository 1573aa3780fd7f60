//! The work of a run on one home shard: sending its launches and collecting their results.

use std::collections::VecDeque;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{FuturesUnordered, unfold};
use meshvm_protocol::{
    BATCH_BYTES, JobDefinition, JobNumber, JobRequest, JobResponse, Launch, ProgramResult, Response, ShardId,
    ShardRequest,
};
use rustc_hash::FxHashMap;
use tokio::sync::{SemaphorePermit, mpsc, watch};
use tokio::time::Instant;

use crate::connection::batching::{Batch, BatchReceiver, LAUNCH_BATCH_LENGTH_MAX, PIPELINE_DEPTH, SendLimit};
use crate::jobs::job_control::count_launches;
use crate::jobs::result_cursor::ResultCursor;
use crate::jobs::rollback_check::{RollbackCheck, RollbackChecks};
use crate::jobs::run::backlog::BacklogLimit;
use crate::jobs::run::confirmation::JobConfirmation;
use crate::{Client, ClientError, Result, ResultBatch};

/// The unfinished programs per shard whose latency a run over partitions measures.
const TIMED_PARTITION_COUNT_MAX: usize = 256;

/// What the shard tasks of one run share.
pub(crate) struct RunState {
    pub(crate) client: Client,
    pub(crate) planned_count: u64,
    /// Present with gateways, where the client's link is the limit.
    pub(crate) send_limit: Option<SendLimit>,
    pub(crate) job: JobNumber,
    pub(crate) confirmation: JobConfirmation,
    pub(crate) run_id: u64,
    pub(crate) definition: JobDefinition,
    /// Present if the inputs are partitions.
    pub(crate) partition_prefix: Option<String>,
    pub(crate) acknowledged_count: watch::Sender<u64>,
    /// Of the first and the latest acknowledgement.
    pub(crate) acknowledgement_times: Mutex<Option<(Instant, Instant)>>,
    pub(crate) new_count: AtomicU64,
    pub(crate) received_count: Arc<AtomicU64>,
    pub(crate) rollback_checks: RollbackChecks,
    pub(crate) is_submission_closed: AtomicBool,
    pub is_cancelled: AtomicBool,
}

impl Client {
    /// Launches programs whose home is `shard` and returns how many programs the run `run_id` has added there.
    pub async fn launch_batch(
        &self,
        shard: ShardId,
        job: JobNumber,
        definition: JobDefinition,
        launches: Vec<Launch>,
        run_id: Option<u64>,
    ) -> Result<u64> {
        let definition = Some(definition);
        let request =
            JobRequest::Launch { job, definition, launches, run_id, planned_count: 0, confirmed_history: None };
        match self.send_launch_request(shard, request).await? {
            JobResponse::Launched { new_count, .. } => Ok(new_count),
            _ => Err(ClientError::unexpected_response("a launch acknowledgement")),
        }
    }

    async fn send_launch_request(&self, shard: ShardId, request: JobRequest) -> Result<JobResponse> {
        let request = ShardRequest::Jobs(request);
        let byte_count = request.estimate_batch_bytes();
        let Response::Jobs(response) = self.send_request(shard, request).await? else {
            return Err(ClientError::unexpected_response("a launch acknowledgement"));
        };
        if let JobResponse::Launched { sync_time, .. } = response {
            self.launch_window().record_acknowledgement(byte_count, sync_time);
        }
        Ok(response)
    }
}

/// Launches everything in `queue` and, unless `output` is `None`, sends it one result for each launch.
pub(crate) async fn run_shard(
    run: Arc<RunState>,
    shard: ShardId,
    queue: BatchReceiver<Launch>,
    output: Option<mpsc::Sender<ResultBatch>>,
) -> Result<()> {
    let mut matcher = ResultMatcher { partition_prefix: run.partition_prefix.as_deref(), ..Default::default() };
    let mut cursor = ResultCursor::new(&run.client, shard, run.job);
    run.rollback_checks.add_check(shard, &cursor.rollback_check);
    let mut batches = pin!(unfold(queue.limit_batch_length(LAUNCH_BATCH_LENGTH_MAX), |mut queue| async {
        let batch = match &run.send_limit {
            Some(limit) => limit.receive_batch(&mut queue).await.map(|(batch, permit)| (batch, Some(permit))),
            None => queue.receive_batch().await.map(|batch| (batch, None)),
        };
        Some((batch?, queue))
    }));
    let mut backlog = BacklogLimit::new(run.client.map());
    let mut launches = FuturesUnordered::new();
    let mut reads = FuturesUnordered::new();
    let mut deliveries = FuturesUnordered::new();
    let (mut is_queue_open, mut needs_definition, mut new_count) = (true, true, 0);
    let mut is_end_confirmed = false;
    loop {
        let is_launching = is_queue_open || !launches.is_empty();
        if !is_launching {
            matcher.discard_unmatched();
            if output.is_some() && run.partition_prefix.is_some() && matcher.end_index.is_none() {
                let request = ShardRequest::Jobs(JobRequest::GetJobProgress { job: run.job });
                matcher.end_index = Some(count_launches(&run.client.collect_progress(vec![shard], request).await?));
            }
        }
        if let Some(output) = &output
            && deliveries.is_empty()
        {
            if !matcher.ready.is_empty() {
                let batch = ResultBatch::unpack_from(&mut matcher.ready)?;
                run.received_count.fetch_add(batch.programs.len() as u64, Relaxed);
                deliveries.push(output.send(batch));
            } else if reads.is_empty() && matcher.needs_results() {
                let unfinished_count = run.acknowledged_count.borrow().saturating_sub(run.received_count.load(Relaxed));
                cursor.rollback_check.launch_count = matcher.count_expected_results();
                reads.push(cursor.read_page(unfinished_count));
            }
        }
        if !is_launching && !matcher.expects_results() && deliveries.is_empty() {
            if let Some(launched_count @ 1..) = matcher.end_index
                && !is_end_confirmed
            {
                (matcher.end_index, is_end_confirmed) = (Some(cursor.find_end_index(launched_count).await?), true);
                continue;
            }
            run.new_count.fetch_add(new_count, Relaxed);
            return Ok(());
        }
        let is_backlogged = output.is_some() && backlog.is_full(matcher.count_unfinished());
        tokio::select! {
            biased;
            () = backlog.wait_and_grow(), if is_queue_open && is_backlogged => {}
            batch = batches.next(), if is_queue_open && !is_backlogged && launches.len() < PIPELINE_DEPTH => match batch {
                Some((batch, send_permit)) => {
                    let rollback_check = cursor.rollback_check.clone();
                    launches.push(send_launches(&run, shard, batch, needs_definition, rollback_check, send_permit))
                }
                None => is_queue_open = false,
            },
            Some(acknowledgement) = launches.next() => {
                let (program_ids, sent_at, reported_count) = acknowledgement?;
                (needs_definition, new_count) = (false, new_count.max(reported_count));
                if output.is_some() {
                    matcher.add_launches(program_ids, sent_at);
                }
            }
            Some(results) = reads.next() => matcher.add_results(results.inspect(|page| cursor.advance_past(page))?),
            // A closed channel means that the run was dropped, which aborts this task.
            Some(_) = deliveries.next() => {}
        }
    }
}

async fn send_launches(
    run: &RunState,
    shard: ShardId,
    batch: Batch<Launch>,
    needs_definition: bool,
    rollback_check: RollbackCheck,
    _send_permit: Option<SemaphorePermit<'_>>,
) -> Result<(Vec<String>, Instant, u64)> {
    let program_ids: Vec<_> = batch.items.iter().map(|launch| launch.program_id.clone()).collect();
    let sent_at = Instant::now();
    // A home that lacks the job refuses a batch without the definition in any case, so only one with it is kept for a repeat.
    let (mut launches, mut confirmed_history) = (batch.items, needs_definition.then_some(None));
    let (new_count, receipt) = loop {
        let request = JobRequest::Launch {
            job: run.job,
            definition: needs_definition.then(|| run.definition.clone()),
            launches: if needs_definition { launches.clone() } else { std::mem::take(&mut launches) },
            run_id: Some(run.run_id),
            planned_count: run.planned_count,
            confirmed_history,
        };
        match run.client.send_launch_request(shard, request).await? {
            JobResponse::Launched { new_count, receipt, .. } => break (new_count, receipt),
            JobResponse::UnknownJob { history } if needs_definition => {
                Box::pin(run.confirmation.confirm_job(&run.client, run.job, history)).await?;
                confirmed_history = Some(history);
            }
            _ => return Err(ClientError::unexpected_response("a launch acknowledgement")),
        }
    };
    drop(batch.permit);
    rollback_check.verify_receipt(&run.client, shard, receipt).await?;
    let now = Instant::now();
    run.acknowledgement_times.lock().unwrap().get_or_insert((now, now)).1 = now;
    run.acknowledged_count.send_modify(|count| *count += program_ids.len() as u64);
    Ok((program_ids, sent_at, new_count))
}

/// Pairs a shard's results with acknowledged launches, in whichever order they arrive. A result without such a launch
/// is withheld: it belongs to another client's input, or to an earlier launch that may conflict with ours.
#[derive(Default)]
struct ResultMatcher<'a> {
    /// A run over partitions keeps no ids. It takes every result with this prefix, and `awaited` is only a sample.
    partition_prefix: Option<&'a str>,
    /// With `partition_prefix`: the job's launches on the shard after the run's last one, then `find_end_index` of that.
    end_index: Option<u64>,
    launch_count: u64,
    /// The acknowledged launches without a result, and when they were sent.
    awaited: FxHashMap<String, Instant>,
    unmatched: FxHashMap<String, ProgramResult>,
    unmatched_bytes: usize,
    result_count: u64,
    ready: VecDeque<(ProgramResult, Option<Duration>)>,
}

impl ResultMatcher<'_> {
    fn expects_results(&self) -> bool {
        self.result_count < self.count_expected_results()
    }

    /// Includes those that have arrived.
    fn count_expected_results(&self) -> u64 {
        match self.partition_prefix {
            Some(_) => self.end_index.unwrap_or(self.launch_count),
            None => self.result_count + self.awaited.len() as u64,
        }
    }

    fn count_unfinished(&self) -> u64 {
        self.launch_count.saturating_sub(self.result_count)
    }

    fn needs_results(&self) -> bool {
        self.expects_results() && self.unmatched_bytes < BATCH_BYTES
    }

    fn add_launches(&mut self, program_ids: Vec<String>, sent_at: Instant) {
        self.launch_count += program_ids.len() as u64;
        for program_id in program_ids {
            if let Some(result) = self.unmatched.remove(&program_id) {
                self.unmatched_bytes -= result.packed_outcome.len();
                self.ready.push_back((result, Some(sent_at.elapsed())));
            } else if self.partition_prefix.is_none() || self.awaited.len() < TIMED_PARTITION_COUNT_MAX {
                self.awaited.insert(program_id, sent_at);
            }
        }
    }

    fn add_results(&mut self, results: Vec<ProgramResult>) {
        self.result_count += results.len() as u64;
        for result in results {
            if let Some(sent_at) = self.awaited.remove(&result.program_id) {
                self.ready.push_back((result, Some(sent_at.elapsed())));
            } else if let Some(prefix) = self.partition_prefix {
                self.ready.extend(result.program_id.starts_with(prefix).then_some((result, None)));
            } else {
                self.unmatched_bytes += result.packed_outcome.len();
                self.unmatched.insert(result.program_id.clone(), result);
            }
        }
    }

    fn discard_unmatched(&mut self) {
        self.unmatched.clear();
        self.unmatched_bytes = 0;
    }
}

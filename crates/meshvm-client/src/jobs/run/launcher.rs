//! The work of a run on one home shard: sending its launches and collecting their results.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, unfold};
use futures_util::{Stream, StreamExt};
use meshvm_protocol::{
    BATCH_BYTES, JobDefinition, JobNumber, JobRequest, JobResponse, Launch, ProgramResult, Response, ShardId,
    ShardRequest,
};
use rustc_hash::FxHashMap;
use tokio::sync::{SemaphorePermit, mpsc, watch};
use tokio::time::Instant;

use crate::connection::batching::{
    Batch, BatchReceiver, LAUNCH_BATCH_LENGTH_MAX, PIPELINE_DEPTH, SendLimit, ShardQueues, group_by_shard,
};
use crate::jobs::result_cursor::ResultCursor;
use crate::jobs::rollback_check::{RollbackCheck, RollbackChecks};
use crate::jobs::run::backlog::BacklogLimit;
use crate::jobs::run::confirmation::JobConfirmation;
use crate::jobs::run::throttle::Throttle;
use crate::{Client, ClientError, Result, ResultBatch};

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
    pub(crate) acknowledged_count: watch::Sender<u64>,
    /// Of the first and the latest acknowledgement.
    pub(crate) acknowledgement_times: Mutex<Option<(Instant, Instant)>>,
    /// By home, the programs that the run has added.
    pub(crate) new_counts: Mutex<BTreeMap<ShardId, u64>>,
    pub(crate) received_count: Arc<AtomicU64>,
    pub(crate) rollback_checks: RollbackChecks,
    pub(crate) is_submission_closed: AtomicBool,
    pub is_cancelled: AtomicBool,
}

impl RunState {
    pub(crate) fn new(
        client: Client,
        (job_id, job): (&str, JobNumber),
        run_id: u64,
        definition: JobDefinition,
    ) -> Self {
        Self {
            planned_count: 0,
            send_limit: client.uses_gateways.then(|| SendLimit::new(client.launch_window().get_bytes_max() / 2)),
            rollback_checks: RollbackChecks::new(&client),
            client,
            job,
            confirmation: JobConfirmation::new(job_id.to_owned()),
            run_id,
            definition,
            acknowledged_count: Default::default(),
            acknowledgement_times: Default::default(),
            new_counts: Default::default(),
            received_count: Default::default(),
            is_submission_closed: Default::default(),
            is_cancelled: Default::default(),
        }
    }

    pub(crate) fn record_acknowledgements(&self, launch_count: u64) {
        let now = Instant::now();
        self.acknowledgement_times.lock().unwrap().get_or_insert((now, now)).1 = now;
        self.acknowledged_count.send_modify(|count| *count += launch_count);
    }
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
            JobRequest::Launch { job, definition, launches, run_id, planned_count: 0, confirmed_continuity_id: None };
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

pub(crate) async fn launch_inputs(
    state: Arc<RunState>,
    chunks: impl Stream<Item = Result<Vec<Launch>>>,
    type_causes: Arc<[String]>,
    mut throttle: Option<Throttle>,
    output: Option<mpsc::Sender<ResultBatch>>,
) -> Result<()> {
    let mut queues = ShardQueues::new(state.client.launch_window(), |shard, queue| {
        let (task, type_causes) = (run_shard(state.clone(), shard, queue, output.clone()), type_causes.clone());
        async move { task.await.map_err(|error| error.explain_launch_conflict(&type_causes)) }
    });
    let mut chunks = pin!(chunks);
    while let Some(mut launches) = chunks.next().await.transpose()? {
        let mut repeat_count = 0;
        if let Some(throttle) = throttle.as_mut().filter(|throttle| throttle.expects_repeats) {
            let ids = launches.iter().map(|launch| launch.program_id.clone()).collect();
            let known_launches = state.client.find_launches(state.job, ids).await?;
            launches.sort_by_key(|launch| !known_launches.contains_key(&launch.program_id));
            (repeat_count, throttle.expects_repeats) = (known_launches.len(), !known_launches.is_empty());
        }
        let mut launches = launches.into_iter();
        while launches.len() > 0 {
            if throttle.take_if(|_| state.is_cancelled.load(Relaxed)).is_some() {
                // Once every shard has the cancellation, the remaining launches only give each input its result.
                state.client.cancel_on_shards(state.job).await?;
            }
            let admitted_count = match &mut throttle {
                Some(_) if repeat_count > 0 => std::mem::take(&mut repeat_count),
                Some(throttle) => throttle.admit_launches(launches.len()).await,
                None => launches.len(),
            };
            let locate_launch = |launch: Launch| {
                (state.client.map().locate_program(state.job, &launch.program_id), launch.estimate_bytes(), launch)
            };
            for group in group_by_shard(launches.by_ref().take(admitted_count).map(locate_launch).collect()) {
                queues.push_group(group).await?;
            }
        }
    }
    queues.finish().await?;
    state.rollback_checks.verify_receipts().await
}

/// Launches everything in `queue` and, unless `output` is `None`, sends it one result for each launch.
async fn run_shard(
    run: Arc<RunState>,
    shard: ShardId,
    queue: BatchReceiver<Launch>,
    output: Option<mpsc::Sender<ResultBatch>>,
) -> Result<()> {
    let mut matcher = ResultMatcher::default();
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
    loop {
        let is_launching = is_queue_open || !launches.is_empty();
        if !is_launching {
            matcher.discard_unmatched();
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
            run.new_counts.lock().unwrap().insert(shard, new_count);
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
    let (mut launches, mut confirmed_continuity_id) = (batch.items, needs_definition.then_some(None));
    let (new_count, receipt) = loop {
        let request = JobRequest::Launch {
            job: run.job,
            definition: needs_definition.then(|| run.definition.clone()),
            launches: if needs_definition { launches.clone() } else { std::mem::take(&mut launches) },
            run_id: Some(run.run_id),
            planned_count: run.planned_count,
            confirmed_continuity_id,
        };
        match run.client.send_launch_request(shard, request).await? {
            JobResponse::Launched { new_count, receipt, .. } => break (new_count, receipt),
            JobResponse::UnknownJob { continuity_id } if needs_definition => {
                Box::pin(run.confirmation.confirm_job(&run.client, run.job, continuity_id)).await?;
                confirmed_continuity_id = Some(continuity_id);
            }
            _ => return Err(ClientError::unexpected_response("a launch acknowledgement")),
        }
    };
    drop(batch.permit);
    rollback_check.verify_receipt(&run.client, shard, receipt).await?;
    run.record_acknowledgements(program_ids.len() as u64);
    Ok((program_ids, sent_at, new_count))
}

/// Pairs a shard's results with acknowledged launches, in whichever order they arrive. A result without such a launch
/// is withheld: it belongs to another client's input, or to an earlier launch that may conflict with ours.
#[derive(Default)]
struct ResultMatcher {
    launch_count: u64,
    /// The acknowledged launches without a result, and when they were sent.
    awaited: FxHashMap<String, Instant>,
    unmatched: FxHashMap<String, ProgramResult>,
    unmatched_bytes: usize,
    result_count: u64,
    ready: VecDeque<(ProgramResult, Option<Duration>)>,
}

impl ResultMatcher {
    fn expects_results(&self) -> bool {
        self.result_count < self.count_expected_results()
    }

    /// Includes those that have arrived.
    fn count_expected_results(&self) -> u64 {
        self.result_count + self.awaited.len() as u64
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
            } else {
                self.awaited.insert(program_id, sent_at);
            }
        }
    }

    fn add_results(&mut self, results: Vec<ProgramResult>) {
        self.result_count += results.len() as u64;
        for result in results {
            if let Some(sent_at) = self.awaited.remove(&result.program_id) {
                self.ready.push_back((result, Some(sent_at.elapsed())));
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

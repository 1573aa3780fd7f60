//! The custody chain of one program.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use meshvm_protocol::{
    ClusterMap, Epoch, JobRecord, JobRequest, JobResponse, NAME_BYTES_MAX, NodeId, ProgramError, ProgramPath,
    ProgramResult, Response, ShardId, ShardRequest, Status, StopExit, StopWait, TraceRequest, TraceResponse,
    TransferLocation, TreeRequest, has_unknown_shards, read_trace,
};
use serde::Serialize;

use crate::connection::Stopwatch;
use crate::jobs::catalog::refuse_deleted;
use crate::jobs::lost_retries::is_failure;
use crate::{Client, ClientError, Result, TracedChild, TracedFork};

/// A trace is needed most when a shard is down, so it does not wait for one as long as other requests do.
const SHARD_TIMEOUT: Duration = Duration::from_secs(2);
/// A program can move on while it is being located.
const SEARCH_COUNT_MAX: u32 = 50;
/// 1 gas takes 1.5 to 5 ns.
const GAS_PER_MICROSECOND: u64 = 400;

#[derive(Clone, Debug, Serialize)]
pub struct ProgramTrace {
    pub job_id: String,
    pub program_id: String,
    pub home_shard: ShardId,
    /// `None` until the home shard has the result.
    pub status: Option<Status>,
    pub error: Option<ProgramError>,
    /// For an atomic program, the attempt to which `stops` belong.
    pub attempt: Option<u32>,
    /// The committed stops. A long chain lacks its middle except for the slowest stops, which `index` shows.
    pub stops: Vec<TracedStop>,
    /// When the home shard stored the result, in Unix microseconds.
    pub finished_at_us: Option<u64>,
    /// Present until the home shard has the result.
    pub position: Option<Position>,
    /// Present for a child of `map_parallel`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub parent_id: Option<String>,
    /// Some of its children, preferably those that have not completed, and some of theirs.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub children: Vec<TracedChild>,
    /// The stops that `stops` lacks.
    #[serde(skip)]
    pub(crate) gaps: Vec<TraceGap>,
}

/// Sums over consecutive stops.
#[derive(Clone, Copy, Debug)]
pub(crate) struct TraceGap {
    pub stop_count: u32,
    pub gas_used: u64,
    pub elapsed_us: u64,
    /// Estimated from `gas_used`.
    pub running_us: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct TracedStop {
    pub index: u32,
    /// `None` before the first `hop()`, which runs at the home shard.
    pub partition: Option<String>,
    /// `None` if the stop ran in a cluster whose shard count was, or may have been, another one.
    pub shard: Option<ShardId>,
    pub epoch: Epoch,
    /// The node that executed the stop: the shard's leader, or a node that fetched the partition.
    pub node: NodeId,
    pub gas_used: u64,
    pub write_count: u64,
    /// When the stop ended, in Unix microseconds by the clock of `node`.
    pub time_us: u64,
    /// Since the end of the previous stop. For stop 0, only its measured running time.
    pub elapsed_us: u64,
    /// The part of `elapsed_us` in which the stop was executing: measured for a long stop, else estimated from its gas.
    pub running_us: u64,
    /// If the shard changed its leader before the program had left it, the epoch of the leader that handed it on.
    pub revived_in_epoch: Option<Epoch>,
    /// Present if the stop has ended in `map_parallel`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fork: Option<TracedFork>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Position {
    /// The partition of the next stop; `None` before stop 0, after the last stop, or if it is unknown.
    pub partition: Option<String>,
    pub shard: ShardId,
    /// One word, such as `lock`.
    pub waits_for: &'static str,
    pub description: String,
}

impl ProgramTrace {
    pub(crate) fn new(job_id: String, program_id: String, home_shard: ShardId) -> Self {
        let (status, error, attempt, finished_at_us, position, parent_id, children, gaps) = Default::default();
        Self {
            job_id,
            program_id,
            home_shard,
            status,
            error,
            attempt,
            stops: Vec::new(),
            finished_at_us,
            position,
            parent_id,
            children,
            gaps,
        }
    }

    /// Sets `stops`, `gaps` and `finished_at_us`.
    pub(crate) fn add_stops(&mut self, trace: &[u8], map: &ClusterMap) {
        let entries: Vec<_> = read_trace(trace).collect();
        let has_known_shards = !has_unknown_shards(trace) && map.get_layout_index() == 0;
        for (position, &(time_us, entry)) in entries.iter().enumerate() {
            let get_neighbor = |offset: i32| {
                let (_, neighbor) = entries.get(position.checked_add_signed(offset as isize)?)?;
                (Some(neighbor.stop_index) == entry.stop_index.checked_add_signed(offset)).then_some(neighbor)
            };
            let previous = get_neighbor(-1);
            let partition = match previous.map(|previous| previous.exit) {
                _ if entry.exit == StopExit::Store => {
                    self.finished_at_us = Some(time_us);
                    continue;
                }
                // It is no stop, but the next one starts from its time and its totals.
                _ if matches!(entry.exit, StopExit::Join(_)) => continue,
                Some(StopExit::Hop(partition)) => Some(partition),
                Some(StopExit::Join(partition)) => partition,
                // The home has cancelled the program instead of parking it.
                Some(StopExit::Fork { .. }) => None,
                None if entry.stop_index == 0 => None,
                // The first entry after a gap only tells where the next stop began.
                _ => {
                    self.gaps.extend(entries[..position].last().map(|&(start_us, start)| {
                        let (gas_used, elapsed_us) =
                            (entry.gas_used.saturating_sub(start.gas_used), time_us.saturating_sub(start_us));
                        let stop_count = entry.stop_index.saturating_sub(start.stop_index);
                        TraceGap {
                            stop_count,
                            gas_used,
                            elapsed_us,
                            running_us: (gas_used / GAS_PER_MICROSECOND).min(elapsed_us),
                        }
                    }));
                    continue;
                }
            };
            let gas_used = entry.gas_used.saturating_sub(previous.map_or(0, |previous| previous.gas_used));
            let elapsed_us =
                previous.map(|_| time_us.saturating_sub(entries[position - 1].0)).max(entry.running_us).unwrap_or(0);
            self.stops.push(TracedStop {
                elapsed_us,
                running_us: entry.running_us.unwrap_or(gas_used / GAS_PER_MICROSECOND).min(elapsed_us),
                index: entry.stop_index,
                partition: partition.map(str::to_owned),
                shard: entry
                    .caching_shard
                    .or(has_known_shards.then(|| partition.map_or(self.home_shard, |name| map.locate_partition(name)))),
                epoch: entry.epoch,
                node: entry.node,
                gas_used,
                write_count: entry.write_count.saturating_sub(previous.map_or(0, |previous| previous.write_count)),
                time_us,
                revived_in_epoch: get_neighbor(1).map(|next| next.source_epoch).filter(|&epoch| epoch > entry.epoch),
                fork: match entry.exit {
                    StopExit::Fork { call_index, child_count } => Some(TracedFork { call_index, child_count }),
                    _ => None,
                },
            });
        }
    }
}

impl Client {
    /// Returns the committed stops of a program and, unless it has finished, where it is. If it was retried, the latest
    /// retry counts. Unless the job has launched `program_id`, that may name a child.
    pub async fn trace_program(&self, job_id: &str, program_id: &str) -> Result<ProgramTrace> {
        let job = refuse_deleted(self.get_job(job_id).await?)?;
        let (latest, path) = self.find_latest_launch(&job, program_id).await?;
        let (source, trace) = (latest.number, self.trace_tree(latest, &path).await);
        self.refuse_new_deletion(&job).await?;
        let mut trace = trace?;
        if let Some(status) = trace.status.filter(|status| path.positions.is_empty() && is_failure(status))
            && let Some(outcome) =
                self.find_lost_retries(&job).await?.find_replacement(source, status, trace.error.as_ref())
        {
            (trace.status, trace.error) = (Some(outcome.status), outcome.error);
        }
        Ok(trace)
    }

    /// Returns the last of `job` and its retries that has launched the root of the program, and the program's path.
    async fn find_latest_launch(&self, job: &JobRecord, program_id: &str) -> Result<(JobRecord, ProgramPath)> {
        let (root, mut jobs) = (ProgramPath::from_root(program_id), self.get_retries(job).await?);
        let children: Vec<_> = ProgramPath::iter_readings(program_id).collect();
        // Without another reading, the search itself shows whether `job` has the program.
        jobs.splice(..0, (!children.is_empty()).then(|| job.clone()));
        for path in [root.clone()].into_iter().chain(children).filter(|path| path.root_id.len() <= NAME_BYTES_MAX) {
            for job in jobs.iter().rev() {
                if !self.find_launches(job.number, vec![path.root_id.clone()]).await?.is_empty() {
                    return Ok((job.clone(), path));
                }
            }
        }
        Ok((job.clone(), root))
    }

    async fn trace_tree(&self, job: JobRecord, path: &ProgramPath) -> Result<ProgramTrace> {
        let number = job.number;
        let mut trace = self.trace_launch(job, path).await?;
        if trace.stops.iter().any(|stop| stop.fork.is_some()) || !trace.gaps.is_empty() {
            trace.children = self.list_descendants(number, path).await?;
        }
        Ok(trace)
    }

    /// The trace has no `children`.
    pub(crate) async fn trace_launch(&self, job: JobRecord, path: &ProgramPath) -> Result<ProgramTrace> {
        let home = self.map().locate_program(job.number, &path.root_id);
        let search = Search { client: self, job, path, program_id: &path.to_string(), home };
        for _ in 0..SEARCH_COUNT_MAX {
            if let Some(trace) = search.try_trace().await? {
                return Ok(trace);
            }
        }
        let description = "the program moved on each time that it was located".to_owned();
        let position = Position { partition: None, shard: home, waits_for: "unknown", description };
        Ok(ProgramTrace { position: Some(position), ..search.create_trace() })
    }
}

struct Search<'a> {
    client: &'a Client,
    job: JobRecord,
    path: &'a ProgramPath,
    /// The text of `path`.
    program_id: &'a str,
    home: ShardId,
}

impl Search<'_> {
    fn create_trace(&self) -> ProgramTrace {
        let parent_id = self.path.get_parent().map(|parent| parent.to_string());
        ProgramTrace { parent_id, ..ProgramTrace::new(self.job.name.clone(), self.program_id.to_owned(), self.home) }
    }

    async fn send_request(&self, shard: ShardId, request: TraceRequest) -> Result<TraceResponse> {
        let response = self.client.send_request(shard, ShardRequest::Jobs(JobRequest::Trace(self.job.number, request)));
        let Some(response) = Stopwatch::start().run_with_timeout(SHARD_TIMEOUT, response).await else {
            let causes = "see `meshvm cluster status`".to_owned();
            return Err(ClientError::ShardUnavailable { shard, timeout: SHARD_TIMEOUT, causes });
        };
        match response? {
            Response::Jobs(JobResponse::Trace(response)) => Ok(response),
            _ => Err(ClientError::unexpected_response("a part of a trace")),
        }
    }

    /// Returns `None` if `shard` is unavailable.
    async fn try_request(&self, shard: ShardId, request: TraceRequest) -> Result<Option<TraceResponse>> {
        match self.send_request(shard, request).await {
            Err(ClientError::ShardUnavailable { .. }) => Ok(None),
            response => response.map(Some),
        }
    }

    /// Returns `None` if the program moved on during the search.
    async fn try_trace(&self) -> Result<Option<ProgramTrace>> {
        // In this order, a program that finishes meanwhile is found by the second search.
        let (serials, is_queued) = if self.path.positions.is_empty() {
            let unfinished = self.find_unfinished().await?;
            if let Some(trace) = self.find_result().await? {
                return Ok(Some(trace));
            }
            unfinished
        } else {
            match self.send_request(self.home, TraceRequest::Tree(TreeRequest::FindChild(self.path.clone()))).await? {
                TraceResponse::Finished { packed_outcome, trace } => {
                    return self.describe_result(packed_outcome, &trace).map(Some);
                }
                TraceResponse::Unfinished { serials, is_queued, .. } => (serials, is_queued),
                _ => (Vec::new(), false),
            }
        };
        if is_queued {
            let description = "it is queued at its home shard until there is room to start it".to_owned();
            let position = Position { partition: None, shard: self.home, waits_for: "start", description };
            return Ok(Some(ProgramTrace { position: Some(position), ..self.create_trace() }));
        }
        if serials.is_empty() {
            let (job_id, program_id) = (self.job.name.clone(), self.program_id.to_owned());
            return Err(ClientError::ProgramNotFound { job_id, program_id });
        }
        let request = TraceRequest::Tree(TreeRequest::FindParked { serials: serials.clone() });
        if let TraceResponse::Parked { trace: entries, child_count, unfinished_count } =
            self.send_request(self.home, request).await?
        {
            let description = format!("it waits for {unfinished_count} of its {child_count} children");
            let position = Position { partition: None, shard: self.home, waits_for: "children", description };
            let mut trace = ProgramTrace { position: Some(position), ..self.create_trace() };
            trace.add_stops(&entries, self.client.map());
            return Ok(Some(trace));
        }
        let request = TraceRequest::FindTransfer { home: self.home, serials };
        let shards: Vec<_> = self.client.map().data_shards().collect();
        let responses = join_all(shards.iter().map(|&shard| self.try_request(shard, request.clone()))).await;
        let (mut latest, mut unavailable_shard) = (None, None);
        for (shard, response) in shards.into_iter().zip(responses) {
            match response? {
                Some(TraceResponse::Transfer(transfer)) => latest = latest.max(Some(transfer)),
                Some(_) => {}
                None => unavailable_shard = Some(shard),
            }
        }
        if let Some(transfer) = latest
            && let Some(trace) = self.describe_transfer(transfer).await?
        {
            return Ok(Some(trace));
        }
        Ok(unavailable_shard.map(|shard| {
            let description = format!("no available shard has custody of it, and shard {shard} is unavailable");
            let position = Position { partition: None, shard, waits_for: "shard", description };
            ProgramTrace { position: Some(position), ..self.create_trace() }
        }))
    }

    /// Returns the serials of the unfinished programs that have the id, and whether that of this job is queued.
    async fn find_unfinished(&self) -> Result<(Vec<u64>, bool)> {
        let (mut all_serials, mut is_any_queued, mut next_page) = (Vec::new(), false, Some(0));
        while let Some(first_serial) = next_page {
            let request = TraceRequest::FindUnfinished { program_id: self.program_id.to_owned(), first_serial };
            let TraceResponse::Unfinished { serials, is_queued, next_serial } =
                self.send_request(self.home, request).await?
            else {
                return Err(ClientError::unexpected_response("unfinished programs"));
            };
            all_serials.extend(serials);
            (is_any_queued, next_page) = (is_any_queued || is_queued, next_serial);
        }
        Ok((all_serials, is_any_queued))
    }

    async fn find_result(&self) -> Result<Option<ProgramTrace>> {
        let mut first_index = 0;
        loop {
            let request = TraceRequest::FindResult { program_id: self.program_id.to_owned(), first_index };
            match self.send_request(self.home, request).await? {
                TraceResponse::NextIndex(index) => first_index = index,
                TraceResponse::Finished { packed_outcome, trace } => {
                    return self.describe_result(packed_outcome, &trace).map(Some);
                }
                _ => return Ok(None),
            }
        }
    }

    fn describe_result(&self, packed_outcome: Bytes, entries: &[u8]) -> Result<ProgramTrace> {
        let outcome = ProgramResult { program_id: self.program_id.to_owned(), packed_outcome }.unpack_outcome()?;
        let attempt = outcome.attempts.map(|attempts| attempts.attempt_count);
        let mut trace =
            ProgramTrace { status: Some(outcome.status), error: outcome.error, attempt, ..self.create_trace() };
        trace.add_stops(entries, self.client.map());
        Ok(trace)
    }

    /// Returns `None` if the links of `transfer` are collected already.
    async fn describe_transfer(&self, transfer: TransferLocation) -> Result<Option<ProgramTrace>> {
        let TransferLocation { source, sequence, destination: shard, attempt, .. } = transfer;
        let wait = self.try_request(shard, TraceRequest::DescribeWait { source, sequence }).await?;
        let (waits_for, mut description) = match wait {
            Some(TraceResponse::Wait(wait)) => self.describe_wait(wait).await?,
            Some(_) => ("nothing", "this step has just been committed".to_owned()),
            None => ("shard", format!("shard {shard} is unavailable; see `meshvm cluster status`")),
        };
        let mut changes: Vec<(usize, Bytes)> = Vec::new();
        let mut next_link = Some((source, transfer.link_index));
        while let Some((shard, index)) = next_link {
            let request = TraceRequest::ReadLink { home: self.home, serial: transfer.serial, index };
            match self.try_request(shard, request).await? {
                Some(TraceResponse::Link { previous, kept_bytes, suffix }) => {
                    changes.push((kept_bytes, suffix));
                    next_link = previous.filter(|_| kept_bytes > 0);
                }
                Some(_) => return Ok(None),
                None => {
                    description += &format!(" (the earlier stops cannot be read while shard {shard} is unavailable)");
                    break;
                }
            }
        }
        let mut entries = Vec::new();
        for (kept_bytes, suffix) in changes.iter().rev() {
            // Without the beginning of the trace, zeros stand for its start time.
            if entries.is_empty() && *kept_bytes > 0 {
                entries.extend_from_slice(&0_u64.to_le_bytes());
            }
            entries.extend_from_slice(suffix);
        }
        let partition = match read_trace(&entries).last().map(|(_, entry)| entry.exit) {
            Some(StopExit::Hop(partition) | StopExit::Join(Some(partition))) => Some(partition.to_owned()),
            _ => None,
        };
        let position = Some(Position { partition, shard, waits_for, description });
        let mut trace = ProgramTrace { position, attempt: (attempt > 0).then_some(attempt), ..self.create_trace() };
        if next_link.is_none() {
            trace.add_stops(&entries, self.client.map());
        }
        Ok(Some(trace))
    }

    async fn describe_wait(&self, wait: StopWait) -> Result<(&'static str, String)> {
        Ok(match wait {
            StopWait::Resume => ("resume", "its job is paused".to_owned()),
            StopWait::Delivery => ("delivery", "it is on its way to the shard's leader".to_owned()),
            StopWait::State => ("memory", "the leader has its token and waits for room, or for its state".to_owned()),
            StopWait::Disk => ("disk", "the leader is reading the stop's records from its disk".to_owned()),
            StopWait::Module => ("module", "the leader is fetching the job's code".to_owned()),
            StopWait::Input => ("input", "the leader is reading the program's input from its home shard".to_owned()),
            StopWait::Partition(count) => ("partition", format!("it waits for its turn, behind {count} queued stops")),
            StopWait::Execution(gas) => {
                ("execution", format!("the stop is executing on a worker; it began at {gas} gas"))
            }
            StopWait::Memory => ("memory", "the stop is long and waits for other long stops to end".to_owned()),
            StopWait::Commit => ("commit", "the stop has run and waits for two replicas to store it".to_owned()),
            StopWait::Lock(lock) => {
                let mut jobs = self.client.list_job_records().await?;
                jobs.retain(|job| lock.holder_jobs.contains(&job.number));
                let names: Vec<_> = jobs.iter().map(|job| format!("{:?}", job.name)).collect();
                let holder =
                    if names.is_empty() { "an older program".to_owned() } else { format!("job {}", names.join(", ")) };
                let kind = if lock.is_prefix { "prefix" } else { "key" };
                ("lock", format!("it waits for {holder} to release the {kind} {:?}", lock.key))
            }
        })
    }
}

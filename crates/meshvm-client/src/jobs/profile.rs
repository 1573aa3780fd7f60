//! Where the time of a job went. It is computed from the traces on request, so running programs pay nothing for it.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Mutex;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    JobRecord, JobRequest, JobResponse, ProgramPath, Response, ShardId, ShardRequest, TraceRequest, TraceResponse,
    TreeRequest,
};
use serde::Serialize;

use crate::environment::get_unix_time_ms;
use crate::jobs::catalog::refuse_deleted;
use crate::jobs::trace::TraceGap;
use crate::records::EXPORT_CONCURRENCY;
use crate::{Client, ClientError, Position, ProgramTrace, Result, TracedStop};

/// The length of each list in a profile.
const LISTED_COUNT: usize = 10;
/// The running programs that are located. Each costs a request to every shard.
const LOCATED_COUNT_MAX: usize = 64;
const CONCURRENT_SEARCH_COUNT: usize = 8;
/// At this many partitions, the half with the least time so far is forgotten.
const PARTITION_COUNT_MAX: usize = 1 << 17;

#[derive(Clone, Debug, Default, Serialize)]
pub struct JobProfile {
    pub id: String,
    /// Includes the programs that a retry has replaced.
    pub finished_count: u64,
    /// The finished children of `map_parallel`. `times`, `partitions` and `slowest_programs` include them.
    pub finished_child_count: u64,
    pub running_count: u64,
    /// The programs that wait at their homes to start.
    pub queued_count: u64,
    /// Of the finished programs, and of the running ones that were located.
    #[serde(flatten)]
    pub times: StopTimes,
    /// The part of `times` whose partitions are unknown, because a long trace loses its middle.
    pub unrecorded: StopTimes,
    /// The running programs that `times` omits.
    pub omitted_running_count: u64,
    /// The attempts of atomic programs that were rolled back, which `times` omits too.
    pub omitted_attempt_count: u64,
    /// Those with the most time.
    pub partitions: Vec<PartitionProfile>,
    pub slowest_programs: Vec<ProgramProfile>,
    pub oldest_running_programs: Vec<ProgramProfile>,
}

/// Sums over stops.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StopTimes {
    pub stop_count: u64,
    /// Between stops: the commit, the transfer, and the wait for the partition, a lock or memory.
    pub queueing_us: u64,
    pub running_us: u64,
    pub gas_used: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct PartitionProfile {
    pub partition: String,
    #[serde(flatten)]
    pub times: StopTimes,
}

#[derive(Clone, Debug, Serialize)]
pub struct ProgramProfile {
    pub id: String,
    /// From the program's start until its result, or until now.
    pub elapsed_us: u64,
    pub hop_count: u32,
    pub slowest_stop: Option<TracedStop>,
    /// Present while the program is running.
    pub position: Option<Position>,
}

impl StopTimes {
    fn add_times(&mut self, other: Self) {
        self.stop_count += other.stop_count;
        self.queueing_us = self.queueing_us.saturating_add(other.queueing_us);
        self.running_us = self.running_us.saturating_add(other.running_us);
        self.gas_used = self.gas_used.saturating_add(other.gas_used);
    }
}

#[derive(Default)]
struct Profiler {
    profile: JobProfile,
    partitions: HashMap<String, StopTimes>,
}

impl Profiler {
    fn add_stop(&mut self, partition: Option<String>, times: StopTimes) {
        self.profile.times.add_times(times);
        if let Some(partition) = partition {
            self.partitions.entry(partition).or_default().add_times(times);
        }
        if self.partitions.len() >= PARTITION_COUNT_MAX {
            self.partitions = self.take_slowest_partitions(PARTITION_COUNT_MAX / 2).collect();
        }
    }

    fn take_slowest_partitions(&mut self, count: usize) -> impl Iterator<Item = (String, StopTimes)> + use<> {
        let mut partitions: Vec<_> = self.partitions.drain().collect();
        partitions.sort_unstable_by_key(|(_, times)| Reverse(times.queueing_us.saturating_add(times.running_us)));
        partitions.into_iter().take(count)
    }

    fn add_trace(&mut self, ProgramTrace { program_id: id, stops, finished_at_us, position, gaps, .. }: ProgramTrace) {
        let (Some(first), Some(last)) = (stops.first(), stops.last()) else {
            // A program that is still in stop 0 has no start time.
            let programs = &mut self.profile.oldest_running_programs;
            if position.is_some() && programs.len() < LISTED_COUNT {
                programs.push(ProgramProfile { id, elapsed_us: 0, hop_count: 0, slowest_stop: None, position });
            }
            return;
        };
        let end_us = finished_at_us.unwrap_or_else(|| 1000 * get_unix_time_ms());
        // The stops of the children have the time for which a parent waits.
        if let Some(position) = position.as_ref().filter(|position| position.waits_for != "children") {
            let mut times = StopTimes { stop_count: 1, ..Default::default() };
            *if position.waits_for == "execution" { &mut times.running_us } else { &mut times.queueing_us } =
                end_us.saturating_sub(last.time_us);
            self.add_stop(position.partition.clone(), times);
        }
        let elapsed_us = end_us.saturating_sub(first.time_us) + first.elapsed_us;
        let JobProfile { slowest_programs, oldest_running_programs, .. } = &mut self.profile;
        let programs = if position.is_some() { oldest_running_programs } else { slowest_programs };
        let rank = programs.partition_point(|program| program.elapsed_us >= elapsed_us);
        if rank < LISTED_COUNT {
            let slowest_stop = stops.iter().max_by_key(|stop| stop.elapsed_us).cloned();
            programs.insert(rank, ProgramProfile { id, elapsed_us, hop_count: last.index, slowest_stop, position });
            programs.truncate(LISTED_COUNT);
        }
        for TraceGap { stop_count, gas_used, elapsed_us, running_us } in gaps {
            let times =
                StopTimes { stop_count: stop_count.into(), queueing_us: elapsed_us - running_us, running_us, gas_used };
            self.profile.unrecorded.add_times(times);
            self.add_stop(None, times);
        }
        for TracedStop { partition, elapsed_us, running_us, gas_used, .. } in stops {
            self.add_stop(
                partition,
                StopTimes { stop_count: 1, queueing_us: elapsed_us - running_us, running_us, gas_used },
            );
        }
    }
}

impl Client {
    pub async fn profile_job(&self, job_id: &str) -> Result<JobProfile> {
        let job = refuse_deleted(self.get_job(job_id).await?)?;
        let profiler = Mutex::<Profiler>::default();
        for record in self.get_retries(&job).await?.iter().chain([&job]) {
            let (mut finished_homes, mut running_homes) = (Vec::new(), Vec::new());
            for (shard, progress) in self.get_progress_by_shard(record.number).await? {
                let finished_count = progress.finished_count();
                let running_count =
                    progress.get_final_result_count().saturating_sub(progress.queued_count + finished_count);
                let profile = &mut profiler.lock().unwrap().profile;
                profile.finished_count += finished_count;
                profile.running_count += running_count;
                profile.omitted_running_count += running_count;
                profile.omitted_attempt_count += progress.retry_count;
                profile.queued_count += progress.queued_count;
                finished_homes.push(self.profile_results(record, shard, finished_count, &profiler));
                running_homes.extend((running_count > 0).then_some(shard));
            }
            for trace in self.trace_oldest_running(record, running_homes).await? {
                let profiler = &mut profiler.lock().unwrap();
                let count = &mut profiler.profile.omitted_running_count;
                *count = count.saturating_sub(1);
                profiler.add_trace(trace);
            }
            stream::iter(finished_homes).buffer_unordered(EXPORT_CONCURRENCY).try_collect::<()>().await?;
        }
        self.refuse_new_deletion(&job).await?;
        let mut profiler = profiler.into_inner().unwrap();
        let partitions = profiler.take_slowest_partitions(LISTED_COUNT);
        let partitions = partitions.map(|(partition, times)| PartitionProfile { partition, times }).collect();
        Ok(JobProfile { id: job.name, partitions, ..profiler.profile })
    }

    /// Returns `JobProfile::oldest_running_programs`, without reading the traces of finished programs.
    pub async fn list_running_programs(&self, job_id: &str) -> Result<Vec<ProgramProfile>> {
        let (job, mut profiler) = (refuse_deleted(self.get_job(job_id).await?)?, Profiler::default());
        for record in self.get_retries(&job).await?.iter().chain([&job]) {
            let traces = self.trace_oldest_running(record, self.map().data_shards().collect()).await?;
            traces.into_iter().for_each(|trace| profiler.add_trace(trace));
        }
        Ok(profiler.profile.oldest_running_programs)
    }

    /// Omits a program that has finished meanwhile.
    async fn trace_oldest_running(&self, job: &JobRecord, homes: Vec<ShardId>) -> Result<Vec<ProgramTrace>> {
        let ids = self.list_oldest_running(job, homes).await?;
        let searches: Vec<_> = ids
            .into_iter()
            .map(|id| async move { self.trace_launch(job.clone(), &ProgramPath::from_root(&id)).await })
            .collect();
        let mut traces: Vec<_> = stream::iter(searches).buffer_unordered(CONCURRENT_SEARCH_COUNT).try_collect().await?;
        traces.retain(|trace| trace.position.is_some());
        Ok(traces)
    }

    async fn profile_results(
        &self,
        job: &JobRecord,
        home: ShardId,
        count: u64,
        profiler: &Mutex<Profiler>,
    ) -> Result<()> {
        let mut first_index = 0;
        while first_index < count {
            let request = ShardRequest::Jobs(JobRequest::Trace(job.number, TraceRequest::ReadTraces { first_index }));
            let Response::Jobs(JobResponse::Trace(TraceResponse::Traces(page))) =
                self.send_request(home, request).await?
            else {
                return Err(ClientError::unexpected_response("traces"));
            };
            if page.is_empty() {
                return self.refuse_new_deletion(job).await;
            }
            for (program_id, entries) in page.into_iter().take((count - first_index) as usize) {
                let mut trace = ProgramTrace::new(job.name.clone(), program_id, home);
                trace.add_stops(&entries, self.map());
                profiler.lock().unwrap().add_trace(trace);
                first_index += 1;
            }
        }
        self.profile_children(job, home, profiler).await
    }

    async fn profile_children(&self, job: &JobRecord, home: ShardId, profiler: &Mutex<Profiler>) -> Result<()> {
        let mut start_after = None;
        loop {
            let request = TreeRequest::ReadChildTraces { start_after };
            let TraceResponse::ChildTraces(page) = self.send_tree_request(job.number, home, request).await? else {
                return Err(ClientError::unexpected_response("the traces of children"));
            };
            let profiler = &mut profiler.lock().unwrap();
            for (child, entries) in &page {
                let mut trace = ProgramTrace::new(job.name.clone(), child.to_string(), home);
                trace.add_stops(entries, self.map());
                profiler.add_trace(trace);
                profiler.profile.finished_child_count += 1;
            }
            let Some((last_child, _)) = page.into_iter().next_back() else { return Ok(()) };
            start_after = Some(last_child);
        }
    }

    /// Returns the oldest running program of each of `homes`, then the second oldest of each, and so on.
    async fn list_oldest_running(&self, job: &JobRecord, homes: Vec<ShardId>) -> Result<Vec<String>> {
        let mut ranked_ids = Vec::new();
        for (_, response) in self
            .broadcast_request(homes, ShardRequest::Jobs(JobRequest::Trace(job.number, TraceRequest::ListRunning)))
            .await?
        {
            let Response::Jobs(JobResponse::Trace(TraceResponse::Running(ids))) = response else {
                return Err(ClientError::unexpected_response("running programs"));
            };
            ranked_ids.extend(ids.into_iter().enumerate());
        }
        ranked_ids.sort_unstable();
        Ok(ranked_ids.into_iter().map(|(_, id)| id).take(LOCATED_COUNT_MAX).collect())
    }
}

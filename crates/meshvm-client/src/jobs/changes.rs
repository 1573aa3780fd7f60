//! Reads what a job and its retries have changed.

use std::collections::{BTreeSet, HashSet};
use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    Author, FeedRequest, HistoryRequest, HistoryResponse, HistoryState, JobNumber, JobRecord, JobRequest, JobResponse,
    ProgramIdBlock, REPLACED_BYTES_MAX, RecordWrite, Response, ShardId, ShardRequest, WriteEffect,
};
use tokio::sync::mpsc;

use crate::jobs::catalog::refuse_deleted;
use crate::json::{write_document, write_member};
use crate::records::EXPORT_CONCURRENCY;
use crate::{Client, ClientError, Result, TaskStream};

struct ProgramIds {
    /// Sorted by `first_program`.
    blocks: Vec<ProgramIdBlock>,
    /// The homes of these jobs may have lost ids.
    abandoned_jobs: Vec<JobNumber>,
}

/// Appends a line of JSON if `write` has changed its record. Breaks at a program that was launched after `ids` were read:
/// all later writes of the shard follow that launch, so ending there leaves a prefix of the changes of each record.
fn write_change_line(
    write: &RecordWrite,
    job: Option<JobNumber>,
    ids: &ProgramIds,
    output: &mut Vec<u8>,
) -> Result<ControlFlow<()>> {
    let (Author::Program(program), WriteEffect::Changed { before, after }) = (write.author, &write.effect) else {
        return Ok(ControlFlow::Continue(()));
    };
    let (id, child) = ProgramIdBlock::find_id(&ids.blocks, program).unzip();
    if id.is_none() && program.restore_count == 0 && !job.is_some_and(|job| ids.abandoned_jobs.contains(&job)) {
        return Ok(ControlFlow::Break(()));
    }
    write_member(br#"{"id":"#, &id, output);
    if let Some(child) = child.flatten() {
        write_member(br#","child":"#, &child.to_string(), output);
    }
    write_member(br#","partition":"#, &write.record.partition, output);
    write_member(br#","key":"#, &write.record.key, output);
    for (prefix, document) in [(r#","before":"#, before), (r#","after":"#, after)] {
        if let Some(document) = document {
            output.extend_from_slice(prefix.as_bytes());
            write_document(document, output)?;
        }
    }
    output.extend_from_slice(b"}\n");
    Ok(ControlFlow::Continue(()))
}

impl Client {
    /// Streams the changes that the job and its retries have made so far, as blocks of JSON lines.
    pub async fn read_changes(&self, job_id: &str) -> Result<TaskStream<Vec<u8>>> {
        let job = self.get_job(job_id).await?;
        let jobs = self.list_recorded_jobs(&job).await?;
        if let Some(retry_id) = &job.separate_retry {
            tracing::warn!("`run --retry-failed` has continued this job as job {retry_id}, which has its own changes");
        }
        let may_lack_retry = self.find_lost_retries(&job).await?.has_replaced_results();
        let is_finished = self.count_unfinished_programs(&jobs).await? == 0;
        // An atomic program has its result before its participants have its writes. Once the job is finished, each of
        // them waits for the job's locks instead.
        if !is_finished {
            self.broadcast_feed_request(FeedRequest::AwaitDecisions).await?;
        }
        let homes: Vec<_> = self.map().data_shards().collect();
        let reads = stream::iter(homes).map(|home| self.read_program_ids(home, &jobs));
        let mut ids: Vec<_> = reads.buffer_unordered(EXPORT_CONCURRENCY).try_concat().await?;
        ids.sort_by_key(|block| block.first_program);
        let mut ids = ProgramIds { blocks: ids, abandoned_jobs: Vec::new() };
        for &job in &jobs {
            let is_abandoned = self.get_progress_by_shard(job).await?.iter().any(|(_, home)| home.is_abandoned);
            ids.abandoned_jobs.extend(is_abandoned.then_some(job));
        }

        let (output, mut blocks) = self.create_page_stream();
        let (client, job_id) = (self.clone(), job_id.to_owned());
        blocks.spawn(async move {
            let shards: Vec<_> = client.map().data_shards().collect();
            let reads = stream::iter(shards).map(|shard| client.send_changes(shard, &job_id, jobs.clone(), is_finished, &ids, &output));
            let omitted_counts: Vec<_> = reads.buffer_unordered(EXPORT_CONCURRENCY).try_collect().await?;
            // A shard that has purged the job reports no changes.
            refuse_deleted(client.get_job(&job_id).await?)?;
            match omitted_counts.into_iter().sum::<u64>() {
                0 if may_lack_retry => Err(ClientError::InvalidArgument(format!(
                    "the output lacks the writes of a job that a recovery has lost, and that may have been a retry of job \
                     {job_id:?}"
                ))),
                0 => Ok(()),
                omitted_count => Err(ClientError::InvalidArgument(format!(
                    "the output lacks {omitted_count} writes of job {job_id:?}, because one stop or atomic program \
                     replaced or deleted more than {REPLACED_BYTES_MAX} bytes"
                ))),
            }
        });
        Ok(blocks)
    }

    /// Returns the numbers of `job` and of its retries.
    pub(crate) async fn list_recorded_jobs(&self, job: &JobRecord) -> Result<Vec<JobNumber>> {
        if refuse_deleted(job.clone())?.history == HistoryState::Missing {
            return Err(ClientError::InvalidArgument(format!(
                "job {:?} has no history, because it began under a release that recorded none; its changes cannot be \
                 listed or undone",
                job.name
            )));
        }
        Ok([job].into_iter().chain(&self.get_retries(job).await?).map(|job| job.number).collect())
    }

    pub(crate) async fn count_unfinished_programs(&self, jobs: &[JobNumber]) -> Result<u64> {
        let mut program_count = 0;
        for &job in jobs {
            for (_, progress) in self.get_progress_by_shard(job).await? {
                program_count += progress.get_final_result_count() - progress.finished_count();
            }
        }
        Ok(program_count)
    }

    pub(crate) async fn request_history(&self, shard: ShardId, request: HistoryRequest) -> Result<HistoryResponse> {
        match self.send_request(shard, ShardRequest::Jobs(JobRequest::History(request))).await? {
            Response::Jobs(JobResponse::History(response)) => Ok(response),
            _ => Err(ClientError::unexpected_response("the history of a job")),
        }
    }

    /// Returns the jobs other than `job` whose writes are in the history of any shard.
    pub(crate) async fn list_other_writing_jobs(&self, job: JobNumber) -> Result<BTreeSet<JobNumber>> {
        Ok(self.list_other_jobs(job).await?.0)
    }

    /// Also returns the numbers of the jobs whose history some shard may lack.
    pub(crate) async fn list_other_jobs(&self, job: JobNumber) -> Result<(BTreeSet<JobNumber>, HashSet<Range<u64>>)> {
        let request = ShardRequest::Jobs(JobRequest::History(HistoryRequest::ListOtherJobs { job }));
        let (mut all_jobs, mut all_incomplete_jobs) = (BTreeSet::new(), HashSet::new());
        for (_, response) in self.broadcast_request(self.map().data_shards().collect(), request).await? {
            let Response::Jobs(JobResponse::History(HistoryResponse::Jobs { jobs, incomplete_jobs })) = response else {
                return Err(ClientError::unexpected_response("a list of job numbers"));
            };
            all_jobs.extend(jobs);
            all_incomplete_jobs.extend(incomplete_jobs);
        }
        Ok((all_jobs, all_incomplete_jobs))
    }

    async fn read_program_ids(&self, home: ShardId, jobs: &[JobNumber]) -> Result<Vec<ProgramIdBlock>> {
        let mut blocks = Vec::new();
        for &job in jobs {
            let mut start_after = None;
            loop {
                let request = HistoryRequest::ReadProgramIds { job, start_after };
                let HistoryResponse::ProgramIds(page) = self.request_history(home, request).await? else {
                    return Err(ClientError::unexpected_response("program ids"));
                };
                let Some(last_block) = page.last() else { break };
                start_after = Some(last_block.first_program);
                blocks.extend(page);
            }
        }
        Ok(blocks)
    }

    /// Returns the number of writes whose old value the history lacks.
    async fn send_changes(
        &self,
        shard: ShardId,
        job_id: &str,
        mut jobs: Vec<JobNumber>,
        is_finished: bool,
        ids: &ProgramIds,
        output: &mpsc::Sender<Vec<u8>>,
    ) -> Result<u64> {
        let (mut cursor, mut omitted_count) = (Bytes::new(), 0);
        loop {
            let Some(mut slot) = self.reserve_page(output).await else { return Ok(omitted_count) };
            let request = HistoryRequest::ReadWrites { jobs: jobs.clone(), cursor: cursor.clone(), is_finished };
            let response = slot
                .read_page(|| self.send_request(shard, ShardRequest::Jobs(JobRequest::History(request.clone()))))
                .await?;
            let Response::Jobs(JobResponse::History(HistoryResponse::Writes { blocks, next_cursor })) = response else {
                return Err(ClientError::unexpected_response("the writes of a job"));
            };
            // The page would lack the writes of a retry that has begun since `jobs` was read.
            if !blocks.is_empty()
                && let job = self.get_job(job_id).await?
                && job.retries.len() >= jobs.len()
            {
                jobs = self.list_recorded_jobs(&job).await?;
                continue;
            }
            let (mut lines, mut next_cursor) = (Vec::new(), next_cursor);
            for (job, write) in blocks.iter().flat_map(|block| block.writes.iter().map(|write| (block.job, write))) {
                omitted_count += u64::from(write.effect == WriteEffect::TooLarge);
                if write_change_line(write, job, ids, &mut lines)?.is_break() {
                    next_cursor = None;
                    break;
                }
            }
            if !lines.is_empty() {
                slot.send(lines);
            }
            let Some(next_cursor) = next_cursor else { return Ok(omitted_count) };
            cursor = next_cursor;
        }
    }
}

//! Checks that a cluster has all that a backup has of jobs. Otherwise the records of the backup would have writes of
//! programs that the cluster can still run.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::pin::pin;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    CatalogResponse, ChildState, HistoryBlock, HistoryRequest, HistoryResponse, JobEntry, JobNumber, JobPhase,
    JobRequest, JobResponse, LaunchSelection, OperationRequest, ProgramPath, ProgramResult, ProgramState, RequestError,
    Response, RestoreRequest, ShardId, ShardRequest, Status, SuspendedState, unpack,
};
use meshvm_vm::{Summary, read_summary};
use twox_hash::XxHash3_64;

use crate::admin::backup::StoredBackup;
use crate::records::EXPORT_CONCURRENCY;
use crate::{Client, ClientError, Result};

/// Above the VM's limit on a state.
const IMAGE_BYTES_MAX: usize = 128 << 20;

/// What a backup has of one job on one home.
#[derive(Default)]
struct ProgramHashes {
    launch_hashes: HashSet<u64>,
    /// By the hash of the program's id.
    outcome_hashes: HashMap<u64, u64>,
    /// By the same hash, a lower bound on the writes of a running program, which include those of its children.
    write_counts: HashMap<u64, u64>,
}

impl ProgramHashes {
    fn raise_write_count(&mut self, program_id: &str, write_count: u64) {
        if write_count > 0 {
            let known_count = self.write_counts.entry(hash_program(program_id, &[])).or_default();
            *known_count = write_count.max(*known_count);
        }
    }
}

pub(super) fn read_summary_field<T>(state: &SuspendedState, select_field: fn(Summary<'_>) -> T) -> Result<T> {
    let image = unpack(&state.packed_image, IMAGE_BYTES_MAX).map_err(|error| ClientError::Backup(error.into()))?;
    read_summary(&image).map(select_field).map_err(|error| ClientError::Backup(error.into()))
}

fn count_state_writes(state: &SuspendedState) -> Result<u64> {
    read_summary_field(state, |summary| summary.usage.write_count)
}

fn count_child_writes(state: ChildState) -> Result<u64> {
    match state {
        ChildState::Suspended(state) => count_state_writes(&state),
        ChildState::Finished { packed_outcome, .. } => {
            Ok(ProgramResult { program_id: String::new(), packed_outcome }.unpack_outcome()?.usage.write_count)
        }
    }
}

/// `content` is the input hash, the packed outcome, or empty.
fn hash_program(program_id: &str, content: &[u8]) -> u64 {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot(program_id.as_bytes()), content)
}

/// If the job `combines`, ignores what a fold removes: a result that was in transit at the cut has been folded since.
fn hash_result(result: &ProgramResult, combines: bool) -> Result<u64> {
    if !combines {
        return Ok(hash_program(&result.program_id, &result.packed_outcome));
    }
    let mut outcome = result.unpack_outcome()?;
    (outcome.value, outcome.output) = Default::default();
    Ok(hash_program(&result.program_id, &ProgramResult::pack_outcome(&outcome)))
}

impl Client {
    /// Returns the id of a job of which `backup` has a state, a launch, a result or a write that the cluster has not reached.
    pub async fn find_later_job(&self, backup: &impl StoredBackup) -> Result<Option<String>> {
        let jobs = self.list_job_records().await?.into_iter().filter(|job| job.phase < JobPhase::Deleting);
        let jobs: HashMap<_, _> = jobs.map(|job| (job.number, job)).collect();
        let mut expected_hashes = BTreeMap::<_, ProgramHashes>::new();
        let mut blocks = pin!(backup.read_job_blocks());
        while let Some(block) = blocks.try_next().await? {
            let mut catalog = Vec::new();
            for entry in block {
                match entry {
                    JobEntry::Catalog(entry) => catalog.push(entry),
                    JobEntry::Program(program, state) if let Some(job) = jobs.get(&program.job) => {
                        let home = self.map().locate_program(program.job, &program.program_id);
                        let hashes = expected_hashes.entry((program.job, home)).or_default();
                        hashes.launch_hashes.insert(hash_program(&program.program_id, &program.input_hash));
                        match state {
                            ProgramState::Finished { packed_outcome, .. } => {
                                let result = ProgramResult { program_id: program.program_id, packed_outcome };
                                let outcome_hash = hash_result(&result, job.combines)?;
                                hashes.outcome_hashes.insert(hash_program(&result.program_id, &[]), outcome_hash);
                            }
                            ProgramState::Suspended { state, .. } => {
                                hashes.raise_write_count(&program.program_id, count_state_writes(&state)?)
                            }
                            _ => {}
                        }
                    }
                    JobEntry::Child(job, ProgramPath { root_id, .. }, state) if jobs.contains_key(&job) => {
                        let hashes =
                            expected_hashes.entry((job, self.map().locate_program(job, &root_id))).or_default();
                        hashes.raise_write_count(&root_id, count_child_writes(state)?);
                    }
                    _ => {}
                }
            }
            if !catalog.is_empty() {
                let request = ShardRequest::Operations(OperationRequest::Restore(
                    backup.get_id(),
                    RestoreRequest::CompareCatalog(catalog),
                ));
                let Response::Catalog(CatalogResponse::Jobs(mut later_jobs)) =
                    self.send_request(ShardId::METADATA, request).await?
                else {
                    return Err(ClientError::unexpected_response("a list of jobs"));
                };
                if let Some(job) = later_jobs.pop() {
                    return Ok(Some(job.name));
                }
            }
        }
        let mut comparisons = stream::iter(expected_hashes)
            .map(async |((job, home), hashes)| (job, self.has_programs(job, jobs[&job].combines, home, hashes).await))
            .buffer_unordered(EXPORT_CONCURRENCY);
        while let Some((job, has_programs)) = comparisons.next().await {
            // The job may have been deleted since it was listed.
            if !matches!(has_programs, Ok(true)) && !self.is_job_deleted(job).await? && !has_programs? {
                return Ok(Some(jobs[&job].name.clone()));
            }
        }
        Ok(None)
    }

    /// Precedes a restore of only the records of `backup`. Marks the jobs of which they have writes whose history a later
    /// recovery has lost, and those that `backup` marks, so that no undo omits those writes.
    pub async fn mark_lost_histories(&self, backup: &impl StoredBackup) -> Result<()> {
        let incarnation = self.get_restore_status(backup.get_id()).await?.incarnation;
        let (mut expected_counts, mut marked_jobs) = (BTreeMap::<_, usize>::new(), HashSet::new());
        let mut job_numbers = BTreeSet::new();
        let mut blocks = pin!(backup.read_job_blocks());
        while let Some(block) = blocks.try_next().await? {
            for entry in block {
                match entry {
                    JobEntry::Summary(job) => _ = job_numbers.insert(job.number.0),
                    JobEntry::IncompleteHistory(numbers) if !numbers.is_empty() => _ = marked_jobs.insert(numbers),
                    JobEntry::History(HistoryBlock { job: Some(job), writes, .. })
                        if incarnation > backup.get_incarnation() =>
                    {
                        for write in writes {
                            let shard = self.map().locate_partition(&write.record.partition);
                            *expected_counts.entry((job, shard)).or_default() += 1;
                        }
                    }
                    _ => {}
                }
            }
        }
        // A mark can include numbers that the backup's cluster has never assigned, and this one has. Those that neither
        // catalog has may be lost retries.
        let own_jobs = &self.list_job_numbers().await? - &job_numbers;
        let exclude_own_jobs = |numbers: Range<u64>| {
            let excluded = own_jobs.range(numbers.clone()).copied();
            let starts = [numbers.start].into_iter().chain(excluded.clone().map(|number| number + 1));
            starts.zip(excluded.chain([numbers.end])).map(|(start, end)| start..end).filter(|part| !part.is_empty())
        };
        for numbers in Vec::from_iter(marked_jobs.into_iter().flat_map(exclude_own_jobs)) {
            let request = ShardRequest::Operations(OperationRequest::Restore(
                backup.get_id(),
                RestoreRequest::MarkIncompleteHistory(numbers),
            ));
            self.broadcast_request(self.map().data_shards().collect(), request).await?;
        }
        stream::iter(expected_counts)
            .map(Ok)
            .try_for_each_concurrent(EXPORT_CONCURRENCY, async |((job, shard), expected_count)| {
                if self.count_writes(job, shard).await? < expected_count {
                    let request = RestoreRequest::MarkIncompleteHistory(job.0..job.0.saturating_add(1));
                    self.send_request(
                        shard,
                        ShardRequest::Operations(OperationRequest::Restore(backup.get_id(), request)),
                    )
                    .await?;
                }
                Ok(())
            })
            .await
    }

    /// Returns 0 if `shard` refuses to list the writes of `job`.
    async fn count_writes(&self, job: JobNumber, shard: ShardId) -> Result<usize> {
        let (mut write_count, mut next) = (0, Some(Bytes::new()));
        while let Some(cursor) = next {
            let request = HistoryRequest::ReadWrites { jobs: vec![job], cursor, is_finished: false };
            match self.request_history(shard, request).await {
                Ok(HistoryResponse::Writes { blocks, next_cursor }) => {
                    write_count += blocks.iter().map(|block| block.writes.len()).sum::<usize>();
                    next = next_cursor;
                }
                Ok(_) => return Err(ClientError::unexpected_response("the writes of a job")),
                Err(ClientError::Refused(RequestError::JobDeleted | RequestError::Invalid(_))) => return Ok(0),
                Err(error) => return Err(error),
            }
        }
        Ok(write_count)
    }

    async fn is_job_deleted(&self, number: JobNumber) -> Result<bool> {
        Ok(!self.list_job_records().await?.iter().any(|job| job.number == number && job.phase < JobPhase::Deleting))
    }

    async fn has_programs(&self, job: JobNumber, combines: bool, home: ShardId, hashes: ProgramHashes) -> Result<bool> {
        let ProgramHashes { mut launch_hashes, mut outcome_hashes, mut write_counts } = hashes;
        let (_, progress) =
            self.collect_progress(vec![home], ShardRequest::Jobs(JobRequest::GetJobProgress { job })).await?.remove(0);
        let mut next_index = 0;
        while !(outcome_hashes.is_empty() && write_counts.is_empty()) && next_index < progress.finished_count() {
            for result in self.read_results(home, job, next_index).await? {
                let expected_hash = outcome_hashes.remove(&hash_program(&result.program_id, &[]));
                // No restore replaces a result, such as the `unknown` of an earlier backup.
                if let Some(hash) = expected_hash
                    && hash != hash_result(&result, combines)?
                {
                    return Ok(false);
                }
                // A retry or an undo would miss the other writes. No retry runs a program whose outcome is unknown.
                if let Some(write_count) = write_counts.remove(&hash_program(&result.program_id, &[]))
                    && expected_hash.is_none()
                    && let outcome = result.unpack_outcome()?
                    && outcome.status != Status::Unknown
                    && outcome.usage.write_count < write_count
                {
                    return Ok(false);
                }
                next_index += 1;
            }
        }
        // What a recovery has lost never runs again, and the restore loads it.
        if progress.is_abandoned {
            return Ok(true);
        }
        let mut start_after = None;
        loop {
            let request =
                ShardRequest::Jobs(JobRequest::ReadLaunches { job, selection: LaunchSelection::Page { start_after } });
            let Response::Jobs(JobResponse::Launches(mut launches)) = self.send_request(home, request).await? else {
                return Err(ClientError::unexpected_response("launches"));
            };
            for (program_id, input_hash) in &launches {
                launch_hashes.remove(&hash_program(program_id, input_hash));
            }
            if launches.len() < meshvm_protocol::LAUNCH_PAGE_LENGTH {
                break;
            }
            start_after = launches.pop().map(|(program_id, _)| program_id);
        }
        Ok(launch_hashes.is_empty() && outcome_hashes.is_empty())
    }
}

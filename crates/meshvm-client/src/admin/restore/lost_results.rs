//! The first phase of a restore into a cluster that has the jobs of the backup: each shard gets the launches, results,
//! combined values and lists of sweeps that a recovery has lost. The records follow. Both phases are repeated until the shard leaves
//! `RestorePhase::Loading`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::pin::pin;

use futures_util::TryStreamExt;
use meshvm_protocol::{
    CLUSTER_VERSION_5, ChildState, JobEntry, JobEvent, JobNumber, JobPhase, JobRecord, ProgramState, RequestError,
    RestoreRequest, ShardId,
};

use super::load_shard;
use crate::admin::backup::StoredBackup;
use crate::connection::batching::{ShardQueues, group_by_shard};
use crate::{Client, ClientError, Result};

impl Client {
    pub(super) async fn load_lost_results(
        &self,
        backup: &impl StoredBackup,
        loaded_shards: &BTreeSet<ShardId>,
    ) -> Result<()> {
        let is_selected = |job: &JobRecord| job.is_abandoned() && job.phase < JobPhase::Deleting;
        let jobs = self.list_job_records().await?.into_iter().filter(is_selected);
        let job_ids: BTreeMap<_, _> = jobs.map(|job| (job.number, job.name)).collect();
        if job_ids.is_empty() {
            return Ok(());
        }
        let (id, window) = (backup.get_id(), self.create_load_window());
        let mut program_queues = ShardQueues::new(&window, |shard, queue| {
            load_shard(self.clone(), id, shard, queue, RestoreRequest::LoadPrograms)
        });
        let mut result_queues = ShardQueues::new(&window, |shard, queue| {
            load_shard(self.clone(), id, shard, queue, RestoreRequest::LoadResults)
        });
        let mut home_queues = ShardQueues::new(&window, |shard, queue| {
            load_shard(self.clone(), id, shard, queue, RestoreRequest::LoadHistory)
        });
        let may_load_home_entries = self.is_version_active(CLUSTER_VERSION_5).await?;
        // Read before the first load of each job, so that it has no launch that this command has added.
        let (mut unfinished_ids, mut retry_origins) = (BTreeMap::new(), Vec::new());
        let mut folded_counts = BTreeMap::<JobNumber, u64>::new();
        let mut blocks = pin!(backup.read_job_blocks());
        while let Some(block) = blocks.try_next().await? {
            let (mut programs, mut results, mut home_entries) = (Vec::new(), Vec::new(), Vec::new());
            for entry in block {
                match entry {
                    JobEntry::RetryOrigin(origin) => retry_origins.push(origin),
                    JobEntry::CombinedValue(job, value) if job_ids.contains_key(&job) => {
                        *folded_counts.entry(job).or_default() += value.totals.program_count;
                    }
                    JobEntry::IdBlock(job, address, block) if job_ids.contains_key(&job) => {
                        home_entries.push(self.route_id_block(job, address, block))
                    }
                    JobEntry::Child(job, path, state @ ChildState::Finished { .. }) if job_ids.contains_key(&job) => {
                        home_entries.push(self.route_child(backup, job, path, state))
                    }
                    JobEntry::Program(_, ProgramState::Queued { .. }) => {}
                    JobEntry::Program(program, state) if job_ids.contains_key(&program.job) => {
                        if let Entry::Vacant(entry) = unfinished_ids.entry(program.job) {
                            entry.insert(self.list_unfinished_ids(program.job).await?);
                        }
                        let has_launch = unfinished_ids[&program.job].contains(&program.program_id);
                        let item @ (home, ..) = self.route_program(backup, program, state)?;
                        if !loaded_shards.contains(&home) {
                            if has_launch { &mut results } else { &mut programs }.push(item);
                        }
                    }
                    _ => {}
                }
            }
            home_entries.retain(|(shard, ..)| may_load_home_entries && !loaded_shards.contains(shard));
            for group in group_by_shard(home_entries) {
                home_queues.push_group(group).await?;
            }
            for group in group_by_shard(programs) {
                program_queues.push_group(group).await?;
            }
            for group in group_by_shard(results) {
                result_queues.push_group(group).await?;
            }
        }
        home_queues.finish().await?;
        program_queues.finish().await?;
        result_queues.finish().await?;
        self.load_lost_values(backup, folded_counts, loaded_shards).await?;
        self.record_retry_origins(retry_origins).await?;
        // This voids the counts that the catalog has cached.
        for job in unfinished_ids.keys() {
            self.update_job(&job_ids[job], JobEvent::Heartbeat).await?;
        }
        Ok(())
    }

    /// `folded_counts` has the number of programs in the values of `backup`, by job. The values of a job are loaded only if
    /// they cover all of its folded results. Otherwise they could overlap values that another cluster has folded.
    async fn load_lost_values(
        &self,
        backup: &impl StoredBackup,
        folded_counts: BTreeMap<JobNumber, u64>,
        loaded_shards: &BTreeSet<ShardId>,
    ) -> Result<()> {
        let mut jobs = BTreeSet::new();
        for (job, saved_count) in folded_counts {
            match self.count_folded_programs(job).await {
                Ok((folded_count, covered_count)) => {
                    jobs.extend((covered_count < folded_count && saved_count == folded_count).then_some(job))
                }
                Err(ClientError::Refused(RequestError::JobDeleted)) => {}
                Err(error) => return Err(error),
            }
        }
        if jobs.is_empty() {
            return Ok(());
        }
        let mut queues = ShardQueues::new(&self.create_load_window(), |shard, queue| {
            load_shard(self.clone(), backup.get_id(), shard, queue, RestoreRequest::LoadHistory)
        });
        let mut blocks = pin!(backup.read_job_blocks());
        while let Some(block) = blocks.try_next().await? {
            let values = block.into_iter().filter_map(|entry| match entry {
                JobEntry::CombinedValue(job, value) if jobs.contains(&job) => Some(self.route_value(job, value)),
                _ => None,
            });
            for group in group_by_shard(Vec::from_iter(values.filter(|(home, ..)| !loaded_shards.contains(home)))) {
                queues.push_group(group).await?;
            }
        }
        queues.finish().await.map(drop)
    }

    /// Returns the ids of the launches of `job` that have no result.
    async fn list_unfinished_ids(&self, job: JobNumber) -> Result<HashSet<String>> {
        let shards = self.get_progress_by_shard(job).await?;
        if shards.iter().all(|(_, progress)| progress.finished_count() == progress.launched_count) {
            return Ok(HashSet::new());
        }
        let mut ids = HashSet::from_iter(self.list_launches(job).await?.into_keys());
        // After the launches, because a concurrent repeat of the restore adds launches with their results.
        let mut batches = self.stream_results(job, self.get_progress_by_shard(job).await?);
        loop {
            match batches.next().await {
                Ok(Some(batch)) => batch.programs.iter().for_each(|program| _ = ids.remove(&program.program_id)),
                Ok(None) => return Ok(ids),
                Err(ClientError::Refused(RequestError::JobDeleted)) => return Ok(HashSet::new()),
                Err(error) => return Err(error),
            }
        }
    }
}

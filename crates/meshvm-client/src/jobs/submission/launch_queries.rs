//! What the homes have of a job.

use std::collections::{BTreeMap, HashMap};

use futures_util::future::try_join_all;
use meshvm_protocol::{
    JobDefinition, JobNumber, JobRequest, JobResponse, LAUNCH_PAGE_LENGTH, LaunchSelection, Response, ShardId,
    ShardRequest,
};

use crate::{Client, ClientError, Result};

/// By program id, the hash of the input with which it was launched.
pub(crate) type InputHashes = HashMap<String, [u8; 16]>;

impl Client {
    /// Returns those of `ids` that are launched.
    pub(crate) async fn find_launches(&self, job: JobNumber, ids: Vec<String>) -> Result<InputHashes> {
        let mut ids_by_shard: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for id in ids {
            ids_by_shard.entry(self.map().locate_program(job, &id)).or_default().push(id);
        }
        let client = &self.prepare_fan_out(ids_by_shard.len() as u64);
        let requests = ids_by_shard.into_iter().map(|(shard, ids)| async move {
            let mut launches = Vec::new();
            for page in ids.chunks(LAUNCH_PAGE_LENGTH) {
                launches.extend(client.read_launches(shard, job, LaunchSelection::Ids(page.to_vec())).await?);
            }
            Result::<_>::Ok(launches)
        });
        Ok(try_join_all(requests).await?.into_iter().flatten().collect())
    }

    pub(crate) async fn list_launches(&self, job: JobNumber) -> Result<InputHashes> {
        let client = &self.prepare_broadcast();
        let requests = self.map().data_shards().map(|shard| async move {
            let mut launches: Vec<(String, _)> = Vec::new();
            loop {
                let start_after = launches.last().map(|(id, _)| id.clone());
                match client.read_launches(shard, job, LaunchSelection::Page { start_after }).await? {
                    page if page.is_empty() => return Result::<_>::Ok(launches),
                    page => launches.extend(page),
                }
            }
        });
        Ok(try_join_all(requests).await?.into_iter().flatten().collect())
    }

    async fn read_launches(
        &self,
        shard: ShardId,
        job: JobNumber,
        selection: LaunchSelection,
    ) -> Result<Vec<(String, [u8; 16])>> {
        match self.send_request(shard, ShardRequest::Jobs(JobRequest::ReadLaunches { job, selection })).await? {
            Response::Jobs(JobResponse::Launches(launches)) => Ok(launches),
            _ => Err(ClientError::unexpected_response("a list of launches")),
        }
    }

    /// Returns `None` for a job of format version 1 without a launch, because only its homes would have the definition.
    pub async fn find_definition(&self, job: JobNumber) -> Result<Option<JobDefinition>> {
        if let Some(definition) = self.read_definition(ShardId::METADATA, job).await? {
            return Ok(Some(definition));
        }
        let shards = self.get_progress_by_shard(job).await?;
        let Some((home, _)) = shards.iter().find(|(_, progress)| progress.launched_count > 0) else { return Ok(None) };
        self.read_definition(*home, job).await
    }

    async fn read_definition(&self, shard: ShardId, job: JobNumber) -> Result<Option<JobDefinition>> {
        match self.send_request(shard, ShardRequest::Jobs(JobRequest::GetJobDefinition { job })).await? {
            Response::Jobs(JobResponse::JobDefinition(definition)) => Ok(definition),
            _ => Err(ClientError::unexpected_response("the definition of a job")),
        }
    }
}

//! Writes and reads the ids of a submission, one block at a time.

use std::sync::Arc;

use meshvm_protocol::{
    BATCH_BYTES, CatalogResponse, IdBlock, IdBlockAddress, IdList, IdUpload, JobNumber, JobRecord, JobRequest,
    JobResponse, Response, ShardId, ShardIdList, ShardRequest, Submission, SubmissionKey, SubmissionRequest,
};
use rand::Rng;

use super::expect_submission;
use crate::environment::Random;
use crate::jobs::input_file::IdSet;
use crate::jobs::partitions::PartitionLister;
use crate::{Client, ClientError, Result};

/// An upper bound on the encoded length of an id's length.
const ID_OVERHEAD_BYTES: usize = 2;
/// A block of a data shard is closed at this size.
const SHARD_BLOCK_BYTES: usize = 128 << 10;

pub(super) struct IdUploader {
    list: IdList,
    /// The first `list.program_count` of them are uploaded.
    ids: Arc<IdSet>,
}

impl IdUploader {
    pub(super) fn new(run_id: u64, ids: Arc<IdSet>) -> Self {
        Self { list: IdList { run_id, block_count: 0, program_count: 0 }, ids }
    }

    pub(super) fn create_upload(&mut self) -> IdUpload {
        let (mut ids, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES
            && let Some(id) = self.ids.get_index(self.list.program_count as usize + ids.len())
        {
            byte_count += id.len() + ID_OVERHEAD_BYTES;
            ids.push(id.as_str());
        }
        self.list.block_count += 1;
        self.list.program_count += ids.len() as u64;
        IdUpload {
            list: self.list,
            block: IdBlock::pack(&ids),
            is_last: self.list.program_count == self.ids.len() as u64,
        }
    }
}

/// Stores ids on a data shard. Each writer has its own list, so concurrent and late ones do not interfere.
pub struct ShardListWriter {
    client: Client,
    job: JobNumber,
    list: ShardIdList,
    ids: Vec<String>,
    byte_count: usize,
}

impl ShardListWriter {
    pub fn new(client: &Client, job: JobNumber, origin: ShardId) -> Self {
        let ids = IdList { run_id: Random.random(), block_count: 0, program_count: 0 };
        Self { client: client.clone(), job, list: ShardIdList { origin, ids }, ids: Vec::new(), byte_count: 0 }
    }

    pub async fn add_ids(&mut self, ids: impl IntoIterator<Item = String>) -> Result<()> {
        for id in ids {
            self.byte_count += id.len() + ID_OVERHEAD_BYTES;
            self.ids.push(id);
            if self.byte_count >= SHARD_BLOCK_BYTES {
                self.store_block().await?;
            }
        }
        Ok(())
    }

    /// Adds the partitions of the shard that start with `prefix`, and reports the number of each page.
    pub async fn add_partitions(&mut self, prefix: &str, report_count: impl Fn(u64)) -> Result<()> {
        let mut lister = PartitionLister::for_shard(&self.client, prefix, self.list.origin);
        let mut names = lister.read_names().await?;
        while !names.is_empty() {
            report_count(names.len() as u64);
            ((), names) = futures_util::future::try_join(self.add_ids(names), lister.read_names()).await?;
        }
        Ok(())
    }

    /// Returns once all ids are durable.
    pub async fn finish(mut self) -> Result<ShardIdList> {
        if !self.ids.is_empty() {
            self.store_block().await?;
        }
        Ok(self.list)
    }

    async fn store_block(&mut self) -> Result<()> {
        let ShardIdList { origin, ids: list } = &mut self.list;
        let address = IdBlockAddress { origin: Some(*origin), run_id: list.run_id, block_index: list.block_count };
        let request = JobRequest::StoreIdBlock(self.job, address, IdBlock::pack(&self.ids));
        self.client
            .send_request(self.client.map().locate_id_list(self.job, *origin), ShardRequest::Jobs(request))
            .await?;
        list.block_count += 1;
        list.program_count += self.ids.len() as u64;
        (self.ids, self.byte_count) = Default::default();
        Ok(())
    }
}

impl Client {
    /// Makes `lists` the ids of the submission `key`, unless it has ids. Returns the submission.
    pub async fn record_shard_lists(
        &self,
        job_id: &str,
        key: SubmissionKey,
        mut lists: Vec<ShardIdList>,
    ) -> Result<Submission> {
        lists.retain(|list| list.ids.program_count > 0);
        Ok(expect_submission(self.request_submission(job_id, SubmissionRequest::RecordShardLists(key, lists)).await?)?
            .1)
    }

    /// Returns `None` if a data shard has lost or purged the block.
    pub(crate) async fn read_id_block(
        &self,
        (job_id, job): (&str, JobNumber),
        address @ IdBlockAddress { origin, run_id, block_index }: IdBlockAddress,
    ) -> Result<Option<Vec<String>>> {
        let response = match origin.map(|origin| self.map().locate_id_list(job, origin)) {
            Some(shard) => self.send_request(shard, ShardRequest::Jobs(JobRequest::ReadIdBlock(job, address))).await?,
            None => self.request_submission(job_id, SubmissionRequest::ReadIds { run_id, block_index }).await?,
        };
        match response {
            Response::Catalog(CatalogResponse::IdBlock(block)) | Response::Jobs(JobResponse::IdBlock(Some(block))) => {
                Ok(Some(block.unpack()?))
            }
            Response::Jobs(JobResponse::IdBlock(None)) => Ok(None),
            _ => Err(ClientError::unexpected_response("a block of program ids")),
        }
    }

    /// Returns the ids of all submissions of the retry `job`, launched or not.
    pub(crate) async fn read_recorded_ids(&self, job: &JobRecord) -> Result<Vec<String>> {
        let mut ids = Vec::new();
        // In this order, a submission that closes in between is still listed.
        for is_closed in [false, true] {
            for address in self
                .list_submissions(job, is_closed)
                .await?
                .iter()
                .map(Submission::list_blocks)
                .collect::<Vec<_>>()
                .concat()
            {
                ids.extend(self.read_id_block((&job.name, job.number), address).await?.unwrap_or_default());
            }
        }
        Ok(ids)
    }
}

#[test]
fn uploader_shares_the_ids_and_uploads_each_once_in_order() {
    let ids = Arc::new(IdSet::from_iter((0..BATCH_BYTES / 40).map(|index| format!("{index:098}"))));
    let mut uploader = IdUploader::new(1, ids.clone());
    assert_eq!(Arc::strong_count(&ids), 2);
    let uploads = [(); 3].map(|()| uploader.create_upload());
    assert_eq!(uploads.each_ref().map(|upload| upload.is_last), [false, false, true]);
    assert!(uploads.iter().flat_map(|upload| upload.block.unpack().unwrap()).eq(ids.iter().cloned()));
}

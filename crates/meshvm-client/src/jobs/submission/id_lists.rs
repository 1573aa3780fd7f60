//! Writes and reads the ids of a submission, one block at a time.

use std::collections::VecDeque;

use meshvm_protocol::{
    BATCH_BYTES, CatalogResponse, IdBlock, IdList, IdUpload, JobRecord, Launch, Response, SubmissionRequest,
};

use crate::jobs::inputs::create_partition_launches;
use crate::jobs::partitions::PartitionLister;
use crate::{Client, ClientError, Result, TaskStream};

/// An upper bound on the encoded length of an id's length.
const ID_OVERHEAD_BYTES: usize = 2;
/// Bounds the launches that wait for the launcher in a `TaskStream`.
const LAUNCH_CHUNK_LENGTH: usize = 4096;

pub(super) struct IdUploader {
    list: IdList,
    pending_ids: VecDeque<String>,
    /// Supplies the ids after `pending_ids`.
    lister: Option<PartitionLister>,
}

impl IdUploader {
    pub(super) fn new(run_id: u64, ids: Vec<String>, lister: Option<PartitionLister>) -> Self {
        Self { list: IdList { run_id, block_count: 0, program_count: 0 }, pending_ids: ids.into(), lister }
    }

    pub(super) async fn create_upload(&mut self) -> Result<IdUpload> {
        let (mut ids, mut byte_count) = (Vec::new(), 0);
        while byte_count < BATCH_BYTES
            && let Some(id) = self.pending_ids.pop_front()
        {
            byte_count += id.len() + ID_OVERHEAD_BYTES;
            ids.push(id);
            if let Some(lister) = self.lister.as_mut().filter(|_| self.pending_ids.is_empty()) {
                self.pending_ids = lister.read_names().await?.into();
            }
        }
        self.list.block_count += 1;
        self.list.program_count += ids.len() as u64;
        Ok(IdUpload { list: self.list, block: IdBlock::pack(&ids), is_last: self.pending_ids.is_empty() })
    }
}

impl Client {
    pub(super) async fn read_id_block(&self, job_id: &str, list: IdList, block_index: u64) -> Result<Vec<String>> {
        match self.request_submission(job_id, SubmissionRequest::ReadIds { run_id: list.run_id, block_index }).await? {
            Response::Catalog(CatalogResponse::IdBlock(block)) => Ok(block.unpack()?),
            _ => Err(ClientError::unexpected_response("a block of program ids")),
        }
    }

    /// Returns the ids of all submissions of `job`, launched or not.
    pub(crate) async fn read_recorded_ids(&self, job: &JobRecord) -> Result<Vec<String>> {
        let mut ids = Vec::new();
        // In this order, a submission that closes in between is still listed.
        for is_closed in [false, true] {
            for submission in self.list_submissions(job, is_closed).await? {
                let Some(list) = submission.ids else { continue };
                for block_index in 0..list.block_count {
                    ids.extend(self.read_id_block(&job.name, list, block_index).await?);
                }
            }
        }
        Ok(ids)
    }

    /// Yields one launch for each of the partitions in `list`.
    pub(crate) fn stream_recorded_partitions(&self, job_id: &str, list: IdList) -> TaskStream<Vec<Launch>> {
        let (client, job_id) = (self.clone(), job_id.to_owned());
        let (sender, mut stream) = TaskStream::new();
        stream.spawn(async move {
            for block_index in 0..list.block_count {
                for names in client.read_id_block(&job_id, list, block_index).await?.chunks(LAUNCH_CHUNK_LENGTH) {
                    if sender.send(create_partition_launches(names.to_vec())?).await.is_err() {
                        return Ok(());
                    }
                }
            }
            Ok(())
        });
        stream
    }
}

//! The tasks of a backup, which upload the jobs and the records of one shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_client::{BackupBlock, JobPart, JobTally, compress_job_block};
use meshvm_protocol::{CutId, NodeId, ShardId};
use meshvm_sorted_files::{FileSet, MemoryRunWriter, Options, ReadMode, RecordCounter, SortedFile};
use serde::{Deserialize, Serialize};

use super::point::{Runs, StoredFile, name_job_file};
use crate::blocking::run_blocking;
use crate::context::OperationContext;
use crate::error::Result;
use crate::pinned_shard::{PinnedShard, ShardCut};
use crate::task::{Task, TaskContext};

/// A file of jobs ends after this many bytes.
const JOB_FILE_BYTES: usize = 8 << 20;
/// A file, its copy in a request, and the pages that wait for it.
const UPLOAD_MEMORY_BYTES: usize = 48 << 20;
/// Each entry can decode one block.
const COUNT_STEP_LENGTH: usize = 2048;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Uploader {
    /// For new files. See `PointId::get_cut_directory`.
    pub directory: String,
    /// By the name of their content, those of the latest restore point. A file that is damaged has no version.
    pub earlier_files: BTreeMap<String, StoredFile>,
}

impl Uploader {
    async fn upload_file(
        &self,
        content_name: String,
        read_content: impl Future<Output = Result<Vec<u8>>>,
        context: &OperationContext,
    ) -> Result<StoredFile> {
        let (earlier_file, store) = (self.earlier_files.get(&content_name), context.get_store()?);
        if let Some(file) = earlier_file.filter(|file| file.version.is_some()) {
            // The version does not show damage that the storage has not recorded as a change.
            match file.verify_content(store).await {
                Ok(()) => return Ok(file.clone()),
                Err(error) => tracing::warn!(operation = context.operation.id, "uploading a file again: {error}"),
            }
        }
        let content = read_content.await?;
        let byte_count = content.len() as u64;
        let name = match earlier_file {
            // This repairs the earlier restore points too.
            Some(StoredFile { name, .. }) => store.write(name, content.into()).await.map(|()| name.clone())?,
            None => {
                let name = format!("{}/{content_name}", self.directory);
                store.write_staged(&name, content.into()).await.map(|()| name)?
            }
        };
        Ok(StoredFile { name, byte_count, version: None })
    }

    async fn upload_record_file(&self, file: Arc<SortedFile>, context: &TaskContext) -> Result<StoredFile> {
        let content_name = file.get_reference().get_name();
        let read_content = read_files(context, move || file.read_content());
        let stored = self.upload_file(content_name, read_content, context).await?;
        context.add_progress(0, stored.byte_count);
        Ok(stored)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UploadJobs {
    pub(super) uploader: Uploader,
    pub(super) cut: CutId,
    pub(super) part: JobPart,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UploadedJobs {
    pub(super) files: Vec<StoredFile>,
    /// See `ShardFiles::launch_file_count`.
    pub(super) launch_file_count: usize,
    pub(super) tally: JobTally,
}

impl Task for UploadJobs {
    const NAME: &str = "upload jobs";
    const MEMORY_BYTES: usize = UPLOAD_MEMORY_BYTES;
    type Output = UploadedJobs;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.part.get_shard())
    }

    async fn run(self, context: &TaskContext) -> Result<UploadedJobs> {
        let mut blocks = context.client.read_job_part(self.cut, self.part);
        let (mut output, mut content) = (UploadedJobs::default(), Vec::new());
        loop {
            let block = blocks.next().await?;
            let is_last = block.is_none();
            if let Some(BackupBlock::Jobs(incarnation, entries)) = block {
                let unfinished_count = output.tally.counts.count_unfinished();
                output.tally.add_block(incarnation, &entries);
                if output.tally.counts.count_unfinished() > unfinished_count {
                    output.launch_file_count = output.files.len() + 1;
                }
                if !entries.is_empty() {
                    content.extend(run_blocking(move || Ok(compress_job_block(&entries)?)).await?);
                }
            }
            if content.len() >= JOB_FILE_BYTES || (is_last && !content.is_empty()) {
                let content = std::mem::take(&mut content);
                context.add_progress(0, content.len() as u64);
                output
                    .files
                    .push(self.uploader.upload_file(name_job_file(&content), async { Ok(content) }, context).await?);
            }
            if is_last {
                return Ok(output);
            }
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UploadRecords {
    pub(super) uploader: Uploader,
    pub(super) cut: ShardCut,
    /// The replica whose files the latest restore point has.
    pub(super) earlier_node: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct UploadedRecords {
    pub(super) node: NodeId,
    pub(super) runs: Runs,
    pub(super) record_count: u64,
}

/// Runs `read` on another thread, and reports a damaged file to the node.
async fn read_files<T: Send + 'static>(
    context: &OperationContext,
    read: impl FnOnce() -> meshvm_sorted_files::Result<T> + Send + 'static,
) -> Result<T> {
    match run_blocking(move || Ok(read())).await? {
        Err(damage @ meshvm_sorted_files::Error::Damaged { .. }) => {
            Err(context.node.report_damage(damage.to_string()).await)
        }
        output => Ok(output?),
    }
}

async fn count_records(files: &FileSet, context: &OperationContext) -> Result<u64> {
    let mut counter = RecordCounter::new(files);
    loop {
        let record_count;
        (record_count, counter) =
            read_files(context, move || Ok((counter.run_step(COUNT_STEP_LENGTH)?, counter))).await?;
        if let Some(record_count) = record_count {
            return Ok(record_count);
        }
    }
}

impl UploadRecords {
    /// Also returns how many more records the cut has than the pinned files.
    async fn upload_images(&self, shard: &mut PinnedShard, context: &TaskContext) -> Result<(Vec<StoredFile>, i64)> {
        let (mut next_writer, mut files) = (Some(MemoryRunWriter::new(Options::default(), true)), Vec::new());
        let mut count_change = 0;
        while let Some(mut writer) = next_writer {
            let (images, pinned_files) = (shard.read_images().await?, shard.files.clone());
            let finished_files;
            (next_writer, finished_files, count_change) = read_files(context, move || {
                let mut contents = Vec::new();
                for (key, document) in images.iter().flatten() {
                    contents.extend(writer.push(key, document)?);
                    let is_stored = pinned_files.get(key, ReadMode::Blocking)?.is_some();
                    count_change += i64::from(!document.is_empty()) - i64::from(is_stored);
                }
                let next_writer = match images {
                    Some(_) => Some(writer),
                    None => writer.finish().map(|content| contents.extend(content)).map(|()| None)?,
                };
                let files = contents.into_iter().map(SortedFile::open_copy).collect::<Result<Vec<_>, _>>()?;
                Ok((next_writer, files, count_change))
            })
            .await?;
            for file in finished_files {
                files.push(self.uploader.upload_record_file(file, context).await?);
            }
        }
        Ok((files, count_change))
    }
}

impl Task for UploadRecords {
    const NAME: &str = "upload records";
    const MEMORY_BYTES: usize = UPLOAD_MEMORY_BYTES;
    type Output = UploadedRecords;

    fn get_shard(&self) -> Option<ShardId> {
        Some(self.cut.shard)
    }

    fn get_preferred_node(&self) -> Option<NodeId> {
        self.earlier_node
    }

    async fn run(self, context: &TaskContext) -> Result<UploadedRecords> {
        let mut shard = context.pin_shard(self.cut).await?;
        let (image_files, count_change) = self.upload_images(&mut shard, context).await?;
        let record_count = count_records(&shard.files, context).await?.saturating_add_signed(count_change);
        context.add_progress(record_count, 0);
        let mut runs = Runs::new();
        for run in shard.files.iter_runs() {
            let mut files = Vec::new();
            for file in run.get_files() {
                files.push(self.uploader.upload_record_file(file.clone(), context).await?);
            }
            runs.push(files);
        }
        runs.push(image_files);
        Ok(UploadedRecords { node: context.node.id, runs, record_count })
    }
}

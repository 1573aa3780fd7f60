//! The tasks of a backup, which upload the jobs and the records of one shard.

use std::collections::BTreeMap;
use std::sync::Arc;

use meshvm_client::{BackupBlock, JobPart, JobTally, compress_job_block};
use meshvm_protocol::{CutId, NodeId, ShardId};
use meshvm_sorted_files::{MemoryRunWriter, Options, SortedFile};
use serde::{Deserialize, Serialize};

use super::point::{Runs, StoredFile, name_job_file};
use crate::blocking::run_blocking;
use crate::context::OperationContext;
use crate::error::Result;
use crate::pinned_shard::{PinnedShard, RecordSink, ShardCut};
use crate::task::{Task, TaskContext};

/// A file of jobs ends after this many bytes.
const JOB_FILE_BYTES: usize = 8 << 20;
/// A file, its copy in a request, and the pages that wait for it.
const UPLOAD_MEMORY_BYTES: usize = 48 << 20;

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
        let earlier_file = self.earlier_files.get(&content_name);
        if let Some(file) = earlier_file.filter(|file| file.version.is_some()) {
            return Ok(file.clone());
        }
        let (content, store) = (read_content.await?, context.get_store()?);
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
        let read_content = async {
            match run_blocking(move || Ok(file.read_content())).await? {
                Err(damage @ meshvm_sorted_files::Error::Damaged { .. }) => {
                    Err(context.node.report_damage(damage.to_string()).await)
                }
                content => Ok(content?),
            }
        };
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

struct RecordCounter(u64);

impl RecordSink for RecordCounter {
    fn add_record(&mut self, _: &str, _: &str, _: &[u8]) -> Result<()> {
        self.0 += 1;
        Ok(())
    }
}

impl UploadRecords {
    async fn upload_images(&self, shard: &mut PinnedShard, context: &TaskContext) -> Result<Vec<StoredFile>> {
        let (mut next_writer, mut files) = (Some(MemoryRunWriter::new(Options::default(), true)), Vec::new());
        while let Some(mut writer) = next_writer {
            let (images, finished_files);
            images = shard.read_images().await?;
            (next_writer, finished_files) = run_blocking(move || {
                let mut contents = Vec::new();
                for (key, document) in images.iter().flatten() {
                    contents.extend(writer.push(key, document)?);
                }
                let next_writer = match images {
                    Some(_) => Some(writer),
                    None => writer.finish().map(|content| contents.extend(content)).map(|()| None)?,
                };
                Ok((next_writer, contents.into_iter().map(SortedFile::open_copy).collect::<Result<Vec<_>, _>>()?))
            })
            .await?;
            for file in finished_files {
                files.push(self.uploader.upload_record_file(file, context).await?);
            }
        }
        Ok(files)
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
        let image_files = self.upload_images(&mut shard, context).await?;
        let record_count = if shard.files.get_delta_count() == 0 && image_files.is_empty() {
            context.add_progress(shard.files.count_puts(), 0);
            shard.files.count_puts()
        } else {
            context.pin_shard(self.cut).await?.read_records(context, "", RecordCounter(0), async |_| Ok(())).await?.0
        };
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

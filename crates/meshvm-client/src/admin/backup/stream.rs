//! Reads the jobs and the records of one cut.

use std::collections::HashSet;
use std::sync::OnceLock;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    CutRequest, CutScope, HistoryPosition, Incarnation, JobCursor, JobEntry, JobNumber, JobRecord, OperationResponse,
    Response, ShardId,
};
use tokio::sync::{Mutex, mpsc};

use crate::records::EXPORT_CONCURRENCY;
use crate::records::cut::Cut;
use crate::{Client, ClientError, Result, TaskStream};

pub enum BackupBlock {
    Jobs(Incarnation, Vec<JobEntry>),
    /// JSON lines, as in an export.
    Records(Vec<u8>),
}

impl Client {
    /// Streams the catalog, then the programs, then the records, all as of one instant, while jobs and imports go on.
    pub fn read_backup(&self) -> TaskStream<BackupBlock> {
        let (output, mut blocks) = self.create_page_stream();
        let client = self.clone();
        blocks.spawn(async move {
            let earlier_jobs = client.list_job_records().await?;
            let cut = Cut::open(&client, CutScope::RecordsAndJobs).await?;
            let reader =
                JobReader { cut: &cut, output: &output, incarnation: OnceLock::new(), defined_jobs: Mutex::default() };
            cut.renew_during(async {
                // Now, because the history of a shard grows while it waits for its turn.
                let statuses = cut.collect_statuses(client.map().data_shards().collect(), CutRequest::Start).await?;
                reader.send_shard_jobs(ShardId::METADATA, None).await?;
                cut.close_shard(ShardId::METADATA).await;
                reader.send_home_definitions(&client, &earlier_jobs).await?;
                stream::iter(statuses)
                    .map(Ok)
                    .try_for_each_concurrent(EXPORT_CONCURRENCY, |(shard, status)| {
                        reader.send_shard_jobs(shard, Some(status.history_end))
                    })
                    .await?;
                cut.send_records("", &output, BackupBlock::Records).await
            })
            .await
        });
        blocks
    }
}

struct JobReader<'a> {
    cut: &'a Cut,
    output: &'a mpsc::Sender<BackupBlock>,
    incarnation: OnceLock<Incarnation>,
    /// The jobs whose definition is in the output.
    defined_jobs: Mutex<HashSet<JobNumber>>,
}

impl JobReader<'_> {
    /// Only its homes have the definition of a job of format version 1. The cut keeps them from purging it.
    async fn send_home_definitions(&self, client: &Client, jobs: &[JobRecord]) -> Result<()> {
        for job in jobs {
            if job.program.is_none()
                && let Some(definition) = client.find_definition(job.number).await?
            {
                let incarnation = *self.incarnation.get().expect("the catalog is read first");
                let _ = self
                    .output
                    .send(BackupBlock::Jobs(incarnation, vec![JobEntry::Definition(job.number, definition)]))
                    .await;
            }
        }
        Ok(())
    }

    async fn send_shard_jobs(&self, shard: ShardId, history_end: Option<HistoryPosition>) -> Result<()> {
        let mut next_cursor = Some(JobCursor { history_end, ..JobCursor::default() });
        while let Some(cursor) = next_cursor {
            let Response::Operations(OperationResponse::JobPage(mut page)) =
                self.cut.send_request(shard, CutRequest::ReadJobs(cursor)).await?
            else {
                return Err(ClientError::unexpected_response("a page of jobs"));
            };
            if *self.incarnation.get_or_init(|| page.incarnation) != page.incarnation {
                let message = "a `meshvm cluster recover` overlaps the backup; repeat the backup once it has succeeded";
                return Err(ClientError::InvalidArgument(message.to_owned()));
            }
            // Held until the page is sent, so that no program precedes its definition.
            let mut defined_jobs = self.defined_jobs.lock().await;
            page.entries.retain(|entry| !matches!(entry, JobEntry::Definition(job, _) if !defined_jobs.insert(*job)));
            // A closed channel means that the stream was dropped, which aborts this task.
            let _ = self.output.send(BackupBlock::Jobs(page.incarnation, page.entries)).await;
            next_cursor = page.next;
        }
        self.cut.send_request(shard, CutRequest::ReleaseJobs).await.map(drop)
    }
}

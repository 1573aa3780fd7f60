//! Reads the jobs and the records of one cut.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::OnceLock;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    Author, CutRequest, CutScope, HistoryPosition, Incarnation, JobCursor, JobEntry, JobNumber, JobPage, JobPhase,
    JobRecord, LaunchedProgram, OperationResponse, ProgramState, Response, RetryOrigin, ShardId, WriteEffect,
};
use tokio::sync::{Mutex, mpsc};

use super::running_programs::{find_transfers, rebuild_states};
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
                JobReader { cut: &cut, output: &output, incarnation: OnceLock::new(), filter: Mutex::default() };
            cut.renew_during(async {
                // Now, because the history of a shard grows while it waits for its turn.
                let statuses = cut.collect_statuses(client.map().data_shards().collect(), CutRequest::Start).await?;
                reader.send_shard_jobs(ShardId::METADATA, None, 0).await?;
                cut.close_shard(ShardId::METADATA).await;
                reader.send_home_definitions(&client, &earlier_jobs).await?;
                let running_counts = reader.send_running_programs(&client).await?;
                stream::iter(statuses)
                    .map(Ok)
                    .try_for_each_concurrent(EXPORT_CONCURRENCY, |(shard, status)| {
                        let running_count = running_counts.get(&shard).copied().unwrap_or(0);
                        reader.send_shard_jobs(shard, Some(status.history_end), running_count)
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
    filter: Mutex<EntryFilter>,
}

/// Removes what several shards repeat, and the data of deleted jobs, which a shard has if a recovery has lost their purge.
#[derive(Default)]
struct EntryFilter {
    defined_jobs: HashSet<JobNumber>,
    deleted_jobs: HashSet<JobNumber>,
    retry_origins: BTreeSet<RetryOrigin>,
}

impl EntryFilter {
    /// Gets the entries of the catalog first.
    fn retain_entry(&mut self, entry: &mut JobEntry) -> bool {
        match entry {
            JobEntry::Summary(job) if job.phase == JobPhase::Deleted => _ = self.deleted_jobs.insert(job.number),
            JobEntry::Definition(job, _) => return self.defined_jobs.insert(*job),
            JobEntry::Program(LaunchedProgram { job, .. }, _) | JobEntry::ProgramIds(job, _) => {
                return !self.deleted_jobs.contains(job);
            }
            JobEntry::RetryOrigin(origin) => {
                let is_needed = !self.deleted_jobs.contains(&origin.retry_of)
                    || (origin.is_separate && !self.deleted_jobs.contains(&origin.retry));
                return is_needed && self.retry_origins.insert(*origin);
            }
            // As after a purge, the keys remain, so that the undo of an earlier job finds these writes.
            JobEntry::History(block) if block.job.is_some_and(|job| self.deleted_jobs.contains(&job)) => {
                block.job = None;
                for write in &mut block.writes {
                    (write.author, write.effect) = (Author::Other, WriteEffect::Untracked);
                }
            }
            _ => {}
        }
        true
    }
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

    /// Returns their number by home. Precedes the release of any shard, because all may have their links.
    async fn send_running_programs(&self, client: &Client) -> Result<BTreeMap<ShardId, usize>> {
        let homes = find_transfers(self.cut, client).await?;
        let counts = homes.iter().map(|(&home, transfers)| (home, transfers.len())).collect();
        stream::iter(homes)
            .map(Ok)
            .try_for_each_concurrent(EXPORT_CONCURRENCY, |home| {
                rebuild_states(self.cut, client, home, |page| self.send_page(page))
            })
            .await?;
        Ok(counts)
    }

    /// `saved_count` is the number of the shard's programs that `send_running_programs` has sent.
    async fn send_shard_jobs(
        &self,
        shard: ShardId,
        history_end: Option<HistoryPosition>,
        saved_count: usize,
    ) -> Result<()> {
        let (mut next_cursor, mut running_count) = (Some(JobCursor { history_end, ..JobCursor::default() }), 0);
        while let Some(cursor) = next_cursor {
            let Response::Operations(OperationResponse::JobPage(mut page)) =
                self.cut.send_request(shard, CutRequest::ReadJobs(cursor)).await?
            else {
                return Err(ClientError::unexpected_response("a page of jobs"));
            };
            let is_running = |entry: &mut JobEntry| matches!(entry, JobEntry::Program(_, ProgramState::Running));
            running_count += page.entries.extract_if(.., is_running).count();
            next_cursor = page.next.take();
            self.send_page(page).await?;
        }
        if running_count != saved_count {
            return Err(ClientError::Backup(anyhow::anyhow!(
                "shard {shard} has {running_count} running programs in the cut, but the states of {saved_count} were found"
            )));
        }
        self.cut.send_request(shard, CutRequest::ReleaseJobs).await.map(drop)
    }

    async fn send_page(&self, mut page: JobPage) -> Result<()> {
        if *self.incarnation.get_or_init(|| page.incarnation) != page.incarnation {
            let message = "a `meshvm cluster recover` overlaps the backup; repeat the backup once it has succeeded";
            return Err(ClientError::InvalidArgument(message.to_owned()));
        }
        // Held until the page is sent, so that no program precedes its definition.
        let mut filter = self.filter.lock().await;
        page.entries.retain_mut(|entry| filter.retain_entry(entry));
        // A closed channel means that the stream was dropped, which aborts this task.
        let _ = self.output.send(BackupBlock::Jobs(page.incarnation, page.entries)).await;
        Ok(())
    }
}

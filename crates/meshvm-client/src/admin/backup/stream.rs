//! Reads the jobs and the records of one cut.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    Author, CutId, CutRequest, CutScope, HistoryPosition, Incarnation, JobCursor, JobEntry, JobNumber, JobPage,
    JobPhase, LaunchedProgram, OperationResponse, ProgramState, RequestError, Response, RetryOrigin, ShardId,
    WriteEffect,
};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, mpsc};
use tokio::time::{Instant, sleep};

use super::format::{FORMAT_VERSION, JobTally};
use super::running_programs::{HomeTransfers, find_transfers, rebuild_states};
use crate::records::EXPORT_CONCURRENCY;
use crate::records::cut::Cut;
use crate::{Client, ClientError, Result, TaskStream};

const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

pub enum BackupBlock {
    Jobs(Incarnation, Vec<JobEntry>),
    /// JSON lines, as in an export.
    Records(Vec<u8>),
}

/// The jobs of a cut on one shard, for a backup whose parts are read by several nodes. The parts are read in this order, and
/// `catalog` is the tally of the first.
#[derive(Serialize, Deserialize)]
pub enum JobPart {
    Catalog { version_1_jobs: Vec<JobNumber> },
    RunningPrograms { home: ShardId, transfers: HomeTransfers, catalog: Arc<JobTally> },
    Home { shard: ShardId, running_count: usize, catalog: Arc<JobTally> },
}

impl JobPart {
    pub fn get_shard(&self) -> ShardId {
        match *self {
            Self::Catalog { .. } => ShardId::METADATA,
            Self::RunningPrograms { home: shard, .. } | Self::Home { shard, .. } => shard,
        }
    }
}

impl Client {
    /// Precedes the opening of a backup's cut. Only their homes have the definitions of these jobs.
    pub async fn list_version_1_jobs(&self) -> Result<Vec<JobNumber>> {
        Ok(self.list_job_records().await?.iter().filter(|job| job.program.is_none()).map(|job| job.number).collect())
    }

    /// Returns, by home, the transfers of `JobPart::RunningPrograms`.
    pub async fn find_running_programs(&self, cut: CutId) -> Result<BTreeMap<ShardId, HomeTransfers>> {
        find_transfers(&Cut::attach(self, cut), self).await
    }

    /// Streams `BackupBlock::Jobs` from a cut that the caller keeps open.
    pub fn read_job_part(&self, cut: CutId, part: JobPart) -> TaskStream<BackupBlock> {
        let ((output, mut blocks), client) = (TaskStream::with_capacity(Some(1)), self.clone());
        blocks.spawn(async move {
            let cut = &Cut::attach(&client, cut);
            match part {
                JobPart::Catalog { version_1_jobs } => {
                    JobReader::new(cut, &output, None).send_catalog(&client, &version_1_jobs).await
                }
                JobPart::RunningPrograms { home, transfers, catalog } => {
                    let reader = JobReader::new(cut, &output, Some(&catalog));
                    rebuild_states(cut, &client, (home, transfers), |page| reader.send_page(page)).await.map(drop)
                }
                JobPart::Home { shard, running_count, catalog } => {
                    JobReader::new(cut, &output, Some(&catalog))
                        .send_shard_jobs(&client, shard, None, running_count)
                        .await
                }
            }
        });
        blocks
    }

    /// Follows the last `JobPart`.
    pub async fn release_cut_jobs(&self, cut: CutId) -> Result<()> {
        Cut::attach(self, cut)
            .collect_statuses(self.map().all_shards().collect(), CutRequest::ReleaseJobs)
            .await
            .map(drop)
    }

    /// Streams the catalog, then the programs, then the records, all as of one instant, while jobs and imports go on.
    pub fn read_backup(&self) -> TaskStream<BackupBlock> {
        let (output, mut blocks) = self.create_page_stream();
        let client = self.clone();
        blocks.spawn(async move {
            let version_1_jobs = client.list_version_1_jobs().await?;
            let cut = Cut::open(&client, CutScope::RecordsAndJobs).await?;
            let reader = JobReader::new(&cut, &output, None);
            cut.renew_during(async {
                // Now, because the history of a shard grows while it waits for its turn.
                let statuses = cut.collect_statuses(client.map().data_shards().collect(), CutRequest::Start).await?;
                reader.send_catalog(&client, &version_1_jobs).await?;
                cut.close_shard(ShardId::METADATA).await;
                let running_counts = reader.send_running_programs(&client).await?;
                stream::iter(statuses)
                    .map(Ok)
                    .try_for_each_concurrent(EXPORT_CONCURRENCY, async |(shard, status)| {
                        let running_count = running_counts.get(&shard).copied().unwrap_or(0);
                        reader.send_shard_jobs(&client, shard, Some(status.history_end), running_count).await?;
                        cut.send_request(shard, CutRequest::ReleaseJobs).await.map(drop)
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
            JobEntry::Program(LaunchedProgram { job, .. }, _)
            | JobEntry::ProgramIds(job, _)
            | JobEntry::CombinedValue(job, _)
            | JobEntry::StartDeadline(job, ..)
            | JobEntry::IdBlock(job, ..)
            | JobEntry::Child(job, ..) => {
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

impl<'a> JobReader<'a> {
    /// Without `catalog`, the reader begins with `send_catalog`.
    fn new(cut: &'a Cut, output: &'a mpsc::Sender<BackupBlock>, catalog: Option<&JobTally>) -> Self {
        let deleted_jobs = catalog.iter().flat_map(|catalog| &catalog.deleted_jobs).copied().collect();
        let incarnation = catalog.map_or_else(OnceLock::new, |catalog| catalog.incarnation.into());
        Self { cut, output, incarnation, filter: Mutex::new(EntryFilter { deleted_jobs, ..EntryFilter::default() }) }
    }

    /// Only its homes have the definition of a job of format version 1. The cut keeps them from purging it.
    async fn send_catalog(&self, client: &Client, version_1_jobs: &[JobNumber]) -> Result<()> {
        self.send_shard_jobs(client, ShardId::METADATA, None, 0).await?;
        let incarnation = *self.incarnation.get().expect("the catalog has a page");
        for &job in version_1_jobs {
            if let Some(definition) = client.find_definition(job).await? {
                let _ =
                    self.output.send(BackupBlock::Jobs(incarnation, vec![JobEntry::Definition(job, definition)])).await;
            }
        }
        Ok(())
    }

    /// Returns their number by home, without children. Precedes the release of any shard, because all may have their links.
    async fn send_running_programs(&self, client: &Client) -> Result<BTreeMap<ShardId, usize>> {
        let send_home = |(home, transfers)| async move {
            Ok((home, rebuild_states(self.cut, client, (home, transfers), |page| self.send_page(page)).await?))
        };
        let homes = stream::iter(find_transfers(self.cut, client).await?);
        homes.map(send_home).buffer_unordered(EXPORT_CONCURRENCY).try_collect().await
    }

    /// `saved_count` is the number of the shard's programs that `send_running_programs` has sent.
    async fn send_shard_jobs(
        &self,
        client: &Client,
        shard: ShardId,
        history_end: Option<HistoryPosition>,
        saved_count: usize,
    ) -> Result<()> {
        let (mut next_cursor, mut running_count) = (Some(JobCursor { history_end, ..JobCursor::default() }), 0);
        while let Some(cursor) = next_cursor {
            let Response::Operations(OperationResponse::JobPage(mut page)) =
                self.request_page(client, shard, cursor).await?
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
        Ok(())
    }

    /// Requests the page in `Client::get_backup_format_version`, which an activation may raise meanwhile.
    async fn request_page(&self, client: &Client, shard: ShardId, cursor: JobCursor) -> Result<Response> {
        if client.get_backup_format_version() < FORMAT_VERSION {
            let refusal = match self.cut.send_request(shard, CutRequest::ReadJobs(cursor.clone())).await {
                Err(error @ ClientError::Refused(RequestError::Invalid(_))) => error,
                response => return response,
            };
            // The shard may learn of the activation before the nodes that report the map.
            let deadline = Instant::now() + client.options().request_timeout;
            while !client.is_version_active(FORMAT_VERSION).await? {
                if Instant::now() >= deadline {
                    return Err(refusal);
                }
                sleep(ACTIVATION_POLL_INTERVAL).await;
            }
        }
        self.cut.send_request(shard, CutRequest::ReadVersion5Jobs(cursor)).await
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

//! Creating, listing and deleting feeds.
//!
//! The metadata shard's `FeedTable` is the whole state of that work. Any number of clients may advance it at once, and
//! the node that leads the metadata shard completes what an interrupted client has left.

use std::time::Duration;

use meshvm_protocol::{
    CutScope, Feed, FeedDefinition, FeedId, FeedProgress, FeedRequest, FeedResponse, FeedTable, FeedTableRequest,
    FeedUsage, RequestError,
};
use serde::Serialize;
use tokio::time::{Instant, sleep};

use super::extract_feed_response;
use crate::records::cut::Cut;
use crate::{Client, ClientError, ClientOptions, NodeStatusReader, Result};

/// The delay between two checks of a snapshot's copy is an eighth of the time so far, within these bounds.
const POLL_INTERVAL_MIN: Duration = Duration::from_millis(20);
const POLL_INTERVAL_MAX: Duration = Duration::from_secs(1);
/// How often a node checks whether it must complete the start or the deletion of a feed.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A restore or a recovery starts all feeds at once, and their cuts must leave room for those of exports and backups.
const OPEN_CUT_COUNT_MAX: usize = 4;

#[derive(Debug, PartialEq, Serialize)]
pub struct FeedListing {
    pub name: String,
    /// The prefix of the partitions.
    pub partitions: String,
    pub retention_seconds: u64,
    pub snapshot: bool,
    /// Otherwise the feed is starting, and reads wait.
    pub is_ready: bool,
    pub retained_bytes: u64,
    pub lag_seconds: f64,
}

impl FeedListing {
    fn new(Feed { definition, is_ready, .. }: Feed, usages: &[FeedUsage]) -> Self {
        let usage = usages.iter().find(|usage| usage.name == definition.name);
        Self {
            name: definition.name,
            partitions: definition.partition_prefix,
            retention_seconds: definition.retention.as_secs(),
            snapshot: definition.has_snapshot,
            is_ready,
            retained_bytes: usage.map_or(0, |usage| usage.retained_bytes),
            lag_seconds: usage.map_or(0.0, |usage| usage.lag_ms as f64 / 1e3),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct FeedList {
    pub feeds: Vec<FeedListing>,
}

#[derive(Debug, Serialize)]
pub struct FeedDeletion {
    pub deleted: String,
}

pub(super) async fn sleep_between_polls(start_time: Instant) {
    sleep((start_time.elapsed() / 8).clamp(POLL_INTERVAL_MIN, POLL_INTERVAL_MAX)).await;
}

fn is_settled(table: &FeedTable) -> bool {
    table.installed_version == table.version && table.feeds.iter().all(|feed| feed.is_ready)
}

fn count_open_cuts(table: &FeedTable) -> usize {
    table.feeds.iter().filter(|feed| feed.cut.is_some() && !feed.is_ready).count()
}

impl Client {
    /// Returns once the feed has all later changes. Succeeds also if it exists with this definition.
    pub async fn create_feed(&self, definition: FeedDefinition) -> Result<FeedListing> {
        let (client, name) = (self.pin_founding(), &definition.name);
        let mut table = client.request_feed_table(FeedRequest::GetTable).await?;
        // Otherwise the feed could begin with a part of an atomic program that has already returned its result.
        client.broadcast_feed_request(FeedRequest::AwaitDecisions).await?;
        loop {
            let request = FeedTableRequest::Create { version: table.version, definition: definition.clone() };
            table = client.change_feed_table(request).await?;
            if table.find_feed(name).is_some() {
                break;
            }
        }
        let is_done = |table: &FeedTable| table.find_feed(name).is_none_or(|feed| feed.is_ready);
        let table = client.advance_feeds(table, is_done).await?;
        let feed = table.find_feed(name).ok_or_else(|| RequestError::FeedNotFound(name.clone()))?;
        Ok(FeedListing::new(feed.clone(), &client.read_feed_usages().await?))
    }

    pub async fn list_feeds(&self) -> Result<FeedList> {
        let mut feeds = self.request_feed_table(FeedRequest::GetTable).await?.feeds;
        feeds.sort_by(|first, second| first.definition.name.cmp(&second.definition.name));
        let usages = if feeds.is_empty() { Vec::new() } else { self.read_feed_usages().await? };
        Ok(FeedList { feeds: feeds.into_iter().map(|feed| FeedListing::new(feed, &usages)).collect() })
    }

    /// The shards free the feed's space afterwards.
    pub async fn delete_feed(&self, name: String) -> Result<FeedDeletion> {
        let client = self.pin_founding();
        let mut table = client.request_feed_table(FeedRequest::GetTable).await?;
        let exists = table.find_feed(&name).is_some();
        // A feed that is starting may get another id meanwhile.
        while let Some(feed) = table.find_feed(&name) {
            table = client.change_feed_table(FeedTableRequest::Delete(feed.id)).await?;
        }
        // Also completes an interrupted deletion.
        if table.installed_version < table.version {
            client.install_feed_table(&table).await?;
        }
        if exists { Ok(FeedDeletion { deleted: name }) } else { Err(RequestError::FeedNotFound(name).into()) }
    }

    /// Makes all shards record the changes of all feeds from now on, without waiting for snapshots.
    pub(crate) async fn install_feeds(&self) -> Result<()> {
        let table = self.request_feed_table(FeedRequest::GetTable).await?;
        if is_settled(&table) { Ok(()) } else { self.install_feed_table(&table).await.map(drop) }
    }

    /// Completes the start or the deletion of all feeds, as after a restore or a recovery. Returns their number.
    pub async fn settle_feeds(&self) -> Result<usize> {
        let table = self.request_feed_table(FeedRequest::GetTable).await?;
        Ok(self.advance_feeds(table, is_settled).await?.feeds.len())
    }

    async fn change_feed_table(&self, request: FeedTableRequest) -> Result<FeedTable> {
        self.request_feed_table(FeedRequest::ChangeTable(request)).await
    }

    async fn read_feed_usages(&self) -> Result<Vec<FeedUsage>> {
        let mut usages = Vec::new();
        for response in self.broadcast_feed_request(FeedRequest::GetUsages).await? {
            let FeedResponse::Usages(shard_usages) = extract_feed_response(response)? else {
                return Err(ClientError::unexpected_response("the usages of feeds"));
            };
            usages.extend(shard_usages);
        }
        Ok(FeedUsage::merge_usages(usages))
    }

    /// Returns the current table, and each shard's progress of each feed of `table`.
    async fn install_feed_table(&self, table: &FeedTable) -> Result<(FeedTable, Vec<(FeedId, FeedProgress)>)> {
        let mut progress = Vec::new();
        for response in self.broadcast_feed_request(FeedRequest::InstallTable(table.clone())).await? {
            let FeedResponse::Progress(shard_progress) = extract_feed_response(response)? else {
                return Err(ClientError::unexpected_response("the progress of feeds"));
            };
            progress.extend(table.feeds.iter().map(|feed| {
                shard_progress.iter().find(|(id, _)| *id == feed.id).cloned().unwrap_or((feed.id, FeedProgress::Failed))
            }));
        }
        let is_ready = |id: &FeedId| progress.iter().all(|(feed, state)| feed != id || *state == FeedProgress::Ready);
        let ready_feeds = table.feeds.iter().map(|feed| feed.id).filter(is_ready).collect();
        let request = FeedTableRequest::Confirm { generation: table.generation, version: table.version, ready_feeds };
        Ok((self.change_feed_table(request).await?, progress))
    }

    async fn advance_feeds(&self, mut table: FeedTable, is_done: impl Fn(&FeedTable) -> bool) -> Result<FeedTable> {
        let start_time = Instant::now();
        while !is_done(&table) {
            let (installed_version, progress);
            (installed_version, (table, progress)) = (table.version, self.install_feed_table(&table).await?);
            if is_done(&table) || table.version != installed_version {
                continue;
            }
            for feed in table.feeds.clone().into_iter().filter(|feed| !feed.is_ready) {
                if progress.contains(&(feed.id, FeedProgress::Failed)) {
                    table = self.change_feed_table(FeedTableRequest::Restart(feed.id)).await?;
                } else if let Some((_, FeedProgress::DiskFull(disk))) =
                    progress.iter().find(|(id, state)| *id == feed.id && matches!(state, FeedProgress::DiskFull(_)))
                {
                    tracing::warn!(
                        "the snapshot of feed {:?} continues once there is disk space",
                        feed.definition.name
                    );
                    return Err(RequestError::DiskFull(*disk).into());
                } else if feed.cut.is_none()
                    && progress.contains(&(feed.id, FeedProgress::Pending))
                    && count_open_cuts(&table) < OPEN_CUT_COUNT_MAX
                {
                    table = self.assign_cut(feed.id).await?;
                }
            }
            if table.version == installed_version {
                sleep_between_polls(start_time).await;
            }
        }
        Ok(table)
    }

    /// All shards must have `feed`. Each keeps the cut open while it copies the snapshot.
    async fn assign_cut(&self, feed: FeedId) -> Result<FeedTable> {
        let cut = Cut::open(self, CutScope::Records).await?;
        let table = self.change_feed_table(FeedTableRequest::SetCut(feed, cut.get_id())).await?;
        if table.feeds.iter().any(|feed| feed.cut == Some(cut.get_id())) {
            cut.detach();
        }
        Ok(table)
    }
}

/// Runs for ever beside the node at `node_address`, and settles the feeds while that node leads the metadata shard.
pub async fn supervise_feeds(node_address: String, options: ClientOptions) {
    let status_reader = NodeStatusReader::new(&node_address, &options);
    let settle_if_leading = async || {
        if status_reader.is_metadata_leader().await? {
            Client::connect(std::slice::from_ref(&node_address), options.clone()).await?.settle_feeds().await?;
        }
        Ok::<_, ClientError>(())
    };
    loop {
        sleep(CHECK_INTERVAL).await;
        if let Err(error) = settle_if_leading().await {
            tracing::debug!("cannot settle the feeds: {error}");
        }
    }
}

//! Reads a feed from all shards of a part at once, and follows their pages with cursors.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    FEED_JOB_COUNT_MAX, Feed, FeedId, FeedOpening, FeedPage, FeedPart, FeedPosition, FeedRequest, FeedResponse,
    JobNumber, Layout, RequestError, ShardId, ShardRequest,
};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, sleep, timeout};

use super::cursor::FeedCursor;
use super::extract_feed_response;
use super::format::{JobIds, format_changes};
use super::management::sleep_between_polls;
use crate::page_gate::PageSlot;
use crate::task_stream::run_blocking;
use crate::{Client, ClientError, Result, TaskStream};

const OPEN_CONCURRENCY: usize = 256;
/// A follower waits this long after it has reached the end of a shard, so that a busy shard's pages are not tiny.
const FOLLOW_DELAY: Duration = Duration::from_millis(20);
/// A cursor up to this size follows each page. A larger one waits for `CHANGE_BYTES_PER_CURSOR_BYTE`, or `CURSOR_DELAY`.
const SMALL_CURSOR_BYTES: usize = 1024;
const CHANGE_BYTES_PER_CURSOR_BYTE: usize = 16;
const CURSOR_DELAY: Duration = Duration::from_millis(50);
/// How often a cursor is written that has passed only writes which the read omits. It would expire otherwise.
const IDLE_CURSOR_INTERVAL: Duration = Duration::from_secs(1);
const CACHED_JOB_COUNT_MAX: usize = 100_000;

#[derive(Clone, Debug, Default)]
pub struct FeedReadOptions {
    pub after: Option<String>,
    /// The stream does not end.
    pub follow: bool,
    pub part: Option<FeedPart>,
}

/// What the stream has output.
struct Progress {
    cursor: FeedCursor,
    /// The size of the last line with a cursor.
    cursor_bytes: usize,
    /// The size of the changes after that line.
    uncovered_bytes: usize,
    is_cursor_written: bool,
}

impl Progress {
    fn append_cursor(&mut self, lines: &mut Vec<u8>) {
        let line = format!("{{\"cursor\":\"{}\"}}\n", self.cursor.encode());
        lines.extend_from_slice(line.as_bytes());
        (self.cursor_bytes, self.uncovered_bytes, self.is_cursor_written) = (line.len(), 0, true);
    }
}

struct FeedReader {
    client: Client,
    feed: FeedId,
    part: FeedPart,
    follow: bool,
    output: mpsc::Sender<Vec<u8>>,
    progress: Mutex<Progress>,
    uncovered_changes: Notify,
    job_ids: Mutex<JobIds>,
}

impl Client {
    /// Streams blocks of JSON lines. A line with a cursor covers all changes before it, and the stream ends with one.
    pub async fn read_feed(&self, name: &str, options: FeedReadOptions) -> Result<TaskStream<Vec<u8>>> {
        let FeedReadOptions { after, follow, part } = options;
        let (after, part) = (after.as_deref().map(FeedCursor::parse).transpose()?, part.unwrap_or(FeedPart::WHOLE));
        let feed = self.wait_for_feed(name, after.as_ref(), part).await?;
        let client = self.prepare_fan_out(part.iter_shards(self.map().get_layout()).count() as u64);
        let first_shard = after.as_ref().and_then(|cursor| cursor.positions.keys().next());
        let layout = match first_shard {
            Some(&shard) => self.map().iter_layouts().find(|layout| layout.has_shard(shard)),
            None => self.map().iter_layouts().nth(feed.first_layout_index as usize),
        };
        let layout =
            layout.ok_or_else(|| ClientError::InvalidArgument("the cursor names an unknown shard".to_owned()))?;
        let find_position = |shard| match after.as_ref().map(|cursor| cursor.positions.get(&shard)) {
            Some(None) => Err(ClientError::InvalidArgument(format!("the cursor has no position of shard {shard}"))),
            position => Ok((shard, position.flatten().copied())),
        };
        let positions = part.iter_shards(layout).map(find_position).collect::<Result<_>>()?;
        let (mut layout, mut openings) = (layout, client.open_layout(feed.id, positions, follow).await?);
        // Without a cursor, the read begins with the first layout that retains a change.
        while after.is_none()
            && openings.values().all(|opening| opening.is_retired && !opening.has_more)
            && let Some(next_layout) = client.find_next_layout(layout)
        {
            let positions = part.iter_shards(next_layout).map(|shard| (shard, None)).collect();
            (layout, openings) = (next_layout, client.open_layout(feed.id, positions, follow).await?);
        }
        let positions = openings.iter().map(|(&shard, opening)| (shard, opening.position)).collect();
        let cursor = FeedCursor::new(&feed, part, positions);
        let progress =
            Progress { cursor_bytes: cursor.encode().len(), cursor, uncovered_bytes: 0, is_cursor_written: false };
        let (output, mut blocks) = self.create_page_stream();
        let reader = FeedReader {
            client,
            feed: feed.id,
            part,
            follow,
            output,
            progress: Mutex::new(progress),
            uncovered_changes: Notify::new(),
            job_ids: Mutex::default(),
        };
        blocks.spawn(async move { reader.send_changes(layout, openings).await });
        Ok(blocks)
    }

    async fn wait_for_feed(&self, name: &str, after: Option<&FeedCursor>, part: FeedPart) -> Result<Feed> {
        let start_time = Instant::now();
        loop {
            let table = self.request_feed_table(FeedRequest::GetTable).await?;
            let feed = table.find_feed(name).ok_or_else(|| RequestError::FeedNotFound(name.to_owned()))?;
            after.iter().try_for_each(|cursor| cursor.check_scope(feed, part))?;
            if feed.is_ready {
                return Ok(feed.clone());
            }
            if start_time.elapsed() >= self.options().request_timeout {
                let message = format!("feed {name:?} is still starting; `meshvm feed list` shows when it is ready");
                return Err(RequestError::FeedConflict(message).into());
            }
            sleep_between_polls(start_time).await;
        }
    }

    fn find_next_layout(&self, layout: Layout) -> Option<Layout> {
        self.map().iter_layouts().find(|later| later.first_shard > layout.first_shard)
    }

    async fn open_layout(
        &self,
        feed: FeedId,
        positions: Vec<(ShardId, Option<FeedPosition>)>,
        follow: bool,
    ) -> Result<BTreeMap<ShardId, FeedOpening>> {
        let mut openings = self.open_shards(feed, positions).await?;
        let locked_shards = openings.iter().filter(|(_, opening)| opening.has_locks && !follow);
        let locked_shards = Vec::from_iter(locked_shards.map(|(&shard, opening)| (shard, Some(opening.position))));
        // An atomic program has its result before its participants have its writes.
        if !locked_shards.is_empty() {
            self.broadcast_feed_request(FeedRequest::AwaitDecisions).await?;
            openings.extend(self.open_shards(feed, locked_shards).await?);
        }
        Ok(openings)
    }

    async fn open_shards(
        &self,
        feed: FeedId,
        positions: Vec<(ShardId, Option<FeedPosition>)>,
    ) -> Result<BTreeMap<ShardId, FeedOpening>> {
        let openings = stream::iter(positions).map(|(shard, position)| async move {
            match self.send_feed_request(shard, FeedRequest::Open { feed, position }).await? {
                FeedResponse::Opened(opening) => Ok((shard, opening)),
                _ => Err(ClientError::unexpected_response("the position of a feed")),
            }
        });
        openings.buffer_unordered(OPEN_CONCURRENCY).try_collect().await
    }
}

impl FeedReader {
    /// A partition's changes at a retired shard precede those at its successor, so the layouts are read in turn.
    async fn send_layouts(&self, mut layout: Layout, mut openings: BTreeMap<ShardId, FeedOpening>) -> Result<()> {
        loop {
            let next_layout = self.client.find_next_layout(layout);
            let iter_shards = || stream::iter(openings.clone()).map(Ok);
            // The snapshots of all shards precede any change.
            iter_shards().try_for_each_concurrent(None, |(shard, _)| self.send_snapshot(shard)).await?;
            // Tells a follower that the read has begun, or that the snapshot is complete.
            if self.follow {
                self.send_cursor().await;
            }
            if next_layout.is_none() {
                iter_shards()
                    .try_for_each_concurrent(None, |(shard, opening)| self.send_history(shard, opening))
                    .await?;
                if !self.follow {
                    return Ok(());
                }
            }
            iter_shards().try_for_each_concurrent(None, |(shard, _)| self.send_final_pages(shard)).await?;
            layout = self.client.find_next_layout(layout).expect("the shards are retired");
            let start = FeedPosition::History(Default::default());
            let positions = self.part.iter_shards(layout).map(|shard| (shard, Some(start))).collect();
            openings = self.client.open_layout(self.feed, positions, self.follow).await?;
            let progress = &mut *self.progress.lock().unwrap();
            (progress.cursor.positions, progress.is_cursor_written) =
                (openings.keys().map(|&shard| (shard, start)).collect(), false);
        }
    }

    /// `shard` is retired.
    async fn send_final_pages(&self, shard: ShardId) -> Result<()> {
        while self.send_page(shard).await? {}
        Ok(())
    }

    async fn send_changes(&self, layout: Layout, openings: BTreeMap<ShardId, FeedOpening>) -> Result<()> {
        let outcome = tokio::select! {
            biased;
            outcome = self.send_layouts(layout, openings) => outcome,
            () = self.send_delayed_cursors() => unreachable!("the cursors do not end"),
        };
        if outcome.is_ok() || self.progress.lock().unwrap().uncovered_bytes > 0 {
            self.send_cursor().await;
        }
        outcome
    }

    fn get_position(&self, shard: ShardId) -> FeedPosition {
        self.progress.lock().unwrap().cursor.positions[&shard]
    }

    async fn send_snapshot(&self, shard: ShardId) -> Result<()> {
        while let FeedPosition::Snapshot(_) = self.get_position(shard) {
            self.send_page(shard).await?;
        }
        Ok(())
    }

    async fn send_history(&self, shard: ShardId, opening: FeedOpening) -> Result<()> {
        let mut has_more = opening.has_more;
        while let FeedPosition::History(after) = self.get_position(shard) {
            let is_complete = match self.follow {
                true => self.client.map().is_retired(shard),
                false => !has_more || after.position >= opening.end,
            };
            if is_complete {
                return Ok(());
            }
            if has_more {
                has_more = self.send_page(shard).await?;
                if self.follow && !has_more {
                    sleep(FOLLOW_DELAY).await;
                }
            } else {
                let response =
                    self.client.send_feed_request(shard, FeedRequest::Poll { feed: self.feed, after }).await?;
                has_more = response == FeedResponse::IsReadable(true);
            }
        }
        Err(ClientError::unexpected_response("a position in the history"))
    }

    async fn reserve_slot(&self) -> Result<PageSlot<'_, Vec<u8>>> {
        // The stream is dropped, so nobody gets this error.
        self.client.reserve_page(&self.output).await.ok_or(ClientError::RuntimeShutdown)
    }

    /// Returns whether more follow.
    async fn send_page(&self, shard: ShardId) -> Result<bool> {
        let (mut slot, feed) = (self.reserve_slot().await?, self.feed);
        let request =
            ShardRequest::Feeds(FeedRequest::Read { feed, part: self.part, position: self.get_position(shard) });
        let response = slot.read_page(|| self.client.send_request(shard, request.clone())).await?;
        let FeedResponse::Page(FeedPage { changes, jobs, next_position, has_more }) = extract_feed_response(response)?
        else {
            return Err(ClientError::unexpected_response("a page of a feed"));
        };
        let mut lines = Vec::new();
        if !changes.is_empty() {
            let job_ids = self.find_job_ids(jobs).await?;
            lines = run_blocking(move || format_changes(&changes, feed, shard, &job_ids)).await?;
        }
        // The cursor and the output advance together.
        let mut progress = self.progress.lock().unwrap();
        if progress.cursor.positions.insert(shard, next_position) != Some(next_position) {
            progress.is_cursor_written = false;
        }
        if !lines.is_empty() {
            progress.uncovered_bytes += lines.len();
            let Progress { cursor_bytes, uncovered_bytes, .. } = *progress;
            if cursor_bytes <= SMALL_CURSOR_BYTES || uncovered_bytes >= CHANGE_BYTES_PER_CURSOR_BYTE * cursor_bytes {
                progress.append_cursor(&mut lines);
            } else {
                self.uncovered_changes.notify_one();
            }
            slot.send(lines);
        }
        Ok(has_more)
    }

    async fn find_job_ids(&self, jobs: Vec<JobNumber>) -> Result<JobIds> {
        let (mut job_ids, mut missing_jobs) = (JobIds::new(), Vec::new());
        for job in jobs {
            match self.job_ids.lock().unwrap().get(&job) {
                Some(id) => drop(job_ids.insert(job, id.clone())),
                None => missing_jobs.push(job),
            }
        }
        for jobs in missing_jobs.chunks(FEED_JOB_COUNT_MAX) {
            let response =
                self.client.send_feed_request(ShardId::METADATA, FeedRequest::GetJobIds(jobs.to_vec())).await?;
            let FeedResponse::JobIds(ids) = response else { return Err(ClientError::unexpected_response("job ids")) };
            let mut cache = self.job_ids.lock().unwrap();
            if cache.len() >= CACHED_JOB_COUNT_MAX {
                cache.clear();
            }
            for (&job, id) in jobs.iter().zip(ids) {
                let id = cache.entry(job).or_insert_with(|| serde_json::json!(id).to_string().into());
                job_ids.insert(job, id.clone());
            }
        }
        Ok(job_ids)
    }

    /// Does nothing if the output ends with the current cursor.
    async fn send_cursor(&self) {
        if !self.progress.lock().unwrap().is_cursor_written
            && let Ok(slot) = self.reserve_slot().await
        {
            let (mut progress, mut line) = (self.progress.lock().unwrap(), Vec::new());
            if !progress.is_cursor_written {
                progress.append_cursor(&mut line);
                slot.send(line);
            }
        }
    }

    async fn send_delayed_cursors(&self) {
        loop {
            if timeout(IDLE_CURSOR_INTERVAL, self.uncovered_changes.notified()).await.is_ok() {
                sleep(CURSOR_DELAY).await;
            }
            self.send_cursor().await;
        }
    }
}

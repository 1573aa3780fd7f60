//! Exports from a consistent cut (see `meshvm_protocol::CutRequest`).

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{TryStreamExt, stream};
use meshvm_protocol::{CutId, CutOpener, CutRequest, Response, ShardId, ShardRequest};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::records::{EXPORT_CONCURRENCY, format_records};
use crate::{Client, ClientError, Result, TaskStream};

/// The number of renewals within one `ClientOptions::cut_timeout`.
const RENEWAL_COUNT: u32 = 6;
const SETTLING_DELAY_STEP: Duration = Duration::from_millis(2);
const SETTLING_DELAY_MAX: Duration = Duration::from_millis(100);

/// A cut and the shards on which it may be open. Dropping it closes them; if the process ends first, they time out.
struct Cut {
    client: Client,
    id: CutId,
    open_shards: Mutex<BTreeSet<ShardId>>,
}

impl Client {
    /// Streams the partitions that start with `partition_prefix` as of one instant, as blocks of JSON lines, while jobs
    /// and imports go on. The records of a partition are in key order, but blocks of different shards interleave.
    pub fn export_records(&self, partition_prefix: &str) -> TaskStream<Vec<u8>> {
        let partition_prefix = partition_prefix.to_owned();
        let (sender, mut blocks) = TaskStream::new();
        let open_shards = Mutex::new(self.map().data_shards().collect());
        let mut cut = Cut { client: self.clone(), id: CutId(rand::random()), open_shards };
        blocks.spawn(async move {
            cut.open().await?;
            let shards = || cut.client.map().data_shards();
            let read_shard = |shard| cut.send_shard_records(shard, &partition_prefix, &sender);
            let reads = stream::iter(shards().map(Ok)).try_for_each_concurrent(EXPORT_CONCURRENCY, read_shard);
            tokio::select! {
                outcome = reads => outcome,
                _ = join_all(shards().map(|shard| cut.renew_periodically(shard))) => unreachable!("renewals do not end"),
            }
        });
        blocks
    }
}

impl Cut {
    async fn open(&mut self) -> Result<()> {
        let (client, mut delay) = (&self.client, Duration::ZERO);
        let mut opener = CutOpener::new(self.id, client.options().cut_timeout);
        let deadline = Instant::now() + client.options().request_timeout;
        loop {
            self.id = opener.id;
            let (was_start, request) = (opener.request == CutRequest::Start, opener.request.clone());
            let shards = client.map().data_shards().collect();
            let responses = client.broadcast_request(shards, ShardRequest::Cut(self.id, request)).await?;
            let extract_status = |(_, response)| match response {
                Response::CutStatus(status) => Ok(status),
                _ => Err(ClientError::unexpected_response("the status of a cut")),
            };
            if opener.finish_round(&responses.into_iter().map(extract_status).collect::<Result<Vec<_>>>()?) {
                return Ok(());
            }
            if Instant::now() >= deadline {
                return Err(ClientError::CutTimeout(client.options().request_timeout));
            }
            if was_start {
                sleep(delay).await;
                delay = SETTLING_DELAY_MAX.min(2 * delay + SETTLING_DELAY_STEP);
            }
        }
    }

    async fn send_request(&self, shard: ShardId, request: CutRequest) -> Result<Response> {
        self.client.send_request(shard, ShardRequest::Cut(self.id, request)).await
    }

    /// Keeps the cut open on a shard that waits for its turn or for the consumer. A failure shows in the next read.
    async fn renew_periodically(&self, shard: ShardId) {
        loop {
            sleep(self.client.options().cut_timeout / RENEWAL_COUNT).await;
            if self.open_shards.lock().unwrap().contains(&shard) {
                let _ = self.send_request(shard, CutRequest::Renew).await;
            }
        }
    }

    async fn send_shard_records(
        &self,
        shard: ShardId,
        partition_prefix: &str,
        output: &mpsc::Sender<Vec<u8>>,
    ) -> Result<()> {
        let mut start_after = None;
        loop {
            let request = CutRequest::Read { partition_prefix: partition_prefix.to_owned(), start_after, limit: None };
            let response = self.send_request(shard, request).await?;
            let Response::CutPage { records, next } = response else {
                return Err(ClientError::unexpected_response("a page of a cut"));
            };
            if next.is_none() {
                // The records are complete, so a failure only leaves the cut to its timeout.
                let _ = self.send_request(shard, CutRequest::Close).await;
                self.open_shards.lock().unwrap().remove(&shard);
            }
            if (!records.is_empty() && output.send(format_records(records).await?).await.is_err()) || next.is_none() {
                return Ok(());
            }
            start_after = next;
        }
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        let (client, shards) = (self.client.clone(), Vec::from_iter(self.open_shards.lock().unwrap().iter().copied()));
        let request = ShardRequest::Cut(self.id, CutRequest::Close);
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { client.broadcast_request(shards, request).await });
        }
    }
}

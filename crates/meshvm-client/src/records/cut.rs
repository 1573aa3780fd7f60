//! Exports from a consistent cut (see `meshvm_protocol::CutRequest`).

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use futures_util::future::join_all;
use futures_util::{TryStreamExt, stream};
use meshvm_protocol::{
    CutId, CutOpener, CutRequest, CutScope, CutStatus, OperationRequest, OperationResponse, Response, ShardId,
    ShardRequest, TransferRequest,
};
use rand::Rng;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use crate::environment::Random;
use crate::records::{EXPORT_CONCURRENCY, format_records};
use crate::{Client, ClientError, Result, TaskStream};

/// The number of renewals within one `ClientOptions::cut_timeout`.
const RENEWAL_COUNT: u32 = 6;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(2);
const RETRY_DELAY_MAX: Duration = Duration::from_millis(100);

/// A cut and the shards on which it may be open. Dropping it closes them; if the process ends first, they time out.
pub(crate) struct Cut {
    client: Client,
    id: CutId,
    open_shards: Mutex<BTreeSet<ShardId>>,
    activity: Mutex<Activity>,
}

/// The requests of a cut, except for its renewals.
struct Activity {
    pending_count: usize,
    last_response_time: Instant,
}

impl Client {
    /// Streams the partitions that start with `partition_prefix` as of one instant, as blocks of JSON lines, while jobs
    /// and imports go on. The records of a partition are in key order, but blocks of different shards interleave.
    pub fn export_records(&self, partition_prefix: &str) -> TaskStream<Vec<u8>> {
        let partition_prefix = partition_prefix.to_owned();
        let (sender, mut blocks) = self.create_page_stream();
        let client = self.clone();
        blocks.spawn(async move {
            let cut = Cut::open(&client, CutScope::Records).await?;
            cut.renew_during(cut.send_records(&partition_prefix, &sender, std::convert::identity)).await
        });
        blocks
    }

    /// Returns the first id of a new series.
    pub fn draw_cut_id(&self) -> CutId {
        CutId(Random.random())
    }

    /// Opens a cut that the caller must renew within `ClientOptions::cut_timeout`, and close. Its id is in the series of
    /// `first_id`, which no other call may use.
    pub async fn open_detached_cut(&self, scope: CutScope, first_id: CutId) -> Result<CutId> {
        Ok(Cut::open_in_series(self, scope, first_id).await?.detach())
    }
}

impl Cut {
    /// For a cut that the caller renews and closes by other means.
    pub(crate) fn attach(client: &Client, id: CutId) -> Self {
        let activity = Mutex::new(Activity { pending_count: 0, last_response_time: Instant::now() });
        Self { client: client.clone(), id, open_shards: Mutex::default(), activity }
    }

    pub(crate) fn get_id(&self) -> CutId {
        self.id
    }

    /// Leaves the cut open.
    pub(crate) fn detach(self) -> CutId {
        self.open_shards.lock().unwrap().clear();
        self.id
    }

    pub(crate) async fn open(client: &Client, scope: CutScope) -> Result<Self> {
        Self::open_in_series(client, scope, client.draw_cut_id()).await
    }

    async fn open_in_series(client: &Client, scope: CutScope, first_id: CutId) -> Result<Self> {
        let (mut cut, mut delay) = (Self::attach(client, first_id), Duration::ZERO);
        cut.open_shards = Mutex::new(scope.iter_shards(client.map()).collect());
        let mut opener = CutOpener::new(cut.id, scope, client.options().cut_timeout);
        let deadline = Instant::now() + client.options().request_timeout;
        loop {
            cut.id = opener.id;
            let was_start = opener.request == CutRequest::Start;
            if cut.run_round(&mut opener).await? {
                cut.activity.get_mut().unwrap().last_response_time = Instant::now();
                return Ok(cut);
            }
            if Instant::now() >= deadline {
                return Err(ClientError::CutTimeout(client.options().request_timeout));
            }
            if was_start {
                sleep(delay).await;
                delay = RETRY_DELAY_MAX.min(2 * delay + RETRY_DELAY_STEP);
            }
        }
    }

    /// Returns whether the cut can be read.
    async fn run_round(&self, opener: &mut CutOpener) -> Result<bool> {
        // Simultaneous cuts compete on this shard first. Otherwise each could get the last slot of another shard.
        let first_shard = self.client.map().data_shards().take(1).collect();
        if opener.is_opening() && !self.collect_statuses(first_shard, opener.request.clone()).await?[0].1.is_open {
            opener.restart_attempt();
            return Ok(false);
        }
        let statuses = self.collect_statuses(self.list_open_shards(), opener.request.clone()).await?;
        let is_readable = opener.finish_round(&Vec::from_iter(statuses.iter().map(|&(_, status)| status)));
        if opener.is_opening()
            && let Some(shard) = statuses.iter().filter(|(_, status)| status.is_full).map(|&(shard, _)| shard).max()
        {
            self.send_request(shard, CutRequest::AwaitCapacity).await?;
            opener.restart_attempt();
        }
        Ok(is_readable)
    }

    pub(crate) async fn collect_statuses(
        &self,
        shards: Vec<ShardId>,
        request: CutRequest,
    ) -> Result<Vec<(ShardId, CutStatus)>> {
        let extract_status = |(shard, response)| match response {
            Response::Operations(OperationResponse::CutStatus(status)) => Ok((shard, status)),
            _ => Err(ClientError::unexpected_response("the status of a cut")),
        };
        let responses = self
            .client
            .broadcast_request(shards, ShardRequest::Operations(OperationRequest::Cut(self.id, request)))
            .await?;
        responses.into_iter().map(extract_status).collect()
    }

    fn list_open_shards(&self) -> Vec<ShardId> {
        self.open_shards.lock().unwrap().iter().copied().collect()
    }

    pub(crate) async fn renew_during(&self, reads: impl Future<Output = Result<()>>) -> Result<()> {
        let renewals = self.list_open_shards().into_iter().map(|shard| self.renew_periodically(shard));
        tokio::select! {
            biased;
            outcome = reads => outcome,
            _ = join_all(renewals) => unreachable!("renewals do not end"),
        }
    }

    /// Call once the shard has been read. A failure only leaves the cut to its timeout.
    pub(crate) async fn close_shard(&self, shard: ShardId) {
        let _ = self.send_request(shard, CutRequest::Close).await;
        self.open_shards.lock().unwrap().remove(&shard);
    }

    /// Sends blocks of JSON lines, and closes each data shard after its last one.
    pub(crate) async fn send_records<T>(
        &self,
        partition_prefix: &str,
        output: &mpsc::Sender<T>,
        wrap_block: fn(Vec<u8>) -> T,
    ) -> Result<()> {
        let read_shard = |shard| self.send_shard_records(shard, partition_prefix, output, wrap_block);
        stream::iter(self.client.map().data_shards().map(Ok))
            .try_for_each_concurrent(EXPORT_CONCURRENCY, read_shard)
            .await
    }

    pub(crate) async fn send_request(&self, shard: ShardId, request: CutRequest) -> Result<Response> {
        self.send_tracked_request(shard, OperationRequest::Cut(self.id, request)).await
    }

    pub(crate) async fn send_transfer_request(&self, shard: ShardId, request: TransferRequest) -> Result<Response> {
        self.send_tracked_request(shard, OperationRequest::CutTransfers(self.id, request)).await
    }

    async fn send_tracked_request(&self, shard: ShardId, request: OperationRequest) -> Result<Response> {
        self.activity.lock().unwrap().pending_count += 1;
        let response = self.client.send_request(shard, ShardRequest::Operations(request)).await;
        let mut activity = self.activity.lock().unwrap();
        *activity = Activity { pending_count: activity.pending_count - 1, last_response_time: Instant::now() };
        response
    }

    /// Whether the consumer has made room for no page during `cut_timeout`.
    fn is_stalled(&self) -> bool {
        let activity = self.activity.lock().unwrap();
        activity.pending_count == 0 && activity.last_response_time.elapsed() >= self.client.options().cut_timeout
    }

    /// Keeps the cut open on a shard that waits for its turn or for the consumer. A failure shows in the next read.
    async fn renew_periodically(&self, shard: ShardId) {
        loop {
            sleep(self.client.options().cut_timeout / RENEWAL_COUNT).await;
            if self.open_shards.lock().unwrap().contains(&shard) {
                let request = if self.is_stalled() { CutRequest::RenewStalled } else { CutRequest::Renew };
                let _ = self
                    .client
                    .send_request(shard, ShardRequest::Operations(OperationRequest::Cut(self.id, request)))
                    .await;
            }
        }
    }

    async fn send_shard_records<T>(
        &self,
        shard: ShardId,
        partition_prefix: &str,
        output: &mpsc::Sender<T>,
        wrap_block: fn(Vec<u8>) -> T,
    ) -> Result<()> {
        let mut start_after = None;
        loop {
            let Some(mut slot) = self.client.reserve_page(output).await else { return Ok(()) };
            let request = CutRequest::Read { partition_prefix: partition_prefix.to_owned(), start_after, limit: None };
            let response = slot.read_page(|| self.send_request(shard, request.clone())).await?;
            let Response::Operations(OperationResponse::CutPage { records, next }) = response else {
                return Err(ClientError::unexpected_response("a page of a cut"));
            };
            if next.is_none() {
                self.close_shard(shard).await;
            }
            if !records.is_empty() {
                slot.send(wrap_block(format_records(records).await?));
            }
            if next.is_none() {
                return Ok(());
            }
            start_after = next;
        }
    }
}

impl Drop for Cut {
    fn drop(&mut self) {
        let (client, shards) = (self.client.clone(), self.list_open_shards());
        let request = ShardRequest::Operations(OperationRequest::Cut(self.id, CutRequest::Close));
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { client.broadcast_request(shards, request).await });
        }
    }
}

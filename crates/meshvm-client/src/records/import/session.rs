//! The part of an import that talks to the shards: numbered batches, and the fence that ends them.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all, try_join};
use futures_util::stream::{self, FuturesOrdered};
use futures_util::{Stream, StreamExt};
use meshvm_protocol::{
    BackupId, ClusterRequest, ClusterResponse, FeedRequest, FeedResponse, Incarnation, OperationRequest, Receipt,
    Record, RecordRequest, RecordResponse, RequestError, Response, RestoreRequest, ShardId, ShardRequest, WriterEpoch,
};
use rand::Rng;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::ImportProgress;
use crate::connection::Stopwatch;
use crate::connection::batching::{Batch, BatchReceiver, IMPORT_BATCH_LENGTH_MAX, PIPELINE_DEPTH};
use crate::connection::window::Permit;
use crate::environment::Random;
use crate::{Client, ClientError, Result};

/// How long a failed import tries to close itself. An unavailable shard has already had the whole request timeout.
const FENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// A batch that is outdated more often fails after the request timeout. A suspended client causes one refusal of any duration.
const REFUSAL_COUNT_MAX: u32 = 8;
/// How long batches wait before the last receipt is verified. A shard that has lost a batch answers `Busy` to later ones.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct OpenImport {
    import_id: u128,
    unacknowledged_batch_count: usize,
    /// That of the last acknowledged batch. A shard that has lost a batch accepts no later one.
    receipt: Receipt,
}

/// What the task of one shard knows of its import there.
struct ShardImport {
    shard: ShardId,
    import_id: u128,
    /// That of the next batch.
    batch_index: u64,
    /// The applied index in the shard's last response.
    last_index: u64,
    last_receipt: Receipt,
}

/// Records of one shard, in key order.
pub(super) struct SortedPart {
    /// Has the same records as `batches`, which are sent only if the shard declines it.
    pub(super) file: Option<Bytes>,
    pub(super) batches: Box<dyn ExactSizeIterator<Item = Vec<Record>> + Send>,
    pub(super) row_count: u64,
    /// The rows among those that a later row has replaced.
    pub(super) replaced_row_count: u64,
}

#[derive(Clone)]
pub(super) struct ImportSession {
    client: Client,
    progress: ImportProgress,
    pub(super) restored_backup: Option<BackupId>,
    token: Option<WriterEpoch>,
    /// That of the cluster when `token` was checked on all shards.
    fence_incarnation: Arc<OnceLock<Incarnation>>,
    /// `None` once the import is being fenced, after which no batch is sent.
    open_imports: Arc<Mutex<Option<BTreeMap<ShardId, OpenImport>>>>,
}

/// The index of the last outdated batch, until it is imported. A `watch` channel would wake the batches in a random order.
#[derive(Default)]
struct OutdatedIndex {
    index: Mutex<Option<u64>>,
    changes: Notify,
}

impl OutdatedIndex {
    fn update(&self, compute_index: impl FnOnce(Option<u64>) -> Option<u64>) {
        let mut index = self.index.lock().unwrap();
        *index = compute_index(*index);
        self.changes.notify_waiters();
    }

    /// All batches of a shard run in one task, so no update comes between the test and the wait.
    async fn wait_until(&self, condition: impl Fn(Option<u64>) -> bool) {
        while !condition(*self.index.lock().unwrap()) {
            self.changes.notified().await;
        }
    }
}

impl ImportSession {
    pub(super) fn new(
        client: Client,
        progress: ImportProgress,
        restored_backup: Option<BackupId>,
        token: Option<WriterEpoch>,
    ) -> Self {
        Self {
            client: client.pin_founding(),
            progress,
            restored_backup,
            token,
            fence_incarnation: Arc::default(),
            open_imports: Arc::new(Mutex::new(Some(BTreeMap::new()))),
        }
    }

    /// Ends the lower epochs of the import's writer on all shards, also on those for which this import has no row.
    pub(super) async fn fence_writer(&self) -> Result<()> {
        let Some(token) = self.token.clone() else { return Ok(()) };
        let incarnation = self.read_incarnation().await?;
        self.fence_incarnation.get_or_init(|| incarnation);
        let request = ShardRequest::Records(RecordRequest::FenceWriter(token));
        // The metadata shard is first, so it has the highest epoch of any shard, and every writer.
        self.client.send_request(ShardId::METADATA, request.clone()).await?;
        self.client.broadcast_request(self.client.map().data_shards().collect(), request).await.map(drop)
    }

    /// The generation of the feeds names the incarnation, and every role may read it.
    async fn read_incarnation(&self) -> Result<Incarnation> {
        match self.client.send_request(ShardId::METADATA, ShardRequest::Feeds(FeedRequest::GetTable)).await? {
            Response::Feeds(FeedResponse::Table(table)) => Ok(Incarnation::from_number(table.generation)),
            _ => Err(ClientError::unexpected_response("the table of feeds")),
        }
    }

    pub(super) async fn import_shard(self, shard: ShardId, queue: BatchReceiver<Record>, is_merge: bool) -> Result<()> {
        let batches = stream::unfold(queue.limit_batch_length(IMPORT_BATCH_LENGTH_MAX), async |mut queue| {
            queue.receive_batch().await.map(|batch| ((batch.items, Some(batch.permit)), queue))
        });
        let send_rows = async {
            let mut import = self.open_import(shard).await?;
            self.send_batches(&mut import, batches, is_merge).await?;
            self.close_import(import).await
        };
        self.explain_closure(shard, send_rows.await).await
    }

    pub(super) async fn import_parts(self, shard: ShardId, mut queue: BatchReceiver<SortedPart>) -> Result<()> {
        let send_rows = async {
            let mut import = self.open_import(shard).await?;
            while let Some(Batch { items, permit: _permit }) = queue.receive_batch().await {
                for SortedPart { file, batches, row_count, replaced_row_count } in items {
                    let uncounted_row_count = if self.send_file(&mut import, file, batches.len() as u64).await? {
                        row_count
                    } else {
                        let batches = stream::iter(batches.zip(std::iter::repeat_with(|| None)));
                        self.send_batches(&mut import, batches, false).await?;
                        replaced_row_count
                    };
                    self.progress.record_count.fetch_add(uncounted_row_count, Relaxed);
                }
            }
            self.close_import(import).await
        };
        self.explain_closure(shard, send_rows.await).await
    }

    /// A shard does not remember why it has closed an import.
    async fn explain_closure(&self, shard: ShardId, outcome: Result<()>) -> Result<()> {
        if let (Err(ClientError::Refused(RequestError::ImportClosed(_))), Some(token)) = (&outcome, self.token.clone())
        {
            self.client.send_request(shard, ShardRequest::Records(RecordRequest::FenceWriter(token))).await?;
        }
        outcome
    }

    async fn open_import(&self, shard: ShardId) -> Result<ShardImport> {
        let client = &self.client;
        let nonce = Random.random();
        let request = match self.restored_backup {
            Some(backup) => {
                ShardRequest::Operations(OperationRequest::Restore(backup, RestoreRequest::OpenImport { nonce }))
            }
            None if let Some(token) = self.token.clone() => {
                ShardRequest::Records(RecordRequest::OpenFencedImport { nonce, token })
            }
            None => ShardRequest::Records(RecordRequest::OpenImport { nonce }),
        };
        let Response::Records(RecordResponse::ImportOpened { import_id }) = client.send_request(shard, request).await?
        else {
            return Err(ClientError::unexpected_response("the id of an import"));
        };
        let import = ShardImport { shard, import_id, batch_index: 0, last_index: 0, last_receipt: Receipt::default() };
        // A shard that a recovery has restarted since then may have lost a higher epoch.
        if self.fence_incarnation.get().is_some_and(|&incarnation| incarnation < Incarnation::from_import_id(import_id))
        {
            self.record_state(&import, 0)?;
            return Err(RequestError::ImportLost(shard).into());
        }
        Ok(import)
    }

    fn record_state(&self, import: &ShardImport, unacknowledged_batch_count: usize) -> Result<()> {
        let state =
            OpenImport { import_id: import.import_id, unacknowledged_batch_count, receipt: import.last_receipt };
        self.update_imports(|imports| imports.insert(import.shard, state))
    }

    /// Returns whether the shard has taken `file` for the next `batch_count` batches.
    async fn send_file(&self, import: &mut ShardImport, file: Option<Bytes>, batch_count: u64) -> Result<bool> {
        let Some(content) = file else { return Ok(false) };
        let (import_id, known_index) = (import.import_id, import.last_index);
        let batches = import.batch_index..import.batch_index + batch_count;
        self.record_state(import, 1)?;
        let request = RecordRequest::ImportFile { import_id, batches, known_index, content };
        match self.client.send_request(import.shard, ShardRequest::Records(request)).await? {
            Response::Records(RecordResponse::FileDeclined) => Ok(false),
            Response::Records(RecordResponse::BatchImported { applied_index, receipt }) => {
                import.last_index = applied_index;
                (import.batch_index, import.last_receipt) = (import.batch_index + batch_count, receipt);
                self.record_state(import, 0).map(|()| true)
            }
            _ => Err(ClientError::unexpected_response("the outcome of an imported file")),
        }
    }

    /// Returns when all of `batches` are stored.
    async fn send_batches(
        &self,
        import: &mut ShardImport,
        batches: impl Stream<Item = (Vec<Record>, Option<Permit>)>,
        is_merge: bool,
    ) -> Result<()> {
        let (client, mut batches, shard, import_id) = (&self.client, pin!(batches), import.shard, import.import_id);
        let (last_index, progress) = (&AtomicU64::new(import.last_index), &self.progress);
        let outdated_index = &OutdatedIndex::default();
        let send_batch = |batch_index: u64, (batch, permit): (Vec<Record>, Option<Permit>)| async move {
            let mut is_retained = false;
            let (started_at, mut refusal_count, timeout) = (Instant::now(), 0, client.options().request_timeout);
            loop {
                // The retries of this batch would delay the confirmation of its predecessor on a slow link.
                outdated_index.wait_until(|index| index.is_none_or(|index| index >= batch_index)).await;
                let (known_index, records) = (last_index.load(Relaxed), batch.clone());
                // The batch claims that its source has outlived `known_index`.
                progress.check_source().await?;
                let request = match is_merge {
                    _ if is_retained => {
                        ShardRequest::Records(RecordRequest::ConfirmBatch { import_id, batch_index, known_index })
                    }
                    true => {
                        ShardRequest::Records(RecordRequest::Merge { import_id, batch_index, known_index, records })
                    }
                    false => {
                        ShardRequest::Records(RecordRequest::Import { import_id, batch_index, known_index, records })
                    }
                };
                let response = tokio::select! {
                    biased;
                    response = client.send_request(shard, request) => response?,
                    () = outdated_index.wait_until(|index| index.is_some_and(|index| index < batch_index)) => continue,
                };
                match response {
                    Response::Records(RecordResponse::BatchMissing) if is_retained => is_retained = false,
                    Response::Records(RecordResponse::BatchOutdated { .. })
                        if refusal_count >= REFUSAL_COUNT_MAX && started_at.elapsed() >= timeout =>
                    {
                        let causes = "others have written its keys before each confirmation of a batch".to_owned();
                        return Err(ClientError::ShardUnavailable { shard, timeout, causes });
                    }
                    Response::Records(RecordResponse::BatchOutdated { applied_index }) => {
                        refusal_count += 1;
                        last_index.store(applied_index, Relaxed);
                        outdated_index.update(|_| Some(batch_index));
                        is_retained = true;
                    }
                    Response::Records(RecordResponse::BatchImported { applied_index, receipt }) => {
                        last_index.store(applied_index, Relaxed);
                        outdated_index.update(|index| index.filter(|&index| index != batch_index));
                        drop(permit);
                        return Ok((batch.len() as u64, receipt));
                    }
                    _ => return Err(ClientError::unexpected_response("the outcome of an import batch")),
                }
            }
        };
        // In order, because a later batch fails only for waiting on the first.
        let mut requests = FuturesOrdered::new();
        let mut is_queue_open = true;
        loop {
            tokio::select! {
                biased;
                batch = batches.next(), if is_queue_open && requests.len() < PIPELINE_DEPTH => match batch {
                    Some(batch) => {
                        self.record_state(import, requests.len() + 1)?;
                        requests.push_back(send_batch(import.batch_index, batch));
                        import.batch_index += 1;
                    }
                    None => is_queue_open = false,
                },
                Some(outcome) = requests.next() => {
                    let (record_count, receipt) = outcome?;
                    self.progress.record_count.fetch_add(record_count, Relaxed);
                    import.last_receipt = receipt;
                    self.record_state(import, requests.len())?;
                }
                error = self.wait_for_loss(shard, import.last_receipt), if !requests.is_empty() => return Err(error),
                else => break,
            }
        }
        import.last_index = last_index.load(Relaxed);
        Ok(())
    }

    async fn close_import(&self, ShardImport { shard, import_id, last_receipt, .. }: ShardImport) -> Result<()> {
        let client = &self.client;
        let close = async {
            match client.send_request(shard, ShardRequest::Records(RecordRequest::CloseImport { import_id })).await {
                Err(error @ ClientError::Refused(RequestError::CatalogReplaced | RequestError::ImportLost(_))) => {
                    Err(error)
                }
                // Later imports displace this one.
                _ => Ok(()),
            }
        };
        try_join(close, self.verify_receipt(shard, last_receipt)).await?;
        self.update_imports(|imports| imports.remove(&shard))
    }

    async fn wait_for_loss(&self, shard: ShardId, receipt: Receipt) -> ClientError {
        loop {
            tokio::time::sleep(VERIFICATION_INTERVAL).await;
            if let Err(error @ ClientError::RowsLost(_)) = self.verify_receipt(shard, receipt).await {
                return error;
            }
        }
    }

    /// Fails if `shard` does not answer, or with `RowsLost` if it has lost the entry of `receipt`, after which it stalls.
    async fn verify_receipt(&self, shard: ShardId, receipt: Receipt) -> Result<()> {
        let request = ShardRequest::Cluster(ClusterRequest::VerifyReceipts(vec![receipt]));
        if receipt.index > 0
            && self.client.send_request(shard, request).await? == Response::Cluster(ClusterResponse::EntryLost)
        {
            return Err(ClientError::RowsLost(shard));
        }
        Ok(())
    }

    fn update_imports<T>(&self, update: impl FnOnce(&mut BTreeMap<ShardId, OpenImport>) -> T) -> Result<()> {
        update(self.open_imports.lock().unwrap().as_mut().ok_or(ClientError::ImportInterrupted)?);
        Ok(())
    }

    /// Closes the import on every shard, so that no batch in transit or behind a lock is applied later. Returns the
    /// error to report for `cause`.
    pub(super) async fn fence_batches(&self, mut cause: ClientError) -> ClientError {
        let imports = self.open_imports.lock().unwrap().take().unwrap_or_default();
        let requests = imports.into_iter().map(|(shard, import)| async move {
            let request = self
                .client
                .send_request(shard, ShardRequest::Records(RecordRequest::CloseImport { import_id: import.import_id }));
            let close = async { Stopwatch::start().run_with_timeout(FENCE_TIMEOUT, request).await };
            let verification = self.verify_receipt(shard, import.receipt);
            let verification = async { Stopwatch::start().run_with_timeout(FENCE_TIMEOUT, verification).await };
            (shard, import, join(close, verification).await)
        });
        let mut unfenced_shards = Vec::new();
        for (shard, import, (response, verification)) in join_all(requests).await {
            if let Some(Err(error @ ClientError::RowsLost(_))) = verification {
                cause = error;
            }
            match (response, &mut cause) {
                (
                    Some(Ok(Response::Records(RecordResponse::BlockedImportClosed { reason }))),
                    ClientError::ShardUnavailable { shard: failed_shard, causes, .. },
                ) if shard == *failed_shard => *causes = reason,
                (Some(Ok(_) | Err(ClientError::Refused(RequestError::ImportLost(_)))), _) => {}
                _ if import.unacknowledged_batch_count > 0 => unfenced_shards.push(shard.0),
                _ => {}
            }
        }
        ClientError::ImportFailed {
            record_count: if matches!(
                cause,
                ClientError::RowsLost(_) | ClientError::Refused(RequestError::ImportLost(_))
            ) {
                0
            } else {
                self.progress.record_count()
            },
            unfenced_shards,
            cause: Box::new(cause),
        }
    }
}

/// Fences an import whose future is dropped, as when an HTTP client disconnects.
pub(super) struct FenceGuard(pub(super) ImportSession);

impl Drop for FenceGuard {
    fn drop(&mut self) {
        let session = self.0.clone();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { session.fence_batches(ClientError::ImportInterrupted).await });
        }
    }
}

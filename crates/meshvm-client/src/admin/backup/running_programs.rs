//! Finds the plain programs that run at a cut, and reads their states (see `meshvm_protocol::TransferRequest`).

use std::collections::BTreeMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use meshvm_protocol::{
    CutRequest, CutTransfer, JobEntry, JobPage, OperationResponse, RequestError, Response, ShardId,
    TRANSFER_PAGE_LENGTH, TransferName, TransferRequest,
};
use tokio::time::Instant;

use crate::records::EXPORT_CONCURRENCY;
use crate::records::cut::Cut;
use crate::{Client, ClientError, Result};

/// A home rebuilds only as many states as fill a page, so a request with more transfers would be wasted.
const REBUILD_COUNT_MAX: usize = 1024;

/// By serial, the transfers of the running programs of one home.
pub(crate) type HomeTransfers = BTreeMap<u64, CutTransfer>;

/// Returns the transfers of the cut by home.
pub(super) async fn find_transfers(cut: &Cut, client: &Client) -> Result<BTreeMap<ShardId, HomeTransfers>> {
    let list_outbox =
        |source| list_pages(cut, source, |start_after| TransferRequest::ListUnacknowledged { start_after });
    let mut outboxes = stream::iter(client.map().data_shards()).map(list_outbox).buffer_unordered(EXPORT_CONCURRENCY);
    let mut by_destination = BTreeMap::from_iter(client.map().data_shards().map(|shard| (shard, Vec::new())));
    while let Some(transfers) = outboxes.try_next().await? {
        for transfer in transfers {
            by_destination.entry(transfer.name.destination).or_default().push(transfer);
        }
    }

    let mut inboxes = stream::iter(by_destination)
        .map(|(destination, unacknowledged)| list_inbound_transfers(cut, destination, unacknowledged))
        .buffer_unordered(EXPORT_CONCURRENCY);
    let mut by_home = BTreeMap::<_, HomeTransfers>::new();
    while let Some(transfers) = inboxes.try_next().await? {
        for transfer in transfers {
            by_home.entry(transfer.home).or_default().insert(transfer.serial, transfer);
        }
    }
    Ok(by_home)
}

/// Returns the transfers of the cut to `destination`, some of them twice.
async fn list_inbound_transfers(
    cut: &Cut,
    destination: ShardId,
    unacknowledged: Vec<CutTransfer>,
) -> Result<Vec<CutTransfer>> {
    let mut transfers = Vec::new();
    for page in unacknowledged.chunks(TRANSFER_PAGE_LENGTH) {
        transfers.extend(request_transfers(cut, destination, TransferRequest::SelectUnconsumed(page.to_vec())).await?);
    }
    // Last, so that it has each one that the selection has omitted because of a stop after the cut.
    let create_request = |start_after| TransferRequest::ListConsumedLater { start_after };
    transfers.extend(list_pages(cut, destination, create_request).await?);
    Ok(transfers)
}

async fn list_pages(
    cut: &Cut,
    shard: ShardId,
    create_request: fn(Option<TransferName>) -> TransferRequest,
) -> Result<Vec<CutTransfer>> {
    let mut transfers: Vec<CutTransfer> = Vec::new();
    loop {
        let page = request_transfers(cut, shard, create_request(transfers.last().map(|last| last.name))).await?;
        let is_last = page.len() < TRANSFER_PAGE_LENGTH;
        transfers.extend(page);
        if is_last {
            return Ok(transfers);
        }
    }
}

async fn request_transfers(cut: &Cut, shard: ShardId, request: TransferRequest) -> Result<Vec<CutTransfer>> {
    match cut.send_transfer_request(shard, request).await? {
        Response::Operations(OperationResponse::Transfers(transfers)) => Ok(transfers),
        _ => Err(ClientError::unexpected_response("a page of transfers")),
    }
}

/// Passes the programs of `transfers` to `send_page`, each one once. Returns the number of those that are no children.
pub(super) async fn rebuild_states<F: Future<Output = Result<()>>>(
    cut: &Cut,
    client: &Client,
    (home, mut transfers): (ShardId, HomeTransfers),
    send_page: impl Fn(JobPage) -> F,
) -> Result<usize> {
    let mut root_count = 0;
    let (timeout, mut progress_time) = (client.options().request_timeout, Instant::now());
    while !transfers.is_empty() {
        let request = TransferRequest::RebuildStates(transfers.values().take(REBUILD_COUNT_MAX).cloned().collect());
        let Response::Operations(OperationResponse::RebuiltPrograms { page, serials }) =
            cut.send_transfer_request(home, request).await?
        else {
            return Err(ClientError::unexpected_response("the states of programs"));
        };
        root_count += page.entries.iter().filter(|entry| matches!(entry, JobEntry::Program(..))).count();
        send_page(page).await?;
        serials.iter().for_each(|serial| drop(transfers.remove(serial)));
        if !serials.is_empty() {
            progress_time = Instant::now();
            continue;
        }
        // A shard that has closed the cut may have deleted links.
        let statuses = cut.collect_statuses(client.map().data_shards().collect(), CutRequest::Start).await?;
        if let Some(&(shard, _)) = statuses.iter().find(|(_, status)| !status.is_open) {
            return Err(RequestError::CutClosed(shard).into());
        }
        if progress_time.elapsed() >= timeout {
            let causes = format!("it has not received the links of {} running programs", transfers.len());
            return Err(ClientError::ShardUnavailable { shard: home, timeout, causes });
        }
    }
    Ok(root_count)
}

//! Reading the current records.

pub(crate) mod cut;
pub(crate) mod import;
pub(crate) mod installation;
pub(crate) mod sorting;

use futures_util::future::join_all;
use meshvm_formats::write_json_record;
use meshvm_protocol::{
    CutId, CutRequest, OperationRequest, Record, RecordCursor, RecordQuery, RecordRequest, RecordResponse,
    RequestError, Response, ShardId, ShardRequest,
};
use tokio::sync::{Semaphore, mpsc};

use crate::json::write_document;
use crate::task_stream::run_blocking;
use crate::{Client, ClientError, Result, TaskStream};

/// The number of shards that an export reads at a time.
pub(crate) const EXPORT_CONCURRENCY: usize = 64;

/// An export without a cut reads the data shards also while the metadata shard is stalled.
const HOLD_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(2);

/// Appends `record` as one line of JSON.
pub fn write_record_line(record: &Record, output: &mut Vec<u8>) -> Result<()> {
    write_json_record(&record.partition, &record.key, &record.value, output)
        .map_err(|error| ClientError::InvalidResponse(error.to_string()))
}

/// Returns `records` as a block of JSON lines.
pub(crate) async fn format_records(records: Vec<Record>) -> Result<Vec<u8>> {
    run_blocking(move || {
        let mut block = Vec::new();
        records.iter().try_for_each(|record| write_record_line(record, &mut block)).map(|()| block)
    })
    .await
}

fn unpack_records(response: Response) -> Result<(Vec<Record>, bool)> {
    match response {
        Response::Records(RecordResponse::Records { records, has_more }) if !(has_more && records.is_empty()) => {
            Ok((records, has_more))
        }
        _ => Err(ClientError::unexpected_response("records")),
    }
}

impl Client {
    /// Returns the value of a record as JSON, or `None` if it does not exist.
    pub async fn get_record(&self, partition: &str, key: &str) -> Result<Option<Vec<u8>>> {
        // A key sorts before every other key that it is a prefix of.
        let query = RecordQuery::for_partition(partition, key, None, Some(1));
        let (records, _) = self.read_partition(partition, query).await?;
        let Some(record) = records.first().filter(|record| record.key == key) else { return Ok(None) };
        let mut json = Vec::new();
        write_document(&record.value, &mut json)?;
        Ok(Some(json))
    }

    /// Streams records of `partition` in key order, as blocks of JSON lines.
    pub fn scan_records(
        &self,
        partition: &str,
        key_prefix: &str,
        start_after: Option<&str>,
        limit: Option<u64>,
    ) -> TaskStream<Vec<u8>> {
        let query = RecordQuery::for_partition(partition, key_prefix, start_after, limit);
        self.stream_records(query)
    }

    /// Like [`Client::export_records`], but without a cut: each block is current when it is read.
    pub fn export_current_records(&self, partition_prefix: &str) -> TaskStream<Vec<u8>> {
        let query = RecordQuery { partition_filter: partition_prefix.to_owned(), ..RecordQuery::default() };
        self.stream_records(query)
    }

    /// Returns one page of records, and whether more follow.
    pub async fn read_records(&self, shard: ShardId, query: RecordQuery) -> Result<(Vec<Record>, bool)> {
        unpack_records(self.send_request(shard, ShardRequest::Records(RecordRequest::ReadRecords(query))).await?)
    }

    /// Like `read_records`, at the shard that owns `partition` now.
    pub(crate) async fn read_partition(&self, partition: &str, query: RecordQuery) -> Result<(Vec<Record>, bool)> {
        unpack_records(self.send_query(self.map().locate_partition(partition), &query).await?)
    }

    /// The query of one partition follows it to its new shard.
    async fn send_query(&self, mut shard: ShardId, query: &RecordQuery) -> Result<Response> {
        loop {
            shard = query.partition.as_ref().map_or(shard, |partition| self.map().locate_partition(partition));
            match self.send_request(shard, ShardRequest::Records(RecordRequest::ReadRecords(query.clone()))).await {
                Err(ClientError::Refused(RequestError::ShardRetired { .. })) if query.partition.is_some() => {}
                outcome => return outcome,
            }
        }
    }

    /// A producer must call `reserve_page` before it reads the page.
    pub(crate) fn create_page_stream<T>(&self) -> (mpsc::Sender<T>, TaskStream<T>) {
        let (sender, mut stream) = TaskStream::with_capacity(self.page_count_max.or(Some(EXPORT_CONCURRENCY)));
        stream.page_gate = self.page_gate.clone();
        (sender, stream)
    }

    fn stream_records(&self, query: RecordQuery) -> TaskStream<Vec<u8>> {
        let (sender, mut blocks) = self.create_page_stream();
        let (client, pinned_client) = (self.clone(), self.pin_founding());
        blocks.spawn(async move {
            match &query.partition {
                Some(partition) => {
                    pinned_client
                        .send_shard_records(client.map().locate_partition(partition), query.clone(), &sender)
                        .await
                }
                None => {
                    client
                        .hold_layout(Some(HOLD_TIMEOUT), |layout| {
                            pinned_client.send_layout_records(layout, &query, &sender)
                        })
                        .await
                }
            }
        });
        blocks
    }

    /// Fails only after it has read all other shards.
    async fn send_layout_records(
        &self,
        layout: meshvm_protocol::Layout,
        query: &RecordQuery,
        sender: &mpsc::Sender<Vec<u8>>,
    ) -> Result<()> {
        let (permits, has_other_shards) = (Semaphore::new(EXPORT_CONCURRENCY), layout.shard_count > 1);
        let outcomes = join_all(layout.iter_shards().map(async |shard| {
            // Has no effect. An unavailable shard waits here, where it holds neither a permit nor an item.
            if has_other_shards {
                self.send_request(shard, ShardRequest::Operations(OperationRequest::Cut(CutId(0), CutRequest::Renew)))
                    .await?;
            }
            let _permit = permits.acquire().await;
            self.send_shard_records(shard, query.clone(), sender).await
        }));
        let mut errors = outcomes.await.into_iter().filter_map(Result::err);
        let first_error = errors.next();
        errors.for_each(|error| tracing::warn!("{error}"));
        first_error.map_or(Ok(()), Err)
    }

    async fn send_shard_records(
        &self,
        shard: ShardId,
        mut query: RecordQuery,
        output: &mpsc::Sender<Vec<u8>>,
    ) -> Result<()> {
        while query.limit != Some(0) {
            let Some(mut slot) = self.reserve_page(output).await else { break };
            let send_request = || self.send_query(shard, &query);
            let (records, has_more) = unpack_records(slot.read_page(send_request).await?)?;
            let Some(last) = records.last() else { break };
            query.start_after = Some(RecordCursor { partition: last.partition.clone(), key: last.key.clone() });
            query.limit = query.limit.map(|limit| limit.saturating_sub(records.len() as u64));
            slot.send(format_records(records).await?);
            if !has_more {
                break;
            }
        }
        Ok(())
    }
}

//! The clients that import and read records.

use std::time::Duration;

use futures::future::try_join_all;
use meshvm_client::{Client, ClientError, FileOptions, ImportProgress, ImportSummary, Source};
use meshvm_protocol::{
    Record, RecordCursor, RecordQuery, RecordRequest, RecordResponse, Response, ShardId, ShardRequest,
};
use rand::Rng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Context, reject_response};
use crate::history::{PartitionRead, PartitionRecords};
use crate::violation::require;
use crate::workload::{
    FIRST_VERSION, VERSION_KEY, decode_document, encode_document, list_initial_records, list_partitions,
};
use crate::{Scenario, Violation};

const READ_INTERVAL_MAX: Duration = Duration::from_millis(800);

/// A line of an import or an export.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Line {
    pub(super) partition: String,
    pub(super) key: String,
    pub(super) value: Value,
}

/// Imports `blocks`. The rows of each go into other batches than those of its predecessor, unless the client lags.
pub(super) async fn import_blocks(
    client: &Client,
    blocks: impl Iterator<Item = &[Line]>,
    is_merge: bool,
) -> Result<ImportSummary, ClientError> {
    let format_block =
        |lines: &[Line]| Ok(lines.iter().flat_map(|line| format!("{}\n", json!(line)).into_bytes()).collect());
    let source = Source::from_json_blocks("records", Vec::from_iter(blocks.map(format_block)).into_iter());
    client.import_records(source, &FileOptions { is_merge, ..Default::default() }, &ImportProgress::default()).await
}

impl Context {
    /// Repeats `meshvm import` until it succeeds.
    pub(super) async fn import_lines(&self, lines: &[Line]) -> Result<(), Violation> {
        let import = async |client: Client| import_blocks(&client, std::iter::once(lines), false).await;
        Ok(self.prepare_import("import", lines.len()).repeat(import).await.map(drop)?)
    }

    /// A duplicate of one of these batches that was applied would reset a ticket counter.
    pub(super) async fn import_partitions(&self, partitions: impl Iterator<Item = String>) -> Result<(), Violation> {
        let decode_record = |Record { partition, key, value }| Line { partition, key, value: decode_document(&value) };
        let records = partitions.flat_map(|partition| list_initial_records(&partition));
        self.import_lines(&Vec::from_iter(records.map(decode_record))).await
    }

    /// Imports ascending versions into one partition until the faults end, and reads each back.
    pub(super) async fn import_versions(&self, scenario: &Scenario) -> Result<(), Violation> {
        let partition = list_partitions(scenario.partition_count).next().expect("the scenario has a partition");
        let import_id = self.open_import(&partition).await?;
        for batch_index in (0..).take_while(|_| self.get_time() < scenario.heal_time) {
            let value = encode_document(&(FIRST_VERSION + 1 + batch_index));
            let record = Record { partition: partition.clone(), key: VERSION_KEY.into(), value: value.clone() };
            self.import_batch(import_id, batch_index, vec![record]).await?;
            self.sleep_randomly(READ_INTERVAL_MAX / 2).await;
            let version = self.read_partition(&partition).await?.remove(VERSION_KEY);
            require!(version == Some(value), ReadsAreFresh, "read {version:?} after import batch {batch_index}");
        }
        Ok(())
    }

    /// Reads every partition again and again until the faults end.
    pub(super) async fn read_partitions(&self, scenario: &Scenario) -> Result<(), Violation> {
        let readers = list_partitions(scenario.partition_count).map(async |partition| {
            while self.get_time() < scenario.heal_time {
                self.sleep_randomly(READ_INTERVAL_MAX).await;
                let sent_time = self.get_time();
                let records = self.read_partition(&partition).await?;
                let read =
                    PartitionRead { partition: partition.clone(), sent_time, received_time: self.get_time(), records };
                self.history.borrow_mut().reads.push(read);
            }
            Ok(())
        });
        try_join_all(readers).await.map(drop)
    }

    /// Reads every data shard in pages.
    pub(crate) async fn export_records(&self) -> Result<(), Violation> {
        let read_shard = async |client: &Client, shard| {
            let (mut query, mut records) = (RecordQuery { limit: Some(50), ..RecordQuery::default() }, Vec::new());
            loop {
                let (page, _) = client.read_records(shard, query.clone()).await?;
                let Some(last) = page.last() else { return Ok(records) };
                query.start_after = Some(RecordCursor { partition: last.partition.clone(), key: last.key.clone() });
                records.extend(page);
            }
        };
        let export =
            async |client: Client| try_join_all(self.map.data_shards().map(|shard| read_shard(&client, shard))).await;
        for Record { partition, key, value } in self.prepare_command("export").run(export).await?.into_iter().flatten()
        {
            let final_records = &mut self.history.borrow_mut().final_records;
            let previous = final_records.entry(partition.clone()).or_default().insert(key.clone(), value);
            require!(previous.is_none(), ResponsesAreValid, "the export repeats {partition}/{key}");
        }
        Ok(())
    }

    pub(super) async fn open_import(&self, partition: &str) -> Result<u128, Violation> {
        let nonce = self.get_scheduler().random.random();
        match self
            .call_shard(
                self.map.locate_partition(partition),
                ShardRequest::Records(RecordRequest::OpenImport { nonce }),
            )
            .await
        {
            Response::Records(RecordResponse::ImportOpened { import_id }) => Ok(import_id),
            response => Err(reject_response("OpenImport", &response)),
        }
    }

    pub(super) async fn import_batch(
        &self,
        import_id: u128,
        batch_index: u64,
        records: Vec<Record>,
    ) -> Result<(), Violation> {
        match self.send_batch(import_id, batch_index, records).await {
            Response::Records(RecordResponse::BatchImported { .. }) => Ok(()),
            response => Err(reject_response("Import", &response)),
        }
    }

    /// Repeats the batch while it is outdated, and returns the last response.
    pub(super) async fn send_batch(&self, import_id: u128, batch_index: u64, records: Vec<Record>) -> Response {
        let shard = self.map.locate_partition(&records[0].partition);
        let (mut known_index, mut is_retained) = (0, false);
        loop {
            let request = match is_retained {
                true => ShardRequest::Records(RecordRequest::ConfirmBatch { import_id, batch_index, known_index }),
                false => ShardRequest::Records(RecordRequest::Import {
                    import_id,
                    batch_index,
                    known_index,
                    records: records.clone(),
                }),
            };
            match self.call_shard(shard, request).await {
                Response::Records(RecordResponse::BatchOutdated { applied_index }) => {
                    (known_index, is_retained) = (applied_index, true)
                }
                Response::Records(RecordResponse::BatchMissing) => is_retained = false,
                response => return response,
            }
        }
    }

    /// A partition of the workload fits in one response.
    async fn read_partition(&self, partition: &str) -> Result<PartitionRecords, Violation> {
        let query = RecordQuery { partition: Some(partition.to_owned()), ..RecordQuery::default() };
        let records = self.read_records(self.map.locate_partition(partition), query).await?;
        Ok(records.into_iter().map(|record| (record.key, record.value)).collect())
    }

    pub(super) async fn read_records(&self, shard: ShardId, query: RecordQuery) -> Result<Vec<Record>, Violation> {
        match self.call_shard(shard, ShardRequest::Records(RecordRequest::ReadRecords(query))).await {
            Response::Records(RecordResponse::Records { records, .. }) => Ok(records),
            response => Err(reject_response("ReadRecords", &response)),
        }
    }
}

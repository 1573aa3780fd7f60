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

/// Where an import that bypasses the client has its next batches.
#[derive(Clone)]
pub(super) struct RawImport {
    shard: ShardId,
    import_id: u128,
    /// The batch that `shard` knows as batch 0.
    first_index: u64,
    token: Option<meshvm_protocol::WriterEpoch>,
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
        while self.is_resharding() {
            self.sleep_randomly(READ_INTERVAL_MAX).await;
        }
        let read_shard = async |client: &Client, shard| {
            let (mut query, mut records) = (RecordQuery { limit: Some(50), ..RecordQuery::default() }, Vec::new());
            loop {
                let (page, _) = client.read_records(shard, query.clone()).await?;
                let Some(last) = page.last() else { return Ok(records) };
                query.start_after = Some(RecordCursor { partition: last.partition.clone(), key: last.key.clone() });
                records.extend(page);
            }
        };
        let export = async |client: Client| {
            loop {
                match try_join_all(client.map().get_layout().iter_shards().map(|shard| read_shard(&client, shard)))
                    .await
                {
                    // The client has begun with an earlier map.
                    Err(meshvm_client::ClientError::Refused(meshvm_protocol::RequestError::ShardRetired {
                        ..
                    })) => {}
                    outcome => return outcome,
                }
            }
        };
        for Record { partition, key, value } in self.prepare_command("export").run(export).await?.into_iter().flatten()
        {
            let final_records = &mut self.history.borrow_mut().final_records;
            let previous = final_records.entry(partition.clone()).or_default().insert(key.clone(), value);
            require!(previous.is_none(), ResponsesAreValid, "the export repeats {partition}/{key}");
        }
        Ok(())
    }

    pub(super) async fn open_import(&self, partition: &str) -> Result<u128, Violation> {
        self.open_raw_import(partition, None).await.map_err(|response| reject_response("OpenImport", &response))
    }

    pub(super) async fn open_raw_import(
        &self,
        partition: &str,
        token: Option<meshvm_protocol::WriterEpoch>,
    ) -> Result<u128, Response> {
        let (nonce, shard) =
            (self.get_scheduler().random.random(), self.latest_map.borrow().locate_partition(partition));
        let request = token
            .clone()
            .map_or(RecordRequest::OpenImport { nonce }, |token| RecordRequest::OpenFencedImport { nonce, token });
        match self.call_shard(shard, ShardRequest::Records(request)).await {
            Response::Records(RecordResponse::ImportOpened { import_id }) => {
                self.raw_imports.borrow_mut().insert(import_id, RawImport { shard, import_id, first_index: 0, token });
                Ok(import_id)
            }
            response => Err(response),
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

    /// Continues the import at the new shard after a reshard, and returns the last response.
    pub(super) async fn send_batch(&self, first_id: u128, batch_index: u64, records: Vec<Record>) -> Response {
        use meshvm_protocol::RequestError::{ImportClosed, ShardRetired, WriterSuperseded};
        loop {
            let (partition, import) = (&records[0].partition, self.raw_imports.borrow().get(&first_id).cloned());
            let shard = self.latest_map.borrow().locate_partition(partition);
            let RawImport { shard, import_id, first_index, token } =
                import.unwrap_or(RawImport { shard, import_id: first_id, first_index: 0, token: None });
            match self.confirm_batch(shard, import_id, batch_index - first_index, &records).await {
                Response::Error(ShardRetired { import_position: Some(position), .. })
                    if first_index + position.batch_index > batch_index =>
                {
                    return Response::Records(RecordResponse::BatchImported {
                        applied_index: 0,
                        receipt: Default::default(),
                    });
                }
                Response::Error(ShardRetired { .. }) => {}
                response => return response,
            }
            let import = match self.open_raw_import(partition, token).await {
                Ok(import_id) => {
                    RawImport { first_index: batch_index, ..self.raw_imports.borrow()[&import_id].clone() }
                }
                Err(Response::Error(WriterSuperseded { .. })) => return Response::Error(ImportClosed(shard)),
                Err(response) => return response,
            };
            self.raw_imports.borrow_mut().insert(first_id, import);
        }
    }

    /// Repeats the batch while it is outdated, and returns the last response.
    async fn confirm_batch(&self, shard: ShardId, import_id: u128, batch_index: u64, records: &[Record]) -> Response {
        let (mut known_index, mut is_retained) = (0, false);
        loop {
            let request = match is_retained {
                true => ShardRequest::Records(RecordRequest::ConfirmBatch { import_id, batch_index, known_index }),
                false => ShardRequest::Records(RecordRequest::Import {
                    import_id,
                    batch_index,
                    known_index,
                    records: records.to_vec(),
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
        let records = self.read_records(query).await?;
        Ok(records.into_iter().map(|record| (record.key, record.value)).collect())
    }

    /// `query` names a partition.
    pub(super) async fn read_records(&self, query: RecordQuery) -> Result<Vec<Record>, Violation> {
        loop {
            let shard =
                self.latest_map.borrow().locate_partition(query.partition.as_ref().expect("the query has a partition"));
            match self.call_shard(shard, ShardRequest::Records(RecordRequest::ReadRecords(query.clone()))).await {
                Response::Records(RecordResponse::Records { records, .. }) => return Ok(records),
                Response::Error(meshvm_protocol::RequestError::ShardRetired { .. }) => {}
                response => return Err(reject_response("ReadRecords", &response)),
            }
        }
    }
}

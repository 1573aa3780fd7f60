//! Loading records from a file.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meshvm_protocol::{KEY_BYTES_MAX, PARTITION_BYTES_MAX, RECORD_BYTES_MAX, Record, Response, ShardId, ShardRequest};
use serde::Serialize;

use crate::batching::{BatchReceiver, PIPELINE_DEPTH, ShardQueues, group_by_shard};
use crate::files::{FileOptions, RowShape, Source};
use crate::window::Window;
use crate::{Client, ClientError, Result};

const CHECKPOINT_RECORDS_PER_NODE: u64 = 5000;
const RECORD_SHAPE: RowShape<2> = RowShape {
    names: [("partition", PARTITION_BYTES_MAX), ("key", KEY_BYTES_MAX)],
    payload: ("value", RECORD_BYTES_MAX),
    payload_repeats_names: false,
};

/// Counts the records that are durably stored, for display during an import.
#[derive(Clone, Debug, Default)]
pub struct ImportProgress(Arc<AtomicU64>);

impl ImportProgress {
    pub fn record_count(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct ImportSummary {
    pub record_count: u64,
    pub elapsed_seconds: f64,
}

impl Client {
    /// Stores the records of `source` in one pass. Of rows with the same partition and key, the last one wins.
    ///
    /// An invalid row ends the import with `PartialImport`, once every row before it is stored.
    pub async fn import_records(
        &self,
        source: Source,
        options: &FileOptions,
        progress: &ImportProgress,
    ) -> Result<ImportSummary> {
        let started_at = Instant::now();
        let columns = [&options.csv.partition_column, &options.csv.key_column];
        let lines = source.into_json_lines(options, RECORD_SHAPE, columns).await?;
        let client = self.clone();
        let mut chunks = lines.parse_rows(
            RECORD_SHAPE,
            self.options().import_thread_count_max,
            move |[partition, key], value| {
                let byte_count = size_of::<Record>() + partition.len() + key.len() + value.len();
                let shard = client.map().locate_partition(&partition);
                (shard, byte_count, Record { partition, key, value: Bytes::copy_from_slice(value) })
            },
            |rows| (rows.len() as u64, group_by_shard(rows.into_iter().map(|(_, row)| row).collect())),
        );

        let window = Window::new(self.map().members.len(), self.options().unacknowledged_bytes_max as usize);
        let mut queues =
            ShardQueues::new(&window, |shard, queue| import_shard(self.clone(), shard, queue, progress.clone()));
        let mut record_count = 0;
        let outcome = loop {
            match chunks.next().await {
                Ok(Some(chunk)) => {
                    let (row_count, groups) = chunk.output;
                    record_count += row_count;
                    for group in groups {
                        queues.push_group(group).await?;
                    }
                }
                Ok(None) => break Ok(()),
                Err(cause) => break Err(ClientError::PartialImport { record_count, cause: Box::new(cause) }),
            }
        };
        queues.finish().await?;
        // Otherwise the next job would begin with full memtables, and pay for this import's checkpoint.
        if record_count >= CHECKPOINT_RECORDS_PER_NODE * self.map().members.len() as u64 {
            self.request_checkpoints().await;
        }
        outcome.map(|()| ImportSummary { record_count, elapsed_seconds: started_at.elapsed().as_secs_f64() })
    }
}

async fn import_shard(
    client: Client,
    shard: ShardId,
    mut queue: BatchReceiver<Record>,
    progress: ImportProgress,
) -> Result<()> {
    let Response::ImportOpened { import_id } =
        client.send_request(shard, ShardRequest::OpenImport { nonce: rand::random() }).await?
    else {
        return Err(ClientError::unexpected_response("the id of an import"));
    };
    let mut requests = FuturesUnordered::new();
    let mut batch_index = 0;
    let mut is_queue_open = true;
    loop {
        tokio::select! {
            batch = queue.receive_batch(), if is_queue_open && requests.len() < PIPELINE_DEPTH => match batch {
                Some(batch) => {
                    let (client, record_count) = (&client, batch.items.len() as u64);
                    let request = ShardRequest::Import { import_id, batch_index, records: batch.items };
                    batch_index += 1;
                    requests.push(async move {
                        let response = client.send_request(shard, request).await;
                        drop(batch.permit);
                        response.map(|_| record_count)
                    });
                }
                None => is_queue_open = false,
            },
            Some(record_count) = requests.next() => {
                progress.0.fetch_add(record_count?, Relaxed);
            }
            else => break,
        }
    }
    // Every record is stored. If this fails, later imports displace this one.
    let _ = client.send_request(shard, ShardRequest::CloseImport { import_id }).await;
    Ok(())
}

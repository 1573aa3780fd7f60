//! Reads a Parquet file block by block. An import that waits for a shard closes its reader and returns its permit, and later
//! continues at the same row.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use arrow_array::RecordBatch;
use arrow_schema::ArrowError;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::errors::Result;
use tokio::sync::OwnedSemaphorePermit;

use super::arrow_to_json::choose_block_length;
use super::quota::QuotaShare;

/// How long a reader stays open while its last block waits.
const IDLE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct ParquetCursor {
    file: File,
    metadata: ArrowReaderMetadata,
    batch_length: usize,
    /// Present if the reader needs a permit.
    quota_share: Option<Arc<QuotaShare>>,
    next_row_index: usize,
    reader: Option<ParquetRecordBatchReader>,
    /// The rest of the reader's last batch, which refers to its pages.
    remaining_rows: Option<RecordBatch>,
    permit: Option<OwnedSemaphorePermit>,
}

impl ParquetCursor {
    pub(super) fn new(
        file: File,
        metadata: ArrowReaderMetadata,
        batch_length: usize,
        admission: Option<(Arc<QuotaShare>, OwnedSemaphorePermit)>,
    ) -> Result<Self> {
        let (quota_share, permit) = admission.unzip();
        let mut cursor = Self {
            file,
            metadata,
            batch_length,
            quota_share,
            next_row_index: 0,
            reader: None,
            remaining_rows: None,
            permit,
        };
        cursor.reader = Some(cursor.open_reader()?);
        Ok(cursor)
    }

    fn open_reader(&self) -> Result<ParquetRecordBatchReader> {
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(self.file.try_clone()?, self.metadata.clone())
            .with_batch_size(self.batch_length);
        if self.next_row_index == 0 {
            return builder.build();
        }
        let (groups, mut group_index, mut offset) = (self.metadata.metadata().row_groups(), 0, self.next_row_index);
        while let Some(rest) = groups.get(group_index).and_then(|group| offset.checked_sub(group.num_rows() as usize)) {
            (group_index, offset) = (group_index + 1, rest);
        }
        builder.with_row_groups((group_index..groups.len()).collect()).with_offset(offset).build()
    }

    fn read_block(&mut self) -> Result<Option<RecordBatch>, ArrowError> {
        if let Some(share) = &self.quota_share
            && !share.wait_for_last_block(IDLE_TIMEOUT)
        {
            (self.reader, self.remaining_rows, self.permit) = (None, None, None);
            share.wait_for_last_block(Duration::MAX);
            self.permit = Some(share.admit_parquet_reader());
            self.reader = Some(self.open_reader()?);
        }
        let next_batch = self.remaining_rows.take().map(Ok).or_else(|| self.reader.as_mut()?.next());
        let Some(batch) = next_batch.transpose()? else {
            (self.reader, self.permit) = (None, None);
            return Ok(None);
        };
        let length = choose_block_length(&batch);
        self.remaining_rows = (length < batch.num_rows()).then(|| batch.slice(length, batch.num_rows() - length));
        self.next_row_index += length;
        Ok(Some(batch.slice(0, length)))
    }
}

impl Iterator for ParquetCursor {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}

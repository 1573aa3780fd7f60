//! Reads a Parquet file block by block. An import that waits for a shard closes its reader and returns its permit, and later
//! continues at the same row.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use arrow_array::cast::AsArray;
use arrow_array::{Array, ArrayRef, NullArray, RecordBatch, StructArray};
use arrow_schema::ArrowError;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder};
use parquet::errors::Result;
use tokio::sync::OwnedSemaphorePermit;

use super::arrow_to_json::choose_block_length;
use super::arrow_values::CELL_EXTENSION;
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
        let next_batch =
            self.remaining_rows.take().map(Ok).or_else(|| Some(self.reader.as_mut()?.next()?.map(compact_batch)));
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

/// Gives each nested field without a value the type `Null`, which has no buffers. A struct has the fields of all rows of the
/// file, and their unused buffers would otherwise divide `batch` into many short blocks.
fn compact_batch(batch: RecordBatch) -> RecordBatch {
    if batch.columns().iter().all(|column| column.as_struct_opt().is_none()) {
        return batch;
    }
    compact_struct(&batch.into(), false).into()
}

fn compact_struct(array: &StructArray, is_nested: bool) -> StructArray {
    let members = array.fields().iter().zip(array.columns()).map(|(field, column)| {
        let is_unused = column.null_count() == column.len() && field.extension_type_name() != Some(CELL_EXTENSION);
        let column: ArrayRef = match column.as_struct_opt() {
            _ if is_nested && is_unused => Arc::new(NullArray::new(column.len())),
            Some(column) => Arc::new(compact_struct(column, true)),
            None => return (field.clone(), column.clone()),
        };
        let field = field.as_ref().clone().with_data_type(column.data_type().clone()).with_nullable(true);
        (Arc::new(field), column)
    });
    let (fields, columns): (Vec<_>, _) = members.unzip();
    StructArray::try_new_with_length(fields.into(), columns, array.nulls().cloned(), array.len())
        .expect("each field has the type of its column")
}

impl Iterator for ParquetCursor {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block().transpose()
    }
}

#[test]
fn fields_without_values_do_not_shorten_the_blocks() {
    use crate::output::{OutputEncoder, OutputFormat, TableKind};

    let format_record = |fields: &str| format!("{{\"partition\":\"p\",\"key\":\"k\",\"value\":{{{fields}}}}}\n");
    let wide_fields = Vec::from_iter((0..990).map(|index| format!("\"{index}\":1"))).join(",");
    let text = format_record(&wide_fields) + &format_record("\"0\":1").repeat(10_000);
    let mut file = tempfile::tempfile().unwrap();
    let mut encoder = OutputEncoder::new(OutputFormat::Parquet, TableKind::Records, &std::env::temp_dir()).unwrap();
    encoder.write_lines(text.as_bytes(), &file).and_then(|()| encoder.finish(&mut file)).unwrap();
    // Only the first batch has the wide record. With 8 bytes per cell, there are over 150 blocks.
    let block_count =
        super::parquet_reader::open_parquet(file, &super::Piece::Whole, None).unwrap().0.map(Result::unwrap).count();
    assert!(block_count < 60, "{block_count}");
}

//! Converts Parquet and Arrow record batches to JSON Lines, one line for each row.

use std::collections::HashSet;
use std::fs::File;
use std::sync::Arc;

use arrow_array::{RecordBatch, RecordBatchReader, new_empty_array};
use arrow_schema::{FieldRef, Schema};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::errors::ParquetError;

use super::arrow_values::{ObjectEncoder, create_encoder};
use super::chunks::{Block, CHUNK_BYTES, JsonLines};
use super::rows::RowLayout;
use super::template::find_column;
use crate::{ClientError, Result};

pub type RecordBatches = Box<dyn RecordBatchReader + Send>;

/// Bounds a block whose size dictionary encoding hides.
const BLOCK_ROW_COUNT_MAX: usize = 2048;
/// The column in which pandas saves an index that has no name.
const PANDAS_INDEX_COLUMN: &str = "__index_level_0__";

struct Column {
    index: usize,
    field: FieldRef,
    has_declared_type: bool,
}

fn choose_block_length(row_count: usize, byte_count: usize) -> usize {
    (CHUNK_BYTES / (byte_count / row_count.max(1)).max(1)).clamp(1, BLOCK_ROW_COUNT_MAX)
}

pub(super) fn open_parquet(file: File) -> Result<RecordBatches, ParquetError> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let groups = builder.metadata().row_groups().iter();
    let lengths = groups.map(|group| choose_block_length(group.num_rows() as usize, group.total_byte_size() as usize));
    let batch_length = lengths.min().unwrap_or(1);
    Ok(Box::new(builder.with_batch_size(batch_length).build()?))
}

pub(super) fn convert_batches(file_name: String, mut batches: RecordBatches, layout: RowLayout) -> Result<JsonLines> {
    let name = file_name.clone();
    let refuse = move |message| ClientError::InvalidFile { file_name: name.clone(), message };
    let columns: Arc<[Column]> = select_columns(&batches.schema(), &layout).map_err(&refuse)?.into();
    // What `export` writes: the names, and one column that is the whole payload.
    let is_nested = !layout.is_explicit
        && !layout.converts_values()
        && columns.len() == layout.names.len() + 1
        && columns.iter().all(|column| {
            let title = column.field.name();
            title == layout.payload_field || layout.names.iter().any(|(field, _)| title == field)
        });
    let (name, mut rest, mut line_number) = (file_name.clone(), Some(RecordBatch::new_empty(batches.schema())), 1);
    let mut block_length = 0;
    let blocks = std::iter::from_fn(move || -> Option<Block> {
        let mut batch = rest.take()?;
        while batch.num_rows() == 0 {
            batch = match batches.next()?.map_err(|error| refuse(error.to_string())) {
                Ok(batch) => batch,
                Err(error) => return Some(Box::new(|_| Err(error))),
            };
            let byte_counts = batch.columns().iter().map(|array| array.to_data().get_slice_memory_size().unwrap_or(0));
            block_length = choose_block_length(batch.num_rows(), byte_counts.sum());
        }
        let length = block_length.min(batch.num_rows());
        rest = Some(batch.slice(length, batch.num_rows() - length));
        let (file_name, columns, first_line_number) = (name.clone(), columns.clone(), line_number);
        line_number += length as u64;
        Some(Box::new(move |output| {
            write_rows(&batch.slice(0, length), &columns, output).map_err(|(index, message)| ClientError::InvalidLine {
                file_name,
                line_number: first_line_number + index as u64,
                message,
            })
        }))
    });
    Ok(JsonLines::from_blocks(file_name, blocks).with_flat_layout((!is_nested).then_some(layout)))
}

/// Refuses a schema that no row could be converted from.
fn select_columns(schema: &Schema, layout: &RowLayout) -> Result<Vec<Column>, String> {
    let titles: Vec<_> = schema.fields().iter().map(|field| field.name()).collect();
    let name_indexes = layout.locate_columns(&titles)?.concat();
    let declared_indexes = layout.column_types.iter().map(|(name, _)| {
        find_column(&titles, name)
            .ok_or(format!("--column-type names the column {name:?}, which the table does not have"))
    });
    let declared_indexes: Vec<_> = declared_indexes.collect::<Result<_, _>>()?;
    let (mut columns, mut used_titles) = (Vec::new(), HashSet::new());
    for (index, field) in schema.fields().iter().enumerate() {
        let has_declared_type = declared_indexes.contains(&index);
        create_encoder(field, &new_empty_array(field.data_type()), has_declared_type).map(drop)?;
        if !used_titles.insert(field.name()) {
            return Err(format!("the table has the column {:?} more than once", field.name()));
        }
        if field.name() != PANDAS_INDEX_COLUMN || name_indexes.contains(&index) {
            columns.push(Column { index, field: field.clone(), has_declared_type });
        }
    }
    Ok(columns)
}

/// The error has the index of its row.
fn write_rows(batch: &RecordBatch, columns: &[Column], output: &mut Vec<u8>) -> Result<(), (usize, String)> {
    let columns = columns.iter().map(|column| (&column.field, batch.column(column.index), column.has_declared_type));
    let encoder = ObjectEncoder::new(columns).map_err(|message| (0, message))?;
    for index in 0..batch.num_rows() {
        encoder.write_object(index, output).map_err(|message| (index, message))?;
        output.push(b'\n');
    }
    Ok(())
}

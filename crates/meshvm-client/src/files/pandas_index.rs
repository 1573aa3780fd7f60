//! The index of a pandas DataFrame, which the metadata of its Arrow schema describes.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, RecordBatchIterator};
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaBuilder};
use serde_json::Value;

use super::RecordBatches;
use super::template::is_same_title;

/// The columns in which pandas saves the levels of an index that have no name, or the name of another column.
const LEVEL_COLUMNS: [&str; 2] = ["__index_level_0__", "__index_level_1__"];

fn parse_metadata(schema: &Schema) -> Value {
    schema.metadata().get("pandas").and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
}

/// Whether `field` is an index that only numbers the rows, as a filtered DataFrame has, or that repeats a column.
pub(super) fn is_redundant_index(schema: &Schema, field: &Field) -> bool {
    if field.name() != LEVEL_COLUMNS[0] {
        return false;
    }
    let metadata = parse_metadata(schema);
    let mut columns = metadata["columns"].as_array().into_iter().flatten();
    let has_name = columns.any(|column| column["field_name"] == LEVEL_COLUMNS[0] && !column["name"].is_null());
    has_name || field.data_type().is_integer() && schema.index_of(LEVEL_COLUMNS[1]).is_err()
}

/// Evenly spaced integers, for which pandas saves no column.
struct RangeIndex {
    name: String,
    start: i64,
    step: i64,
    length: usize,
}

fn find_named_range(schema: &Schema) -> Option<RangeIndex> {
    let metadata = parse_metadata(schema);
    let index =
        metadata["index_columns"].get(0).filter(|index| index["kind"] == "range" && !index["name"].is_null())?;
    let name = index["name"].as_str().map_or_else(|| index["name"].to_string(), str::to_owned);
    let (start, stop) = (index["start"].as_i64()?, index["stop"].as_i64()?);
    let step = index["step"].as_i64().filter(|&step| step != 0)?;
    let length = start.abs_diff(stop).div_ceil(step.unsigned_abs()) as usize;
    schema.fields().iter().all(|field| !is_same_title(field.name(), &name)).then_some(RangeIndex {
        name,
        start,
        step,
        length,
    })
}

/// Appends a named range index as a column. Like pyarrow, it ignores one whose length is not the table's: the metadata
/// of a filtered table is out of date.
pub(super) fn append_range_index(
    mut batches: RecordBatches,
    row_count: Option<usize>,
) -> Result<RecordBatches, ArrowError> {
    let schema = batches.schema();
    let Some(RangeIndex { name, start, step, length }) = find_named_range(&schema) else { return Ok(batches) };
    let (mut counted_batches, mut counted_length) = (Vec::new(), 0);
    while row_count.is_none()
        && counted_length <= length
        && let Some(batch) = batches.next().transpose()?
    {
        counted_length += batch.num_rows();
        counted_batches.push(Ok(batch));
    }
    let batches = counted_batches.into_iter().chain(batches);
    if row_count.unwrap_or(counted_length) != length {
        return Ok(Box::new(RecordBatchIterator::new(batches, schema)));
    }
    let mut builder = SchemaBuilder::from(schema.as_ref());
    builder.push(Field::new(name, DataType::Int64, false));
    let schema = Arc::new(builder.finish());
    let (batch_schema, mut values) = (schema.clone(), (0..).map(move |index| start + index * step));
    let batches = batches.map(move |batch| {
        let (_, mut columns, row_count) = batch?.into_parts();
        columns.push(Arc::new(Int64Array::from_iter_values(values.by_ref().take(row_count))) as ArrayRef);
        RecordBatch::try_new(batch_schema.clone(), columns)
    });
    Ok(Box::new(RecordBatchIterator::new(batches, schema)))
}

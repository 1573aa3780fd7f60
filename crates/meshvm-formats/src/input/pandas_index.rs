//! The index of a pandas DataFrame, which the metadata of its Arrow schema describes.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, RecordBatch, RecordBatchIterator};
use arrow_schema::{ArrowError, DataType, Field, Schema, SchemaBuilder};
use serde_json::Value;

use super::RecordBatches;
use super::template::is_same_title;

/// Each nests one more iterator.
const RANGE_LEVEL_COUNT_MAX: usize = 64;

/// Names the column in which pandas saves a level of an index that has no name, or the name of another column.
fn format_level_title(level: usize) -> String {
    format!("__index_level_{level}__")
}

fn parse_metadata(schema: &Schema) -> Value {
    schema.metadata().get("pandas").and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
}

/// Returns the column indexes of each level that has the name of another column, and of that column.
pub(super) fn list_shadowed_levels(schema: &Schema) -> Vec<[usize; 2]> {
    let metadata = parse_metadata(schema);
    let levels = metadata["index_columns"].as_array().into_iter().flatten();
    let locate_columns = |(level, index): (usize, &Value)| {
        let title = format_level_title(level);
        let mut columns = metadata["columns"].as_array().into_iter().flatten();
        let name = get_name(columns.find(|column| column["field_name"] == title).unwrap_or(index))?;
        Some([schema.index_of(&title).ok()?, schema.index_of(&name).ok()?]).filter(|_| name != title)
    };
    levels.enumerate().filter_map(locate_columns).collect()
}

/// Returns the column index of a first level that only numbers the rows, as in a filtered DataFrame, or that must repeat
/// another column.
pub(super) fn find_redundant_level(schema: &Schema) -> Option<usize> {
    let (index, field) = schema.column_with_name(&format_level_title(0))?;
    let is_row_number = field.data_type().is_integer() && schema.index_of(&format_level_title(1)).is_err();
    (is_row_number || list_shadowed_levels(schema).iter().any(|indexes| indexes[0] == index)).then_some(index)
}

fn get_name(description: &Value) -> Option<String> {
    let name = description.get("name").filter(|name| !name.is_null())?;
    Some(name.as_str().map_or_else(|| name.to_string(), str::to_owned))
}

/// Evenly spaced integers, for which pandas saves no column.
struct RangeIndex {
    name: String,
    start: i64,
    step: i64,
    length: usize,
}

fn parse_named_range(schema: &Schema, level: usize, index: &Value) -> Option<RangeIndex> {
    let name = get_name(index).filter(|_| index["kind"] == "range")?;
    let name = if schema.index_of(&name).is_ok() { format_level_title(level) } else { name };
    let (start, stop) = (index["start"].as_i64()?, index["stop"].as_i64()?);
    let step = index["step"].as_i64().filter(|&step| step != 0)?;
    let length = start.abs_diff(stop).div_ceil(step.unsigned_abs()) as usize;
    let is_name_unique = schema.fields().iter().all(|field| !is_same_title(field.name(), &name));
    is_name_unique.then_some(RangeIndex { name, start, step, length })
}

fn list_range_levels(schema: &Schema) -> Vec<RangeIndex> {
    let metadata = parse_metadata(schema);
    let levels = metadata["index_columns"].as_array().into_iter().flatten().enumerate();
    levels.filter_map(|(level, index)| parse_named_range(schema, level, index)).collect()
}

pub(super) fn has_range_level(schema: &Schema) -> bool {
    !list_range_levels(schema).is_empty()
}

pub(super) fn append_range_levels(
    batches: RecordBatches,
    row_count: Option<usize>,
) -> Result<RecordBatches, ArrowError> {
    let schema = batches.schema();
    let ranges = list_range_levels(&schema);
    if ranges.len() > RANGE_LEVEL_COUNT_MAX {
        return Err(ArrowError::SchemaError(format!("the pandas index has over {RANGE_LEVEL_COUNT_MAX} ranges")));
    }
    ranges.into_iter().try_fold(batches, |batches, range| append_range_index(batches, range, row_count))
}

/// Appends a named range index as a column. Like pyarrow, it ignores one whose length is not the table's: the metadata
/// of a filtered table is out of date.
fn append_range_index(
    mut batches: RecordBatches,
    RangeIndex { name, start, step, length }: RangeIndex,
    row_count: Option<usize>,
) -> Result<RecordBatches, ArrowError> {
    let schema = batches.schema();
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
    let field = Arc::new(Field::new(name, DataType::Int64, false));
    let append_field = move |schema: &Schema| {
        let mut builder = SchemaBuilder::from(schema);
        builder.push(field.clone());
        Arc::new(builder.finish())
    };
    let (schema, mut values) = (append_field(&schema), (0..).map(move |index| start + index * step));
    let batches = batches.map(move |batch| {
        // In a batch of a Parquet file, a field without values has the type `Null`.
        let (batch_schema, mut columns, row_count) = batch?.into_parts();
        columns.push(Arc::new(Int64Array::from_iter_values(values.by_ref().take(row_count))) as ArrayRef);
        RecordBatch::try_new(append_field(&batch_schema), columns)
    });
    Ok(Box::new(RecordBatchIterator::new(batches, schema)))
}

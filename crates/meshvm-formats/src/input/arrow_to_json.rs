//! Converts Arrow record batches to JSON Lines, one line for each row.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use arrow_array::cast::AsArray;
use arrow_array::{Array, OffsetSizeTrait, RecordBatch, RecordBatchReader, new_empty_array};
use arrow_schema::{DataType, FieldRef, Schema};

use super::arrow_values::{ObjectEncoder, TextUse, create_encoder, has_cell_type};
use super::chunks::{Block, CHUNK_BYTES, JsonLines, NameDecimals};
use super::csv_columns::DecimalSeparator;
use super::pandas_index::{append_range_levels, find_redundant_level, list_shadowed_levels};
use super::quota::QuotaShare;
use super::rows::RowLayout;
use super::template::find_column;
use crate::shape::get_shape_title;
use crate::{ColumnType, FormatError, Result};

/// What a block is charged to a quota: the length of the largest record.
const CHARGED_BLOCK_BYTES: usize = 4 << 20;

pub type RecordBatches = Box<dyn RecordBatchReader + Send>;

pub(super) const BLOCK_ROW_COUNT_MAX: usize = 2048;

struct Column {
    index: usize,
    field: FieldRef,
    text_use: TextUse,
    /// The index of the column with the shapes of its values.
    shape_index: Option<usize>,
}

pub(super) fn choose_block_length(batch: &RecordBatch) -> usize {
    let mut length = batch.num_rows().min(BLOCK_ROW_COUNT_MAX);
    loop {
        let byte_count: usize = batch.columns().iter().map(|array| measure_array(&array.slice(0, length))).sum();
        if length == 1 || byte_count < 2 * CHUNK_BYTES {
            return length;
        }
        length = (length * CHUNK_BYTES / byte_count).max(1);
    }
}

/// Returns the size of the values of `array`. A value that several elements share counts for each.
fn measure_array(array: &dyn Array) -> usize {
    fn get_range<Offset: OffsetSizeTrait>(offsets: &[Offset]) -> Range<usize> {
        offsets[0].as_usize()..offsets[offsets.len() - 1].as_usize()
    }
    let measure_range =
        |values: &dyn Array, range: Range<usize>| measure_array(&values.slice(range.start, range.len()));
    let value_bytes = match array.data_type() {
        DataType::Utf8View => array.as_string_view().lengths().map(|length| length as usize).sum(),
        DataType::BinaryView => array.as_binary_view().lengths().map(|length| length as usize).sum(),
        DataType::Struct(_) => array.as_struct().columns().iter().map(|column| measure_array(column)).sum(),
        DataType::List(_) => {
            measure_range(array.as_list::<i32>().values(), get_range(array.as_list::<i32>().offsets()))
        }
        DataType::LargeList(_) => {
            measure_range(array.as_list::<i64>().values(), get_range(array.as_list::<i64>().offsets()))
        }
        DataType::Map(..) => measure_range(array.as_map().entries(), get_range(array.as_map().offsets())),
        DataType::Dictionary(..) => {
            let values = array.as_any_dictionary().values();
            values.get_buffer_memory_size() / values.len().max(1) * array.len()
        }
        _ => array.to_data().get_slice_memory_size().unwrap_or(0),
    };
    array.len() + value_bytes
}

/// `row_count` is that of all `batches`, if it is known.
pub(super) fn convert_batches(
    file_name: String,
    batches: RecordBatches,
    row_count: Option<usize>,
    mut layout: RowLayout,
    quota_share: Option<Arc<QuotaShare>>,
) -> Result<JsonLines> {
    let name = file_name.clone();
    let refuse = move |message| FormatError::InvalidFile { file_name: name.clone(), message };
    // A range index is no name column: after a sort in Arrow, it would give each row the key of another.
    layout
        .locate_columns(&layout.append_path_titles(batches.schema().fields().iter().map(|field| field.name())))
        .map_err(&refuse)?;
    let mut batches = append_range_levels(batches, row_count).map_err(|error| refuse(error.to_string()))?;
    let columns: Arc<[Column]> = select_columns(&batches.schema(), &layout).map_err(&refuse)?.into();
    layout.detect_payload_column(&Vec::from_iter(columns.iter().map(|column| column.field.name().as_str())));
    layout.decimal_titles = list_titles(&columns, "decimal", DataType::is_decimal);
    layout.float32_titles = list_titles(&columns, "float32", |data_type| *data_type == DataType::Float32);
    check_mixed_decimals(&columns, &layout).map_err(&refuse)?;
    let classify_column = |Column { field, .. }: &Column| {
        if !layout.is_name_column(field.name())
            || !(get_value_type(field).is_decimal() || has_cell_type(field, "decimal"))
        {
            NameDecimals::None
        } else if layout.names.iter().any(|(_, template)| template.may_append_digit(field.name())) {
            NameDecimals::Undelimited
        } else {
            NameDecimals::Delimited
        }
    };
    let name_decimals = columns.iter().map(classify_column).max().unwrap_or(NameDecimals::None);
    let shadowed_levels = list_shadowed_levels(&batches.schema());
    let has_options = layout.is_explicit || layout.converts_values() || !layout.path_columns.is_empty();
    let (name, mut rest) = (file_name.clone(), Some(RecordBatch::new_empty(batches.schema())));
    let mut line_number = layout.first_line_number;
    let blocks = std::iter::from_fn(move || -> Option<Block> {
        let mut batch = rest.take()?;
        while batch.num_rows() == 0 {
            // An empty slice would keep the pages of a Parquet reader that waits.
            drop(batch);
            let next_batch = batches.next()?.map_err(|error| error.to_string());
            batch = match next_batch.and_then(|batch| check_shadowed_levels(batch, &shadowed_levels)).map_err(&refuse) {
                Ok(batch) => batch,
                Err(error) => return Some(Box::new(|_| Err(error))),
            };
        }
        if let Some(share) = &quota_share {
            share.finish_block(share.admit_block(0), CHARGED_BLOCK_BYTES);
        }
        let length = choose_block_length(&batch);
        rest = Some(batch.slice(length, batch.num_rows() - length));
        let (file_name, columns, first_line_number) = (name.clone(), columns.clone(), line_number);
        line_number += length as u64;
        Some(Box::new(move |output| {
            write_rows(&batch.slice(0, length), &columns, output).map_err(|(index, message)| FormatError::InvalidLine {
                file_name,
                line_number: first_line_number + index as u64,
                message,
            })
        }))
    });
    let mut lines = JsonLines::from_blocks(file_name, blocks);
    lines.is_table = true;
    lines.name_decimals = name_decimals;
    Ok(lines.with_flat_layout((!layout.has_payload_column || has_options).then_some(layout)))
}

fn get_value_type(field: &FieldRef) -> &DataType {
    if let DataType::Dictionary(_, value_type) = field.data_type() { value_type } else { field.data_type() }
}

/// Returns the titles of the `columns` whose values have a type for which `is_selected` holds.
fn list_titles(columns: &[Column], cell_type: &str, is_selected: fn(&DataType) -> bool) -> Vec<String> {
    let has_selected_type = |Column { field, .. }: &&Column| {
        is_selected(get_value_type(field)) || has_cell_type(field, cell_type) && !is_mixed(field)
    };
    columns.iter().filter(has_selected_type).map(|column| column.field.name().clone()).collect()
}

/// Decimals are passed as strings, so they cannot be told from the text in the same column.
fn is_mixed(field: &FieldRef) -> bool {
    has_cell_type(field, "decimal") && has_cell_type(field, "str")
}

/// Refuses the options that treat a decimal and text differently.
fn check_mixed_decimals(columns: &[Column], layout: &RowLayout) -> Result<(), String> {
    for Column { field, .. } in columns.iter().filter(|column| is_mixed(&column.field)) {
        let is_converted = |(name, column_type): &(String, ColumnType)| {
            *column_type != ColumnType::Str && find_column(&[field.name()], name).is_some()
        };
        if layout.decimal_separator == Some(DecimalSeparator::Comma) && layout.column_types.iter().any(is_converted)
            || layout.null_markers.iter().any(|marker| marker.parse().is_ok_and(f64::is_finite))
        {
            return Err(format!("the column {:?} has both decimals and text; convert it to one of them", field.name()));
        }
    }
    Ok(())
}

/// Refuses a schema that no row could be converted from.
fn select_columns(schema: &Schema, layout: &RowLayout) -> Result<Vec<Column>, String> {
    let titles: Vec<_> = schema.fields().iter().map(|field| field.name()).collect();
    let known_titles = layout.append_path_titles(titles.iter().copied());
    let name_indexes = layout.locate_columns(&known_titles)?.concat();
    let declared_indexes = layout.column_types.iter().map(|(name, _)| {
        find_column(&known_titles, name)
            .ok_or(format!("--column-type names the column {name:?}, which the table does not have"))
    });
    let declared_indexes: Vec<_> = declared_indexes.collect::<Result<_, _>>()?;
    let shape_indexes = Vec::from_iter(titles.iter().map(|title| schema.index_of(get_shape_title(title)?).ok()));
    let omitted_indexes: HashSet<_> =
        shape_indexes.iter().flatten().copied().chain(find_redundant_level(schema)).collect();
    let (mut columns, mut used_titles) = (Vec::new(), HashSet::new());
    for (index, field) in schema.fields().iter().enumerate() {
        let text_use = match (declared_indexes.contains(&index), name_indexes.contains(&index)) {
            (true, _) => TextUse::Always,
            (false, true) => TextUse::BeyondInt64,
            (false, false) => TextUse::Never,
        };
        create_encoder(field, &new_empty_array(field.data_type()), text_use).map(drop)?;
        if !used_titles.insert(field.name()) {
            return Err(format!("the table has the column {:?} more than once", field.name()));
        }
        if !omitted_indexes.contains(&index) || name_indexes.contains(&index) {
            columns.push(Column { index, field: field.clone(), text_use, shape_index: shape_indexes[index] });
        }
    }
    Ok(columns)
}

/// A name that a pandas index and a column share must have one meaning. `7` and `"7"` are the same key.
fn check_shadowed_levels(batch: RecordBatch, shadowed_levels: &[[usize; 2]]) -> Result<RecordBatch, String> {
    for indexes in shadowed_levels {
        let name = batch.schema_ref().field(indexes[1]).name();
        let fields = indexes.map(|index| Arc::new(batch.schema_ref().field(index).clone().with_name(name)));
        let encode_column = |side: usize| {
            ObjectEncoder::new([(&fields[side], batch.column(indexes[side]), TextUse::BeyondInt64)].into_iter())
        };
        let encoders = [encode_column(0)?, encode_column(1)?];
        for row_index in 0..batch.num_rows() {
            let mut cells = [Vec::new(), Vec::new()];
            for (encoder, cell) in encoders.iter().zip(&mut cells) {
                encoder.write_object(row_index, cell)?;
                cell.retain(|&byte| byte != b'"');
            }
            if cells[0] != cells[1] {
                return Err(format!("the pandas index and the column {name:?} differ; rename one, or drop the index"));
            }
        }
    }
    Ok(batch)
}

/// The error has the index of its row.
fn write_rows(batch: &RecordBatch, columns: &[Column], output: &mut Vec<u8>) -> Result<(), (usize, String)> {
    let fields = columns.iter().map(|column| (&column.field, batch.column(column.index), column.text_use));
    let mut encoder = ObjectEncoder::new(fields).map_err(|message| (0, message))?;
    for (position, column) in columns.iter().enumerate() {
        if let Some(index) = column.shape_index {
            encoder
                .apply_shapes(
                    position,
                    batch.column(column.index),
                    batch.schema_ref().field(index),
                    batch.column(index),
                )
                .map_err(|message| (0, message))?;
        }
    }
    for index in 0..batch.num_rows() {
        encoder.write_object(index, output).map_err(|message| (index, message))?;
        output.push(b'\n');
    }
    Ok(())
}

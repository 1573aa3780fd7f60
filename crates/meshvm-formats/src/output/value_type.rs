//! The Arrow type that holds a set of JSON values, exactly or together with their [shapes](crate::shape).

use std::sync::Arc;

use arrow_array::builder::{NullBufferBuilder, OffsetBufferBuilder, StringBuilder};
use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, ListArray, NullArray, StringArray, StructArray};
use arrow_schema::extension::Json;
use arrow_schema::{DataType, Field, Fields};
use meshvm_document::{DocumentError, Item, NIL, Reader, read_item, read_str, write_json, write_json_string};

use crate::shape::{EXACT_SHAPE, INTEGER_SHAPE};

/// Deeper values, and dicts with more fields at all their levels together, are JSON text.
pub(super) const DEPTH_MAX: usize = 16;
pub(super) const FIELD_COUNT_MAX: usize = 1000;
/// A null or a dict takes a cell in each field of its struct. A batch is divided to stay below this, but a list cannot be,
/// so lists with more cells in a batch are JSON text. Dicts that have all fields stay below this.
pub(super) const CELL_COUNT_MAX: usize = 1 << 21;
/// The rows that fit into `CELL_COUNT_MAX` however many fields they have.
pub(super) const WIDE_BATCH_ROW_COUNT: usize = CELL_COUNT_MAX / FIELD_COUNT_MAX;
/// A float holds every integer up to this.
pub(super) const EXACT_INTEGER_MAX: u64 = 1 << f64::MANTISSA_DIGITS;

#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub(super) enum ValueType {
    #[default]
    Null,
    Bool,
    Int,
    /// Integers of which some exceed `EXACT_INTEGER_MAX`.
    LongInt,
    Float,
    /// Integers and floats, as floats.
    Number,
    Str,
    /// The type of the elements, their count in the current batch, and the highest count in an earlier one.
    List(Box<Self>, usize, usize),
    /// The keys of all dicts, and whether some dict lacks one or has another order.
    Struct(Vec<(String, Self)>, bool),
    /// Values of several types, as JSON text.
    Json,
}

/// Searches from `expected_index` on, because most dicts have their keys in one order.
pub(super) fn find_field(fields: &[(String, ValueType)], key: &[u8], expected_index: usize) -> Option<usize> {
    (expected_index..fields.len()).chain(0..expected_index).find(|&index| fields[index].0.as_bytes() == key)
}

/// DuckDB takes a struct whose only field has no name for a tuple, and cannot read a file in which one is nested.
pub(super) fn is_tuple(fields: &[(String, ValueType)]) -> bool {
    matches!(fields, [(name, _)] if name.is_empty())
}

pub(super) fn read_key<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DocumentError> {
    let Item::Str(key) = reader.read_item()? else { unreachable!("`encode_json_fields` writes only string keys") };
    Ok(key)
}

impl ValueType {
    /// Widens the type so that it also holds `document`, which is nested `depth` deep.
    pub(super) fn include_value(&mut self, document: &[u8], depth: usize) -> Result<(), DocumentError> {
        let mut reader = Reader::new(document);
        let (item, is_first) = (reader.read_item()?, matches!(self, Self::Null));
        if is_first {
            *self = match item {
                Item::Nil => Self::Null,
                Item::Bool(_) => Self::Bool,
                Item::Int(_) => Self::Int,
                Item::Float(_) => Self::Float,
                Item::Str(_) => Self::Str,
                Item::Array(_) if depth < DEPTH_MAX => Self::List(Box::new(Self::Null), 0, 0),
                Item::Map(_) if depth < DEPTH_MAX => Self::Struct(Vec::new(), false),
                _ => Self::Json,
            };
        }
        match (&mut *self, item) {
            (Self::Int, Item::Int(value)) if value.unsigned_abs() > EXACT_INTEGER_MAX => *self = Self::LongInt,
            (Self::Json, _)
            | (_, Item::Nil)
            | (Self::Bool, Item::Bool(_))
            | (Self::Int | Self::LongInt, Item::Int(_))
            | (Self::Float | Self::Number, Item::Float(_))
            | (Self::Str, Item::Str(_)) => {}
            (Self::Int, Item::Float(_)) => *self = Self::Number,
            (Self::Float | Self::Number, Item::Int(value)) if value.unsigned_abs() <= EXACT_INTEGER_MAX => {
                *self = Self::Number
            }
            (Self::List(element_type, element_count, _), Item::Array(count)) => {
                *element_count += count;
                (0..count).try_for_each(|_| element_type.include_value(reader.read_value()?, depth + 1))?;
            }
            (Self::Struct(fields, has_varying_keys), Item::Map(count)) => {
                let mut next_index = 0;
                *has_varying_keys |= !is_first && count != fields.len();
                for position in 0..count {
                    let key = read_key(&mut reader)?;
                    let index = find_field(fields, key, next_index).unwrap_or(fields.len());
                    if index == FIELD_COUNT_MAX {
                        *self = Self::Json;
                        break;
                    } else if index == fields.len() {
                        fields.push((String::from_utf8_lossy(key).into_owned(), Self::Null));
                    }
                    *has_varying_keys |= index != position;
                    fields[index].1.include_value(reader.read_value()?, depth + 1)?;
                    next_index = index + 1;
                }
            }
            _ => *self = Self::Json,
        }
        Ok(())
    }

    /// Ends a batch, and widens the values whose columns would take far more memory than their text, the innermost
    /// and largest first. No batch has more than `value_count` values. Returns the number of leaf columns and of cells.
    pub(super) fn limit_columns(&mut self, value_count: usize) -> (usize, usize) {
        let scalar_size = (1, value_count);
        match self {
            Self::List(element_type, element_count, earlier_count) => {
                *earlier_count = std::mem::take(element_count).max(*earlier_count);
                let (leaf_count, cell_count) = element_type.limit_columns(*earlier_count);
                // In Parquet, a null or empty list also takes a cell in each leaf column.
                if leaf_count * value_count <= CELL_COUNT_MAX {
                    return (leaf_count, cell_count.max(leaf_count * value_count));
                }
                *self = Self::Json;
                scalar_size
            }
            Self::Struct(fields, _) if is_tuple(fields) => {
                *self = Self::Json;
                scalar_size
            }
            Self::Struct(fields, _) => {
                let mut sizes = Vec::from_iter(fields.iter_mut().map(|field| field.1.limit_columns(value_count)));
                loop {
                    let (leaf_count, cell_count) =
                        sizes.iter().fold((0, 0), |sum, size| (sum.0 + size.0, sum.1 + size.1));
                    if leaf_count <= 1 || leaf_count <= FIELD_COUNT_MAX && cell_count <= CELL_COUNT_MAX {
                        return (leaf_count.max(1), cell_count.max(value_count));
                    }
                    let measure =
                        |&index: &usize| if leaf_count > FIELD_COUNT_MAX { sizes[index].0 } else { sizes[index].1 };
                    let nested_indexes = (0..sizes.len()).filter(|&index| sizes[index] != scalar_size);
                    let Some(index) = nested_indexes.max_by_key(measure) else { break };
                    (fields[index].1, sizes[index]) = (Self::Json, scalar_size);
                }
                *self = Self::Json;
                scalar_size
            }
            _ => scalar_size,
        }
    }

    /// Whether the array of this type differs from some of its values.
    pub(super) fn needs_shapes(&self) -> bool {
        match self {
            Self::Number => true,
            Self::List(element_type, ..) => element_type.needs_shapes(),
            Self::Struct(fields, has_varying_keys) => {
                *has_varying_keys || fields.iter().any(|field| field.1.needs_shapes())
            }
            _ => false,
        }
    }

    /// Reads a value and appends its shape. Returns whether that is another than `EXACT_SHAPE`.
    fn write_shape(&self, reader: &mut Reader<'_>, output: &mut Vec<u8>) -> Result<bool, DocumentError> {
        let start = output.len();
        let mut has_shape = false;
        match self {
            Self::Number if let Item::Int(_) = reader.read_item()? => {
                output.extend_from_slice(INTEGER_SHAPE);
                has_shape = true;
            }
            Self::Number => {}
            Self::List(element_type, ..) => {
                let count = if let Item::Array(count) = reader.read_item()? { count } else { 0 };
                output.push(b'[');
                for position in 0..count {
                    output.extend((position > 0).then_some(b','));
                    has_shape |= element_type.write_shape(reader, output)?;
                }
                output.push(b']');
            }
            Self::Struct(fields, _) if let Item::Map(count) = reader.read_item()? => {
                let mut next_index = 0;
                output.push(b'{');
                for position in 0..count {
                    let index = find_field(fields, read_key(reader)?, next_index).expect("each key is a field");
                    output.extend((position > 0).then_some(b','));
                    write_json_string(&fields[index].0, output);
                    output.push(b':');
                    has_shape |= fields[index].1.write_shape(reader, output)? || index != position;
                    next_index = index + 1;
                }
                output.push(b'}');
                has_shape |= count != fields.len();
            }
            Self::Struct(..) => {}
            _ => _ = reader.read_value()?,
        }
        if !has_shape {
            output.truncate(start);
            output.extend_from_slice(EXACT_SHAPE);
        }
        Ok(has_shape)
    }

    /// Has a null for each of `documents` that `build_array` holds exactly.
    pub(super) fn build_shapes(&self, documents: &[&[u8]]) -> Result<ArrayRef, DocumentError> {
        build_texts(documents, |document, text| self.write_shape(&mut Reader::new(document), text))
    }

    pub(super) fn create_field(&self, name: &str) -> Field {
        let data_type = match self {
            Self::Null => DataType::Null,
            Self::Bool => DataType::Boolean,
            Self::Int | Self::LongInt => DataType::Int64,
            Self::Float | Self::Number => DataType::Float64,
            Self::Str => DataType::Utf8,
            Self::List(element_type, ..) => DataType::List(element_type.create_field("element").into()),
            Self::Struct(fields, _) if !fields.is_empty() => DataType::Struct(create_fields(fields)),
            // Parquet has no struct without fields.
            Self::Json | Self::Struct(..) => {
                return Field::new(name, DataType::Utf8, true).with_extension_type(Json::default());
            }
        };
        Field::new(name, data_type, true)
    }

    /// Each of `documents` must have been passed to `include_value`.
    pub(super) fn build_array(&self, documents: &[&[u8]]) -> Result<ArrayRef, DocumentError> {
        macro_rules! collect_items {
            ($array:ty, $($item:pat => $value:expr),+) => {
                Arc::new(<$array>::from_iter(documents.iter().map(|document| match read_item(document) {
                    $(Ok($item) => Some($value),)+
                    _ => None,
                })))
            };
        }
        let build_nulls = || {
            let mut nulls = NullBufferBuilder::new(documents.len());
            documents.iter().for_each(|&document| nulls.append(document != NIL));
            nulls.finish()
        };
        Ok(match self {
            Self::Null => Arc::new(NullArray::new(documents.len())),
            Self::Bool => collect_items!(BooleanArray, Item::Bool(value) => value),
            Self::Int | Self::LongInt => collect_items!(Int64Array, Item::Int(value) => value),
            Self::Float | Self::Number => {
                collect_items!(Float64Array, Item::Float(value) => value, Item::Int(value) => value as f64)
            }
            Self::Str => Arc::new(StringArray::from_iter(documents.iter().map(|document| read_str(document).ok()))),
            Self::List(element_type, ..) => {
                let (mut offsets, mut elements) = (OffsetBufferBuilder::new(documents.len()), Vec::new());
                for document in documents {
                    let mut reader = Reader::new(document);
                    let count = if let Item::Array(count) = reader.read_item()? { count } else { 0 };
                    (0..count).try_for_each(|_| reader.read_value().map(|element| elements.push(element)))?;
                    offsets.push_length(count);
                }
                let (field, values) = (element_type.create_field("element"), element_type.build_array(&elements)?);
                Arc::new(ListArray::new(field.into(), offsets.finish(), values, build_nulls()))
            }
            Self::Struct(fields, _) if !fields.is_empty() => {
                let columns = fields.iter().zip(split_columns(fields, documents)?);
                let arrays = columns.map(|(field, column)| field.1.build_array(&column)).collect::<Result<_, _>>()?;
                Arc::new(StructArray::new(create_fields(fields), arrays, build_nulls()))
            }
            Self::Json | Self::Struct(..) => {
                build_texts(documents, |document, text| write_json(document, text).map(|()| document != NIL))?
            }
        })
    }
}

fn create_fields(fields: &[(String, ValueType)]) -> Fields {
    fields.iter().map(|(name, field_type)| field_type.create_field(name)).collect()
}

/// `write_text` returns false for a null.
fn build_texts(
    documents: &[&[u8]],
    write_text: impl Fn(&[u8], &mut Vec<u8>) -> Result<bool, DocumentError>,
) -> Result<ArrayRef, DocumentError> {
    let (mut strings, mut json) = (StringBuilder::new(), Vec::new());
    for document in documents {
        json.clear();
        strings.append_option(write_text(document, &mut json)?.then(|| str::from_utf8(&json).expect("JSON is UTF-8")));
    }
    Ok(Arc::new(strings.finish()))
}

/// Returns the documents of each of `fields`, with a null where one of `documents` is not a dict or lacks the field.
pub(super) fn split_columns<'a>(
    fields: &[(String, ValueType)],
    documents: &[&'a [u8]],
) -> Result<Vec<Vec<&'a [u8]>>, DocumentError> {
    let mut columns = vec![vec![NIL; documents.len()]; fields.len()];
    for (row_index, document) in documents.iter().enumerate() {
        let (mut reader, mut next_index) = (Reader::new(document), 0);
        let Item::Map(count) = reader.read_item()? else { continue };
        for _ in 0..count {
            let index = find_field(fields, read_key(&mut reader)?, next_index).expect("each key is a field");
            columns[index][row_index] = reader.read_value()?;
            next_index = index + 1;
        }
    }
    Ok(columns)
}

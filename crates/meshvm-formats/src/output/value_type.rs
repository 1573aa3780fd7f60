//! The Arrow type that holds a set of JSON values exactly.

use std::sync::Arc;

use arrow_array::builder::{NullBufferBuilder, OffsetBufferBuilder, StringBuilder};
use arrow_array::{ArrayRef, BooleanArray, Float64Array, Int64Array, ListArray, NullArray, StringArray, StructArray};
use arrow_schema::extension::Json;
use arrow_schema::{DataType, Field, Fields};
use meshvm_document::{DocumentError, Item, NIL, Reader, read_item, read_map, read_str, write_json};

/// Deeper values, and dicts with more fields at all their levels together, are JSON text.
const DEPTH_MAX: usize = 16;
const FIELD_COUNT_MAX: usize = 1000;
/// A null in a column of dicts takes a cell in each of their fields. Dicts with more of those in a batch are JSON text.
const NULL_CELL_COUNT_MAX: usize = 1 << 20;

pub(super) enum ValueType {
    /// The number of values in the current batch, and the highest in an earlier one.
    Null(usize, usize),
    Bool,
    Int,
    Float,
    Str,
    /// The type of the elements, and the null or empty lists in the current batch.
    List(Box<Self>, usize),
    /// Dicts with the same keys in the same order, and the nulls among them in the current batch. A struct could not
    /// tell a missing key from a null.
    Struct(Vec<(String, Self)>, usize),
    /// Values of several types, as JSON text.
    Json,
}

impl ValueType {
    /// Widens the type so that it also holds `document`, which is nested `depth` deep.
    pub(super) fn include_value(&mut self, document: &[u8], depth: usize) -> Result<(), DocumentError> {
        let mut reader = Reader::new(document);
        let item = reader.read_item()?;
        if let Self::Null(count, earlier_count) = *self {
            let null_count = count.max(earlier_count);
            *self = match item {
                Item::Nil => Self::Null(count + 1, earlier_count),
                Item::Bool(_) => Self::Bool,
                Item::Int(_) => Self::Int,
                Item::Float(_) => Self::Float,
                Item::Str(_) => Self::Str,
                Item::Array(_) if depth < DEPTH_MAX => Self::List(Box::new(Self::Null(0, 0)), null_count),
                Item::Map(1..=FIELD_COUNT_MAX) if depth < DEPTH_MAX => {
                    let fields = read_map(document)?.map(|entry| Ok((entry?.0.to_owned(), Self::Null(0, 0))));
                    Self::Struct(fields.collect::<Result<_, DocumentError>>()?, null_count)
                }
                _ => Self::Json,
            };
        }
        match (&mut *self, item) {
            (Self::Struct(_, null_count), Item::Nil) | (Self::List(_, null_count), Item::Nil | Item::Array(0)) => {
                *null_count += 1
            }
            (Self::Json, _)
            | (_, Item::Nil)
            | (Self::Bool, Item::Bool(_))
            | (Self::Int, Item::Int(_))
            | (Self::Float, Item::Float(_))
            | (Self::Str, Item::Str(_)) => {}
            (Self::List(element_type, _), Item::Array(count)) => {
                (0..count).try_for_each(|_| element_type.include_value(reader.read_value()?, depth + 1))?;
            }
            (Self::Struct(fields, _), Item::Map(count)) if count == fields.len() => {
                for (name, field_type) in fields {
                    if reader.read_item()? != Item::Str(name.as_bytes()) {
                        *self = Self::Json;
                        break;
                    }
                    field_type.include_value(reader.read_value()?, depth + 1)?;
                }
            }
            _ => *self = Self::Json,
        }
        Ok(())
    }

    /// Ends a batch, and widens the structs whose columns would take far more memory than their values. Returns the
    /// number of leaf columns, and of the cells that null dicts have in them.
    pub(super) fn limit_columns(&mut self) -> (usize, usize) {
        let ((leaf_count, cell_count), null_count) = match self {
            Self::List(element_type, null_count) => (element_type.limit_columns(), null_count),
            Self::Struct(fields, null_count) => {
                let counts = fields.iter_mut().map(|(_, field_type)| field_type.limit_columns());
                (counts.fold((0, 0), |sum, counts| (sum.0 + counts.0, sum.1 + counts.1)), null_count)
            }
            Self::Null(count, earlier_count) => {
                *earlier_count = std::mem::take(count).max(*earlier_count);
                return (1, 0);
            }
            _ => return (1, 0),
        };
        let cell_count = cell_count + std::mem::take(null_count) * (leaf_count - 1);
        if leaf_count <= FIELD_COUNT_MAX && cell_count <= NULL_CELL_COUNT_MAX {
            return (leaf_count, cell_count);
        }
        *self = Self::Json;
        (1, 0)
    }

    pub(super) fn create_field(&self, name: &str) -> Field {
        let data_type = match self {
            Self::Null(..) => DataType::Null,
            Self::Bool => DataType::Boolean,
            Self::Int => DataType::Int64,
            Self::Float => DataType::Float64,
            Self::Str => DataType::Utf8,
            Self::List(element_type, _) => DataType::List(element_type.create_field("element").into()),
            Self::Struct(fields, _) => DataType::Struct(create_fields(fields)),
            Self::Json => return Field::new(name, DataType::Utf8, true).with_extension_type(Json::default()),
        };
        Field::new(name, data_type, true)
    }

    /// Each of `documents` must have been passed to `include_value`.
    pub(super) fn build_array(&self, documents: &[&[u8]]) -> Result<ArrayRef, DocumentError> {
        macro_rules! collect_items {
            ($array:ty, $variant:path) => {
                Arc::new(<$array>::from_iter(documents.iter().map(|document| match read_item(document) {
                    Ok($variant(value)) => Some(value),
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
            Self::Null(..) => Arc::new(NullArray::new(documents.len())),
            Self::Bool => collect_items!(BooleanArray, Item::Bool),
            Self::Int => collect_items!(Int64Array, Item::Int),
            Self::Float => collect_items!(Float64Array, Item::Float),
            Self::Str => Arc::new(StringArray::from_iter(documents.iter().map(|document| read_str(document).ok()))),
            Self::Json => {
                let (mut strings, mut json) = (StringBuilder::new(), Vec::new());
                for &document in documents {
                    json.clear();
                    write_json(document, &mut json)?;
                    strings.append_option((document != NIL).then(|| str::from_utf8(&json).expect("JSON is UTF-8")));
                }
                Arc::new(strings.finish())
            }
            Self::List(element_type, _) => {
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
            Self::Struct(fields, _) => {
                Arc::new(StructArray::new(create_fields(fields), build_columns(fields, documents)?, build_nulls()))
            }
        })
    }
}

pub(super) fn create_fields(fields: &[(String, ValueType)]) -> Fields {
    fields.iter().map(|(name, field_type)| field_type.create_field(name)).collect()
}

/// Returns an array for each of `fields`, with a null where a document is not a dict or lacks the field.
pub(super) fn build_columns(
    fields: &[(String, ValueType)],
    documents: &[&[u8]],
) -> Result<Vec<ArrayRef>, DocumentError> {
    let mut columns = vec![vec![NIL; documents.len()]; fields.len()];
    for (row_index, document) in documents.iter().enumerate() {
        let mut reader = Reader::new(document);
        let Item::Map(count) = reader.read_item()? else { continue };
        for position in 0..count {
            let key = reader.read_item()?;
            let mut indexes = (position..fields.len()).chain(0..position);
            let index =
                indexes.find(|&index| key == Item::Str(fields[index].0.as_bytes())).expect("each key is a field");
            columns[index][row_index] = reader.read_value()?;
        }
    }
    fields.iter().zip(columns).map(|((_, field_type), column)| field_type.build_array(&column)).collect()
}

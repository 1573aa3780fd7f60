//! One schema for records that several processes write: inferred in parts and merged, or declared by the user.

use meshvm_document::{DocumentError, Item, Reader};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::value_type::{
    CELL_COUNT_MAX, DEPTH_MAX, EXACT_INTEGER_MAX, FIELD_COUNT_MAX, ValueType, WIDE_BATCH_ROW_COUNT, find_field,
    is_tuple, read_key,
};

/// The type of the column `value`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecordSchema {
    pub(super) value_type: ValueType,
    batch_row_count_max: usize,
    /// The Parquet columns of an inferred type. A declared one has 0, and each value is checked against it.
    leaf_count: usize,
}

/// Counts the rows of a batch. Inference and encoding must have the same batches, for which it bounds the memory.
pub(super) struct BatchMeter {
    bytes_max: usize,
    byte_count: usize,
    row_count: usize,
}

impl BatchMeter {
    pub(super) fn new(bytes_max: usize) -> Self {
        Self { bytes_max, byte_count: 0, row_count: 0 }
    }

    /// Returns the row count of the batch if this record ends it.
    pub(super) fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Option<usize> {
        self.byte_count += partition.len() + key.len() + document.len();
        self.row_count += 1;
        (self.byte_count >= self.bytes_max).then(|| std::mem::replace(self, Self::new(self.bytes_max)).row_count)
    }
}

pub struct SchemaInference {
    schema: RecordSchema,
    batch: BatchMeter,
}

impl SchemaInference {
    /// `batch_bytes` must be that of the [`super::PartEncoder`] that gets the same records.
    pub fn new(batch_bytes: usize) -> Self {
        Self { schema: RecordSchema::default(), batch: BatchMeter::new(batch_bytes) }
    }

    pub fn add_record(&mut self, partition: &str, key: &str, document: &[u8]) -> Result<(), DocumentError> {
        self.schema.value_type.include_value(document, 0)?;
        self.batch.add_record(partition, key, document).into_iter().for_each(|count| self.schema.end_batch(count));
        Ok(())
    }

    pub fn finish(mut self) -> RecordSchema {
        self.schema.end_batch(self.batch.row_count);
        self.schema
    }
}

impl RecordSchema {
    /// Widens this inferred schema so that it also holds the values of `other`.
    pub fn merge(&mut self, other: Self) {
        self.value_type = merge_types(std::mem::take(&mut self.value_type), other.value_type);
        self.end_batch(other.batch_row_count_max);
    }

    fn end_batch(&mut self, row_count: usize) {
        self.batch_row_count_max = self.batch_row_count_max.max(row_count);
        self.leaf_count = self.value_type.limit_columns(self.batch_row_count_max.min(WIDE_BATCH_ROW_COUNT)).0;
    }

    /// Inverts [`Self::describe`]. The schema holds dicts with fewer keys, and integers as floats.
    pub fn declare(description: &Value) -> Result<Self, String> {
        let value_type = parse_type(description, "value", 0)?;
        match count_leaves(&value_type) {
            0..=FIELD_COUNT_MAX => Ok(Self { value_type, ..Self::default() }),
            count => Err(format!("the schema has {count} fields, but the limit is {FIELD_COUNT_MAX}")),
        }
    }

    /// Returns the name of a type, a list with the type of the elements, or an object with the types of the fields.
    pub fn describe(&self) -> Value {
        describe_type(&self.value_type)
    }

    /// Returns about the number of cells that `document` takes in the columns, or why it does not fit.
    pub(super) fn check_value(&self, document: &[u8]) -> Result<usize, String> {
        if self.leaf_count > 0 {
            return Ok(self.leaf_count);
        }
        match count_cells(&self.value_type, &mut Reader::new(document)) {
            Ok(count @ 0..=CELL_COUNT_MAX) => Ok(count),
            Ok(count) => Err(format!(
                "value takes {count} cells, but the limit is {CELL_COUNT_MAX}; declare its lists as \"json\""
            )),
            Err(Mismatch(message)) => Err(format!("value{message}")),
        }
    }
}

fn merge_types(left: ValueType, right: ValueType) -> ValueType {
    use ValueType::{Bool, Float, Int, Json, List, LongInt, Null, Number, Str, Struct};
    match (left, right) {
        (Null, other) | (other, Null) | (other @ Bool, Bool) | (other @ Str, Str) => other,
        (other @ Int, Int) | (other @ Float, Float) => other,
        (Int | LongInt, Int | LongInt) => LongInt,
        (Int | Float | Number, Int | Float | Number) => Number,
        (List(left, _, left_count), List(right, _, right_count)) => {
            List(Box::new(merge_types(*left, *right)), 0, left_count.max(right_count))
        }
        (Struct(mut fields, is_left_varying), Struct(right_fields, is_right_varying)) => {
            let mut has_varying_keys = is_left_varying || is_right_varying || fields.len() != right_fields.len();
            for (position, (name, field_type)) in right_fields.into_iter().enumerate() {
                let index = find_field(&fields, name.as_bytes(), position.min(fields.len()));
                has_varying_keys |= index != Some(position);
                match index {
                    Some(index) => fields[index].1 = merge_types(std::mem::take(&mut fields[index].1), field_type),
                    None => fields.push((name, field_type)),
                }
            }
            if fields.len() > FIELD_COUNT_MAX { Json } else { Struct(fields, has_varying_keys) }
        }
        _ => Json,
    }
}

fn describe_type(value_type: &ValueType) -> Value {
    match value_type {
        ValueType::Null => "null".into(),
        ValueType::Bool => "bool".into(),
        ValueType::Int | ValueType::LongInt => "int".into(),
        ValueType::Float | ValueType::Number => "float".into(),
        ValueType::Str => "str".into(),
        ValueType::List(element_type, ..) => Value::Array(vec![describe_type(element_type)]),
        ValueType::Struct(fields, _) if !fields.is_empty() => {
            fields.iter().map(|(name, field_type)| (name.clone(), describe_type(field_type))).collect()
        }
        ValueType::Json | ValueType::Struct(..) => "json".into(),
    }
}

fn parse_type(description: &Value, path: &str, depth: usize) -> Result<ValueType, String> {
    Ok(match (description, description.as_str().unwrap_or_default()) {
        (_, "null") => ValueType::Null,
        (_, "bool") => ValueType::Bool,
        (_, "int") => ValueType::LongInt,
        (_, "float") => ValueType::Number,
        (_, "str") => ValueType::Str,
        (_, "json") => ValueType::Json,
        (Value::Array(_) | Value::Object(_), _) if depth == DEPTH_MAX => {
            return Err(format!("{path} is nested more than {DEPTH_MAX} deep; declare it as \"json\""));
        }
        (Value::Array(elements), _) if elements.len() == 1 => {
            ValueType::List(Box::new(parse_type(&elements[0], &format!("{path}[]"), depth + 1)?), 0, 0)
        }
        (Value::Object(members), _) if !members.is_empty() => {
            let parse_field = |(name, member): (&String, _)| {
                Ok((name.clone(), parse_type(member, &format!("{path}.{name}"), depth + 1)?))
            };
            let fields: Vec<_> = members.iter().map(parse_field).collect::<Result<_, String>>()?;
            if is_tuple(&fields) {
                return Err(format!("the only field of {path} has an empty name; declare {path} as \"json\""));
            }
            ValueType::Struct(fields, true)
        }
        _ => {
            return Err(format!(
                "the type of {path} is {:.100}; expected \"str\", \"int\", \"float\", \"bool\", \"json\", \"null\", a list \
                 with one type, or an object with the types of the fields",
                description.to_string()
            ));
        }
    })
}

fn count_leaves(value_type: &ValueType) -> usize {
    match value_type {
        ValueType::List(element_type, ..) => count_leaves(element_type),
        ValueType::Struct(fields, _) => fields.iter().map(|field| count_leaves(&field.1)).sum(),
        _ => 1,
    }
}

/// Continues the path of the value that does not fit.
struct Mismatch(String);

impl From<DocumentError> for Mismatch {
    fn from(error: DocumentError) -> Self {
        Self(format!(" is malformed: {error}"))
    }
}

/// Reads one value.
fn count_cells(value_type: &ValueType, reader: &mut Reader<'_>) -> Result<usize, Mismatch> {
    if let ValueType::Json = value_type {
        return Ok(reader.read_value().map(|_| 1)?);
    }
    match (value_type, reader.read_item()?) {
        (_, Item::Nil) | (ValueType::List(..), Item::Array(0)) => Ok(count_leaves(value_type)),
        (ValueType::Bool, Item::Bool(_))
        | (ValueType::LongInt, Item::Int(_))
        | (ValueType::Number, Item::Float(_))
        | (ValueType::Str, Item::Str(_)) => Ok(1),
        (ValueType::Number, Item::Int(value)) if value.unsigned_abs() <= EXACT_INTEGER_MAX => Ok(1),
        (ValueType::Number, Item::Int(value)) => {
            Err(Mismatch(format!(" is {value}, which a float cannot hold exactly")))
        }
        (ValueType::List(element_type, ..), Item::Array(count)) => (0..count)
            .map(|index| {
                count_cells(element_type, reader).map_err(|Mismatch(message)| Mismatch(format!("[{index}]{message}")))
            })
            .sum(),
        (ValueType::Struct(fields, _), Item::Map(count)) => {
            let (mut cell_count, mut next_index) = (count_leaves(value_type), 0);
            for _ in 0..count {
                let key = read_key(reader)?;
                let add_key = |message: &str| Mismatch(format!(".{}{message}", String::from_utf8_lossy(key)));
                let index = find_field(fields, key, next_index).ok_or_else(|| add_key(" is not in the schema"))?;
                let field_cell_count =
                    count_cells(&fields[index].1, reader).map_err(|mismatch| add_key(&mismatch.0))?;
                (cell_count, next_index) = (cell_count + field_cell_count - count_leaves(&fields[index].1), index + 1);
            }
            Ok(cell_count)
        }
        (_, item) => Err(Mismatch(format!(
            " is {}, but the schema has {:.100}",
            item.describe_type(),
            describe_type(value_type).to_string()
        ))),
    }
}

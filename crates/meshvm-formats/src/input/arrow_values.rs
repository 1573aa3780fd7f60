//! Writes the elements of Arrow arrays as JSON. `arrow-json` would turn NaN into null and decimals into floats.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::Write;
use std::ops::Range;

use arrow_array::cast::AsArray;
use arrow_array::types::*;
use arrow_array::{Array, ArrayAccessor, ArrayRef, OffsetSizeTrait, StructArray};
use arrow_schema::extension::{Bool8, ExtensionType, Json, Uuid};
use arrow_schema::{DataType, Field, FieldRef, TimeUnit};
use chrono::{NaiveTime, Timelike};

use super::long_integers::find_long_integer;
use crate::shape::restore_value;
use crate::write_member;

/// Appends the element with the given index.
type Encoder<'a> = Box<dyn Fn(usize, &mut Vec<u8>) -> Result<(), String> + 'a>;

/// The extension type of the Python client for binary cells without a common type. Each is JSON, or `BYTES_TAG` followed
/// by bytes. A null omits the field from its row.
pub(super) const CELL_EXTENSION: &str = "meshvm.cell";
const BYTES_TAG: &[u8] = b"b";

/// Whether `field` has the type [`CELL_EXTENSION`], and a cell of `type_name`: `decimal`, `float32` or `str`.
pub(super) fn has_cell_type(field: &Field, type_name: &str) -> bool {
    field.metadata().get("meshvm.cell_types").is_some_and(|names| names.split(',').any(|name| name == type_name))
}

/// When integers become their digits.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TextUse {
    Never,
    /// For the columns of a partition, key or id.
    BeyondInt64,
    /// For a declared type to convert. Bytes are then read as UTF-8.
    Always,
}

pub(super) struct ObjectEncoder<'a> {
    /// The name of each field, the text before its value, its encoder, and the array whose nulls omit it.
    members: Vec<(&'a str, Vec<u8>, Encoder<'a>, Option<&'a ArrayRef>)>,
}

impl<'a> ObjectEncoder<'a> {
    /// Takes the arguments of `create_encoder` for each field.
    pub(super) fn new(fields: impl Iterator<Item = (&'a FieldRef, &'a ArrayRef, TextUse)>) -> Result<Self, String> {
        let mut members = Vec::new();
        for (field, array, text_use) in fields {
            let mut prefix = Vec::new();
            write_member(b"", field.name(), &mut prefix);
            prefix.push(b':');
            let cells = (field.extension_type_name() == Some(CELL_EXTENSION)).then_some(array);
            members.push((field.name().as_str(), prefix, create_encoder(field, array, text_use)?, cells));
        }
        Ok(Self { members })
    }

    fn from_struct(array: &'a StructArray) -> Result<Self, String> {
        Self::new(array.fields().iter().zip(array.columns()).map(|(field, array)| (field, array, TextUse::Never)))
    }

    /// Restores the field at `position`, which has `values`, from the column of their `shapes`.
    pub(super) fn apply_shapes(
        &mut self,
        position: usize,
        values: &'a ArrayRef,
        field: &'a Field,
        shapes: &'a ArrayRef,
    ) -> Result<(), String> {
        let encode_shape = create_encoder(field, shapes, TextUse::Never)?;
        let encode_value = std::mem::replace(&mut self.members[position].2, Box::new(|_, _| Ok(())));
        let sparse_encoder = values.as_struct_opt().map(SparseEncoder::new).transpose()?;
        self.members[position].2 = Box::new(move |index, output| {
            let [mut shape_literal, mut shape_document, mut value, mut restored] = [const { Vec::new() }; 4];
            encode_shape(index, &mut shape_literal)?;
            let shape: Option<String> =
                serde_json::from_slice(&shape_literal).map_err(|_| format!("{:?} is not text", field.name()))?;
            let Some(shape) = shape else { return encode_value(index, output) };
            let describe = |error| format!("the value cannot be restored from {:?}: {error}", field.name());
            meshvm_document::encode_json(shape.as_bytes(), &mut shape_document).map_err(describe)?;
            let start = output.len();
            match (&sparse_encoder, meshvm_document::read_map(&shape_document)) {
                (Some(encoder), Ok(entries)) if values.is_valid(index) => {
                    encoder.write_object(index, entries.flatten().map(|(key, _)| key), output)?
                }
                _ => encode_value(index, output)?,
            }
            meshvm_document::encode_json(&output.split_off(start), &mut value)
                .and_then(|()| restore_value(&value, &shape_document, &mut restored))
                .and_then(|()| meshvm_document::write_json(&restored, output))
                .map_err(describe)
        });
        Ok(())
    }

    pub(super) fn write_object(&self, index: usize, output: &mut Vec<u8>) -> Result<(), String> {
        self.write_members(index, 0..self.members.len(), output)
    }

    fn write_members(
        &self,
        index: usize,
        positions: impl Iterator<Item = usize>,
        output: &mut Vec<u8>,
    ) -> Result<(), String> {
        output.push(b'{');
        let members = positions.map(|position| &self.members[position]);
        let members = members.filter(|(.., cells)| cells.is_none_or(|cells| cells.is_valid(index)));
        for (position, (name, prefix, encode, _)) in members.enumerate() {
            output.extend((position > 0).then_some(b','));
            output.extend_from_slice(prefix);
            encode(index, output).map_err(|message| format!("in the column {name:?}, {message}"))?;
        }
        output.push(b'}');
        Ok(())
    }
}

/// Omits the null fields that a shape would drop. A struct has the fields of all records, of which each may have few.
struct SparseEncoder<'a> {
    encoder: ObjectEncoder<'a>,
    positions_by_name: HashMap<&'a str, usize>,
    /// For each element, the positions of its fields that are not null.
    valid_positions: Vec<Vec<usize>>,
}

impl<'a> SparseEncoder<'a> {
    fn new(array: &'a StructArray) -> Result<Self, String> {
        let mut valid_positions = vec![Vec::new(); array.len()];
        for (position, column) in array.columns().iter().enumerate() {
            match column.logical_nulls() {
                Some(nulls) => nulls.valid_indices().for_each(|index| valid_positions[index].push(position)),
                None => valid_positions.iter_mut().for_each(|positions| positions.push(position)),
            }
        }
        let positions_by_name = array.column_names().into_iter().zip(0..).collect();
        Ok(Self { encoder: ObjectEncoder::from_struct(array)?, positions_by_name, valid_positions })
    }

    fn write_object<'b>(
        &self,
        index: usize,
        shape_keys: impl Iterator<Item = &'b str>,
        output: &mut Vec<u8>,
    ) -> Result<(), String> {
        let valid_positions = &self.valid_positions[index];
        let named_positions = shape_keys.filter_map(|key| self.positions_by_name.get(key));
        let null_positions = named_positions.filter(|position| valid_positions.binary_search(position).is_err());
        self.encoder.write_members(index, valid_positions.iter().chain(null_positions).copied(), output)
    }
}

pub(super) fn create_encoder<'a>(
    field: &Field,
    array: &'a dyn Array,
    text_use: TextUse,
) -> Result<Encoder<'a>, String> {
    use TimeUnit::{Microsecond, Millisecond, Nanosecond, Second};
    let refuse =
        |name: &dyn Display| Err(format!("the column {:?} has the type {name}; cast it to a string", field.name()));
    let extension = field.extension_type_name();
    if let Some(name) = extension.filter(|name| ![Bool8::NAME, Json::NAME, Uuid::NAME, CELL_EXTENSION].contains(name)) {
        return refuse(&name);
    }
    let encode: Encoder = match array.data_type() {
        DataType::Int8 if extension == Some(Bool8::NAME) => encode_with(|index, output| {
            write_member(b"", &(array.as_primitive::<Int8Type>().value(index) != 0), output)
        }),
        DataType::Binary if extension == Some(CELL_EXTENSION) => Box::new(move |index, output| {
            let cell = array.as_binary::<i32>().value(index);
            match cell.strip_prefix(BYTES_TAG) {
                Some(bytes) => write_bytes(bytes, false, text_use, output),
                None if let Some(digits) = find_long_integer(cell) => write_digits(digits, text_use, output),
                None => write_json_text(cell, output),
            }
        }),
        DataType::Null => encode_with(|_, output| output.extend_from_slice(b"null")),
        DataType::Boolean => encode_with(|index, output| write_member(b"", &array.as_boolean().value(index), output)),
        DataType::Int8 => encode_integers::<Int8Type>(array, text_use),
        DataType::Int16 => encode_integers::<Int16Type>(array, text_use),
        DataType::Int32 => encode_integers::<Int32Type>(array, text_use),
        DataType::Int64 => encode_integers::<Int64Type>(array, text_use),
        DataType::UInt8 => encode_integers::<UInt8Type>(array, text_use),
        DataType::UInt16 => encode_integers::<UInt16Type>(array, text_use),
        DataType::UInt32 => encode_integers::<UInt32Type>(array, text_use),
        DataType::UInt64 => encode_integers::<UInt64Type>(array, text_use),
        DataType::Float16 => encode_floats::<Float16Type>(array, f64::from),
        DataType::Float32 => encode_floats::<Float32Type>(array, f64::from),
        DataType::Float64 => encode_floats::<Float64Type>(array, f64::from),
        DataType::Decimal32(..) => encode_decimals::<Decimal32Type>(array, text_use),
        DataType::Decimal64(..) => encode_decimals::<Decimal64Type>(array, text_use),
        DataType::Decimal128(..) => encode_decimals::<Decimal128Type>(array, text_use),
        DataType::Decimal256(..) => encode_decimals::<Decimal256Type>(array, text_use),
        DataType::Utf8 => encode_strings(field, array.as_string::<i32>()),
        DataType::LargeUtf8 => encode_strings(field, array.as_string::<i64>()),
        DataType::Utf8View => encode_strings(field, array.as_string_view()),
        DataType::Binary => encode_bytes(field, array.as_binary::<i32>(), text_use),
        DataType::LargeBinary => encode_bytes(field, array.as_binary::<i64>(), text_use),
        DataType::BinaryView => encode_bytes(field, array.as_binary_view(), text_use),
        DataType::FixedSizeBinary(_) => encode_bytes(field, array.as_fixed_size_binary(), text_use),
        DataType::Date32 => encode_times::<Date32Type>(array),
        DataType::Date64 => encode_times::<Date64Type>(array),
        DataType::Time32(Second) => encode_times::<Time32SecondType>(array),
        DataType::Time32(Millisecond) => encode_times::<Time32MillisecondType>(array),
        DataType::Time64(Microsecond) => encode_times::<Time64MicrosecondType>(array),
        DataType::Time64(Nanosecond) => encode_times::<Time64NanosecondType>(array),
        DataType::Timestamp(Second, _) => encode_times::<TimestampSecondType>(array),
        DataType::Timestamp(Millisecond, _) => encode_times::<TimestampMillisecondType>(array),
        DataType::Timestamp(Microsecond, _) => encode_times::<TimestampMicrosecondType>(array),
        DataType::Timestamp(Nanosecond, _) => encode_times::<TimestampNanosecondType>(array),
        DataType::Duration(Second) => encode_floats::<DurationSecondType>(array, |count| count as f64),
        DataType::Duration(Millisecond) => encode_floats::<DurationMillisecondType>(array, |count| count as f64 / 1e3),
        DataType::Duration(Microsecond) => encode_floats::<DurationMicrosecondType>(array, |count| count as f64 / 1e6),
        DataType::Duration(Nanosecond) => encode_floats::<DurationNanosecondType>(array, |count| count as f64 / 1e9),
        DataType::List(element) => encode_lists::<i32>(element, array)?,
        DataType::LargeList(element) => encode_lists::<i64>(element, array)?,
        &DataType::FixedSizeList(ref element, length) => {
            let encode = create_encoder(element, array.as_fixed_size_list().values(), TextUse::Never)?;
            encode_ranges(*b"[]", move |index| index * length as usize..(index + 1) * length as usize, encode)
        }
        DataType::Map(..) => encode_maps(array)?,
        DataType::Struct(_) => {
            let encoder = ObjectEncoder::from_struct(array.as_struct())?;
            Box::new(move |index, output| encoder.write_object(index, output))
        }
        DataType::Dictionary(..) => {
            let dictionary = array.as_any_dictionary();
            let keys = if dictionary.values().is_empty() { Vec::new() } else { dictionary.normalized_keys() };
            let encode = create_encoder(field, dictionary.values(), text_use)?;
            Box::new(move |index, output| encode(keys[index], output))
        }
        other => return refuse(other),
    };
    let Some(nulls) = array.nulls() else { return Ok(encode) };
    Ok(Box::new(move |index, output| {
        if nulls.is_valid(index) {
            return encode(index, output);
        }
        output.extend_from_slice(b"null");
        Ok(())
    }))
}

fn encode_with<'a>(write: impl Fn(usize, &mut Vec<u8>) + 'a) -> Encoder<'a> {
    Box::new(move |index, output| {
        write(index, output);
        Ok(())
    })
}

fn write_digits(digits: &str, text_use: TextUse, output: &mut Vec<u8>) -> Result<(), String> {
    match digits.parse::<i64>() {
        Ok(value) if text_use != TextUse::Always => write_member(b"", &value, output),
        Err(_) if text_use == TextUse::Never => {
            return Err(format!("{digits} is outside the 64-bit range; pass --column-type COLUMN=str"));
        }
        _ => write_member(b"", digits, output),
    }
    Ok(())
}

fn encode_integers<T: ArrowPrimitiveType<Native: Into<i128>>>(array: &dyn Array, text_use: TextUse) -> Encoder<'_> {
    let array = array.as_primitive::<T>();
    Box::new(move |index, output| {
        let value: i128 = array.value(index).into();
        match i64::try_from(value) {
            Ok(value) if text_use != TextUse::Always => write_member(b"", &value, output),
            _ => write_digits(&value.to_string(), text_use, output)?,
        }
        Ok(())
    })
}

fn encode_floats<T: ArrowPrimitiveType>(array: &dyn Array, convert: fn(T::Native) -> f64) -> Encoder<'_> {
    let array = array.as_primitive::<T>();
    encode_with(move |index, output| match convert(array.value(index)) {
        value if value.is_finite() => write_member(b"", &value, output),
        f64::INFINITY => output.extend_from_slice(b"Infinity"),
        f64::NEG_INFINITY => output.extend_from_slice(b"-Infinity"),
        _ => output.extend_from_slice(b"NaN"),
    })
}

/// Warehouses store integers as decimals without a fraction.
fn encode_decimals<T: DecimalType>(array: &dyn Array, text_use: TextUse) -> Encoder<'_> {
    let array = array.as_primitive::<T>();
    Box::new(move |index, output| {
        write_digits(&array.value_as_string(index), if array.scale() > 0 { TextUse::Always } else { text_use }, output)
    })
}

fn encode_strings<'a>(field: &Field, array: impl ArrayAccessor<Item = &'a str> + 'a) -> Encoder<'a> {
    if field.extension_type_name() != Some(Json::NAME) {
        return encode_with(move |index, output| write_member(b"", array.value(index), output));
    }
    Box::new(move |index, output| write_json_text(array.value(index).as_bytes(), output))
}

fn write_json_text(text: &[u8], output: &mut Vec<u8>) -> Result<(), String> {
    let mut document = Vec::new();
    meshvm_document::encode_json(text, &mut document)
        .and_then(|()| meshvm_document::write_json(&document, output))
        .map_err(|error| error.to_string())
}

fn encode_bytes<'a>(field: &Field, array: impl ArrayAccessor<Item = &'a [u8]> + 'a, text_use: TextUse) -> Encoder<'a> {
    let is_uuid = field.extension_type_name() == Some(Uuid::NAME);
    Box::new(move |index, output| write_bytes(array.value(index), is_uuid, text_use, output))
}

fn write_bytes(bytes: &[u8], is_uuid: bool, text_use: TextUse, output: &mut Vec<u8>) -> Result<(), String> {
    if text_use == TextUse::Always && !is_uuid {
        write_member(b"", str::from_utf8(bytes).map_err(|error| error.to_string())?, output);
        return Ok(());
    }
    output.push(b'"');
    for (offset, byte) in bytes.iter().enumerate() {
        output.extend((is_uuid && matches!(offset, 4 | 6 | 8 | 10)).then_some(b'-'));
        output.extend([byte >> 4, byte & 15].map(|digit| b"0123456789abcdef"[usize::from(digit)]));
    }
    output.push(b'"');
    Ok(())
}

/// Writes what Python's `isoformat` does. A timestamp with a time zone is written in UTC.
fn encode_times<T: ArrowTemporalType>(array: &dyn Array) -> Encoder<'_>
where
    i64: From<T::Native>,
{
    let array = array.as_primitive::<T>();
    let write_text = move |index, output: &mut Vec<u8>| match array.data_type() {
        DataType::Timestamp(_, zone) => {
            let instant = array.value_as_datetime(index)?;
            write!(output, "{}T", instant.date()).ok()?;
            write_time(instant.time(), output)?;
            output.write_all(if zone.is_some() { b"+00:00" } else { b"" }).ok()
        }
        DataType::Date32 | DataType::Date64 => write!(output, "{}", array.value_as_date(index)?).ok(),
        _ => write_time(array.value_as_time(index)?, output),
    };
    Box::new(move |index, output| {
        output.push(b'"');
        write_text(index, output).ok_or("the date or time is out of range")?;
        output.push(b'"');
        Ok(())
    })
}

fn write_time(time: NaiveTime, output: &mut Vec<u8>) -> Option<()> {
    // `Display` stops at milliseconds where Python goes on to microseconds.
    let has_milliseconds = time.nanosecond() > 0 && time.nanosecond().is_multiple_of(1_000_000);
    write!(output, "{time}{}", if has_milliseconds { "000" } else { "" }).ok()
}

fn encode_lists<'a, Offset: OffsetSizeTrait>(element: &Field, array: &'a dyn Array) -> Result<Encoder<'a>, String> {
    let lists = array.as_list::<Offset>();
    let (offsets, encode) = (lists.value_offsets(), create_encoder(element, lists.values(), TextUse::Never)?);
    Ok(encode_ranges(*b"[]", |index| offsets[index].as_usize()..offsets[index + 1].as_usize(), encode))
}

fn encode_maps(array: &dyn Array) -> Result<Encoder<'_>, String> {
    let maps = array.as_map();
    let (offsets, fields) = (maps.value_offsets(), maps.entries().fields());
    let encode_key = create_encoder(&fields[0], maps.keys(), TextUse::Always)?;
    let encode_value = create_encoder(&fields[1], maps.values(), TextUse::Never)?;
    let encode_entry: Encoder = Box::new(move |index, output| {
        let key_offset = output.len();
        encode_key(index, output)?;
        if output[key_offset] != b'"' {
            return Err(format!("a key of a map has the type {}; cast it to a string", maps.key_type()));
        }
        output.push(b':');
        encode_value(index, output)
    });
    Ok(encode_ranges(*b"{}", |index| offsets[index] as usize..offsets[index + 1] as usize, encode_entry))
}

fn encode_ranges<'a>(
    [opening, closing]: [u8; 2],
    get_range: impl Fn(usize) -> Range<usize> + 'a,
    encode_element: Encoder<'a>,
) -> Encoder<'a> {
    Box::new(move |index, output| {
        output.push(opening);
        for (position, element_index) in get_range(index).enumerate() {
            output.extend((position > 0).then_some(b','));
            encode_element(element_index, output)?;
        }
        output.push(closing);
        Ok(())
    })
}

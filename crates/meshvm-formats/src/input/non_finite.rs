//! Strict JSON has the floats `NaN`, `Infinity` and `-Infinity` as strings. A further field of the row, its mask, tells
//! them from text. The mask of such a float is `true`. That of an array or object maps the indexes or keys of the
//! elements that contain one to their masks.

use std::collections::HashMap;

use meshvm_document::{DocumentError, Item, Reader, encode_json_fields, read_map, write_float, write_json_string};

pub(super) const MASK_FIELD: &str = "non_finite_floats";

/// Appends the record `line`, which has the floats as literals and ends with its value, with its mask.
pub fn write_masked_record(line: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    let (mut document, mut mask) = (Vec::new(), Vec::new());
    encode_json_fields(line, &mut document)?;
    if let Some((_, value)) = read_map(&document)?.assume_valid().last().transpose()?
        && write_mask(&mut Reader::new(value), &mut mask)?
        && let Some(members) = line.strip_suffix(b"}\n")
    {
        output.extend([members, b",\"", MASK_FIELD.as_bytes(), b"\":", &mask, b"}\n"].concat());
    } else {
        output.extend_from_slice(line);
    }
    Ok(())
}

/// Reads one value, and returns whether it has a mask.
fn write_mask(reader: &mut Reader<'_>, output: &mut Vec<u8>) -> Result<bool, DocumentError> {
    let start = output.len();
    match reader.read_item()? {
        Item::Float(value) if !value.is_finite() => output.extend_from_slice(b"true"),
        container @ (Item::Array(length) | Item::Map(length)) => {
            for index in 0..length {
                let member_start = output.len();
                output.push(if member_start == start { b'{' } else { b',' });
                write_json_string(&read_key(reader, &container, index)?, output);
                output.push(b':');
                if !write_mask(reader, output)? {
                    output.truncate(member_start);
                }
            }
            output.extend((output.len() > start).then_some(b'}'));
        }
        _ => {}
    }
    Ok(output.len() > start)
}

fn read_key(reader: &mut Reader<'_>, container: &Item<'_>, index: impl ToString) -> Result<String, DocumentError> {
    Ok(if matches!(container, Item::Map(_)) { reader.read_str()?.to_owned() } else { index.to_string() })
}

/// Appends the document `value`, with floats for the strings that the document `mask` selects.
pub(super) fn restore_floats(value: &[u8], mask: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    let mut reader = Reader::new(value);
    match (reader.read_item()?, Reader::new(mask).read_item()?) {
        (Item::Str(b"NaN"), Item::Bool(true)) => write_float(f64::NAN, output),
        (Item::Str(b"Infinity"), Item::Bool(true)) => write_float(f64::INFINITY, output),
        (Item::Str(b"-Infinity"), Item::Bool(true)) => write_float(f64::NEG_INFINITY, output),
        (container @ (Item::Array(length) | Item::Map(length)), Item::Map(_)) => {
            let masks: HashMap<_, _> = read_map(mask)?.collect::<Result<_, _>>()?;
            output.extend_from_slice(&value[..reader.offset()]);
            for index in 0..length {
                let key_offset = reader.offset();
                let mask = masks.get(read_key(&mut reader, &container, index)?.as_str()).copied();
                output.extend_from_slice(&value[key_offset..reader.offset()]);
                restore_floats(reader.read_value()?, mask.unwrap_or(meshvm_document::NIL), output)?;
            }
        }
        _ => output.extend_from_slice(value),
    }
    Ok(())
}

//! A struct column has the keys of all its dicts in one order, and a float column may hold integers. So an output has a
//! further column with the *shape* of each value, from which an import restores the value exactly.
//!
//! A shape is JSON. That of a dict maps its keys, in their order, to the shapes of their values, and that of a list has
//! those of its elements. A row whose value is exact has none.

use std::collections::BTreeMap;

use meshvm_document::{DocumentError, Item, NIL, Reader, read_map, write_int, write_map_header, write_str};

pub(crate) const EXACT_SHAPE: &[u8] = b"0";
/// Marks a float that stands for an integer.
pub(crate) const INTEGER_SHAPE: &[u8] = b"1";

/// Returns the title of the column with the shapes of `column_title`, if that has the values of users.
pub(crate) fn get_shape_title(column_title: &str) -> Option<&'static str> {
    match column_title {
        "value" => Some("_value_shape"),
        "writes" => Some("_writes_shape"),
        "combined" => Some("_combined_shape"),
        "before" => Some("_before_shape"),
        "after" => Some("_after_shape"),
        _ => None,
    }
}

/// Appends the document `value` as the document `shape` describes it. Another tool may have edited the value, so only
/// null fields are dropped, and only whole floats become integers.
pub(crate) fn restore_value(value: &[u8], shape: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    let (mut value_reader, mut shape_reader) = (Reader::new(value), Reader::new(shape));
    match (value_reader.read_item()?, shape_reader.read_item()?) {
        (Item::Float(number), Item::Int(1)) if number as i64 as f64 == number && (number as i64) < i64::MAX => {
            write_int(number as i64, output)
        }
        (Item::Array(count), Item::Array(shape_count)) if count == shape_count => {
            output.extend_from_slice(&value[..value_reader.offset()]);
            (0..count)
                .try_for_each(|_| restore_value(value_reader.read_value()?, shape_reader.read_value()?, output))?;
        }
        (Item::Map(_), Item::Map(_)) => {
            let entries: Vec<_> = read_map(value)?.collect::<Result<_, _>>()?;
            let (mut remaining, mut members) = (BTreeMap::from_iter(entries.iter().copied()), Vec::new());
            for entry in read_map(shape)? {
                let (key, shape) = entry?;
                members.extend(remaining.remove(key).map(|value| (key, value, shape)));
            }
            let added_entries = entries.iter().filter(|(key, value)| *value != NIL && remaining.contains_key(key));
            members.extend(added_entries.map(|&(key, value)| (key, value, NIL)));
            write_map_header(members.len(), output);
            for (key, value, shape) in members {
                write_str(key, output);
                restore_value(value, shape, output)?;
            }
        }
        _ => output.extend_from_slice(value),
    }
    Ok(())
}

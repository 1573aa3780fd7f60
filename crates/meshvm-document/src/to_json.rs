use crate::error::increment_depth;
use crate::{DocumentError, Item, Reader};

/// Appends `document` to `output` as compact JSON. Floats round-trip and keep a fraction or exponent; non-finite floats
/// are written as Python's `json` writes them. On error `output` is unchanged.
pub fn write_json(document: &[u8], output: &mut Vec<u8>) -> Result<(), DocumentError> {
    let start = output.len();
    let mut reader = Reader::new(document);
    write_value(&mut reader, 0, output).and_then(|()| reader.finish()).inspect_err(|_| output.truncate(start))
}

fn write_value(reader: &mut Reader<'_>, depth: usize, output: &mut Vec<u8>) -> Result<(), DocumentError> {
    match reader.read_item()? {
        Item::Nil => output.extend_from_slice(b"null"),
        Item::Bool(value) => write_scalar(&value, output),
        Item::Int(value) => write_scalar(&value, output),
        Item::Float(value) if value.is_finite() => write_scalar(&value, output),
        Item::Float(f64::INFINITY) => output.extend_from_slice(b"Infinity"),
        Item::Float(f64::NEG_INFINITY) => output.extend_from_slice(b"-Infinity"),
        Item::Float(_) => output.extend_from_slice(b"NaN"),
        Item::Str(bytes) => write_json_string(reader.check_utf8(bytes)?, output),
        item @ (Item::Array(count) | Item::Map(count)) => {
            let depth = increment_depth(depth)?;
            let is_map = matches!(item, Item::Map(_));
            output.push(if is_map { b'{' } else { b'[' });
            for index in 0..count {
                if index > 0 {
                    output.push(b',');
                }
                if is_map {
                    write_json_string(reader.read_str()?, output);
                    output.push(b':');
                }
                write_value(reader, depth, output)?;
            }
            output.push(if is_map { b'}' } else { b']' });
        }
    }
    Ok(())
}

/// Appends `text` to `output` as a JSON string.
pub fn write_json_string(text: &str, output: &mut Vec<u8>) {
    // Without an early exit this loop is vectorized, unlike the per-byte table lookup of the general path.
    if text.bytes().fold(false, |needs_escape, byte| needs_escape | (byte < 0x20) | (byte == b'"') | (byte == b'\\')) {
        return write_scalar(text, output);
    }
    output.reserve(text.len() + 2);
    output.push(b'"');
    output.extend_from_slice(text.as_bytes());
    output.push(b'"');
}

fn write_scalar<T: serde::Serialize + ?Sized>(value: &T, output: &mut Vec<u8>) {
    serde_json::to_writer(output, value).expect("writing a scalar to a Vec cannot fail");
}

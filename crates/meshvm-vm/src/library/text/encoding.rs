//! Conversions between str, bytes and code points.

use super::{convert_code_point, count_characters, decode_latin1, get_byte, get_single_item};
use crate::bytecode::Conversion;
use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
use crate::library::format::{convert_to_str, format_escape};
use crate::native::{Arguments, Native};
use crate::value::{Kind, Span, Value};

pub(crate) const NATIVES: &[Native] = &[
    Native::new("str", "object=, encoding=, errors=", construct_str),
    Native::new("bytes", "source=, encoding=, errors=", construct_bytes),
    Native::new("str.encode", "self, /, encoding=, errors=", encode),
    Native::new("bytes.decode", "self, /, encoding=, errors=", decode),
    Native::new("bytes.hex", "self, /, sep=, bytes_per_sep=", encode_hexadecimal),
    Native::new("bytes.fromhex", "string, /", decode_hexadecimal),
    Native::new("ord", "c, /", get_code_point),
    Native::new("chr", "i, /", |heap, &[code, ..]| match convert_code_point(heap.get_int(code)?)? {
        Some(character) => heap.new_str(character.encode_utf8(&mut [0; 4])),
        None => Err(exception!(ValueError, "chr() arg not in range(0x110000)")),
    }),
];

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

#[derive(Clone, Copy, PartialEq, Eq)]
enum Codec {
    Utf8,
    Utf8WithSignature,
    Ascii,
    Latin1,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ErrorHandler {
    Strict,
    Ignore,
    Replace,
    BackslashReplace,
}

fn get_codec(heap: &Heap, encoding: Value, errors: Value) -> Result<(Codec, ErrorHandler)> {
    let get_name = |name: Value, default| name.to_option().map_or(Ok(default), |name| heap.get_str(name));
    let codec = match get_name(encoding, "utf-8")? {
        "utf-8" => Codec::Utf8,
        name => match name.to_ascii_lowercase().replace(['_', ' '], "-").as_str() {
            "utf-8" | "utf8" => Codec::Utf8,
            "utf-8-sig" => Codec::Utf8WithSignature,
            "ascii" | "us-ascii" => Codec::Ascii,
            "latin-1" | "latin1" | "iso-8859-1" | "iso8859-1" => Codec::Latin1,
            _ => return Err(unsupported!("the encoding '{name:.40}' is not supported: use utf-8, ascii or latin-1")),
        },
    };
    let handler = match get_name(errors, "strict")? {
        "strict" => ErrorHandler::Strict,
        "ignore" => ErrorHandler::Ignore,
        "replace" => ErrorHandler::Replace,
        "backslashreplace" => ErrorHandler::BackslashReplace,
        name => {
            return Err(unsupported!(
                "errors='{name:.40}' is not supported: use strict, ignore, replace or backslashreplace"
            ));
        }
    };
    Ok((codec, handler))
}

fn construct_str(heap: &mut Heap, arguments @ &[object, encoding, errors, ..]: &Arguments) -> Result<Value> {
    match object.kind() {
        Kind::Unbound => Ok(Value::EMPTY_STR),
        _ if encoding == Value::UNBOUND && errors == Value::UNBOUND => convert_to_str(heap, object, Conversion::Str),
        Kind::Bytes => decode(heap, arguments),
        Kind::Str => Err(exception!(TypeError, "decoding str is not supported")),
        _ => Err(exception!(
            TypeError,
            "decoding to str: need a bytes-like object, {} found",
            heap.get_type_name(object)
        )),
    }
}

fn construct_bytes(heap: &mut Heap, arguments @ &[source, encoding, errors, ..]: &Arguments) -> Result<Value> {
    match source.kind() {
        Kind::Str if encoding == Value::UNBOUND => Err(exception!(TypeError, "string argument without an encoding")),
        Kind::Str => encode(heap, arguments),
        _ if encoding != Value::UNBOUND => Err(exception!(TypeError, "encoding without a string argument")),
        _ if errors != Value::UNBOUND => Err(exception!(TypeError, "errors without a string argument")),
        Kind::Unbound | Kind::Int | Kind::BigInt | Kind::Bool => {
            let length =
                usize::try_from(heap.get_int_or(source, 0)?).map_err(|_| exception!(ValueError, "negative count"))?;
            Ok(Value::from_span(Kind::Bytes, heap.allocate_span(length)?))
        }
        _ => convert_to_bytes(heap, source),
    }
}

/// `bytes(source)` for bytes or an iterable of ints.
pub(crate) fn convert_to_bytes(heap: &mut Heap, source: Value) -> Result<Value> {
    match source.kind() {
        Kind::Bytes => Ok(source),
        Kind::None | Kind::Bool | Kind::Int | Kind::BigInt | Kind::Float | Kind::Str => {
            Err(exception!(TypeError, "cannot convert '{}' object to bytes", heap.get_type_name(source)))
        }
        _ => {
            let items = heap.collect_items(source)?;
            let bytes = items.into_iter().map(|item| get_byte(heap, item, "bytes")).collect::<Result<Vec<_>>>()?;
            heap.new_bytes(&bytes)
        }
    }
}

fn encode(heap: &mut Heap, &[text, encoding, errors, ..]: &Arguments) -> Result<Value> {
    let (codec, handler) = get_codec(heap, encoding, errors)?;
    if codec == Codec::Utf8WithSignature {
        let signature = heap.new_bytes(BYTE_ORDER_MARK)?;
        return heap.concatenate_text(Kind::Bytes, &[signature, text.with_kind(Kind::Bytes)]);
    } else if codec == Codec::Utf8 || heap.has_single_byte_items(text)? {
        return Ok(text.with_kind(Kind::Bytes));
    }
    let (name, limit) = if codec == Codec::Ascii { ("ascii", 128) } else { ("latin-1", 256) };
    let text = heap.get_str(text)?;
    heap.charge(text.len() * if handler == ErrorHandler::BackslashReplace { 16 } else { 2 })?;
    let mut output = Vec::new();
    for (offset, character) in text.char_indices() {
        heap.check_size(output.len())?;
        match handler {
            _ if u32::from(character) < limit => output.push(character as u8),
            ErrorHandler::Ignore => {}
            ErrorHandler::Replace => output.push(b'?'),
            ErrorHandler::BackslashReplace => output.extend(format_escape(character).bytes()),
            ErrorHandler::Strict => {
                let start = count_characters(&text.as_bytes()[..offset]);
                let subject = match text[offset..].chars().take_while(|next| u32::from(*next) >= limit).count() {
                    1 => format!("character '{}' in position {start}", format_escape(character)),
                    count => format!("characters in position {start}-{}", start + count - 1),
                };
                return Err(exception!(
                    UnicodeEncodeError,
                    "'{name}' codec can't encode {subject}: ordinal not in range({limit})"
                ));
            }
        }
    }
    heap.new_bytes(&output)
}

fn decode(heap: &mut Heap, &[mut source, encoding, errors, ..]: &Arguments) -> Result<Value> {
    let (codec, handler) = get_codec(heap, encoding, errors)?;
    if codec == Codec::Utf8WithSignature && heap.get_bytes(source)?.starts_with(BYTE_ORDER_MARK) {
        source = heap.slice_text(source, BYTE_ORDER_MARK.len()..source.to_span().length)?;
    }
    let bytes = heap.get_bytes(source)?;
    heap.charge_bytes(bytes.len())?;
    if bytes.is_ascii() {
        return Ok(Value::from_span(Kind::Str, Span { is_known_ascii: true, ..source.to_span() }));
    }
    heap.charge(2 * bytes.len())?;
    if codec == Codec::Latin1 {
        heap.check_size(bytes.len() + bytes.iter().filter(|byte| !byte.is_ascii()).count())?;
        return heap.new_str(&decode_latin1(bytes));
    }
    let (mut output, mut offset) = (String::new(), 0);
    // To decode ASCII, each byte is decoded on its own.
    for chunk in bytes.chunks(if codec == Codec::Ascii { 1 } else { bytes.len() }).flat_map(<[u8]>::utf8_chunks) {
        heap.append_to_buffer(&mut output, chunk.valid())?;
        let (start, invalid) = (offset + chunk.valid().len(), chunk.invalid());
        offset = start + invalid.len();
        match handler {
            _ if invalid.is_empty() => {}
            ErrorHandler::Ignore => {}
            ErrorHandler::Replace => output.push(char::REPLACEMENT_CHARACTER),
            ErrorHandler::BackslashReplace => {
                heap.charge(32 * invalid.len())?;
                output.extend(invalid.iter().map(|byte| format_escape(char::from(*byte))));
            }
            ErrorHandler::Strict => {
                let (name, reason) = match invalid[0] {
                    _ if codec == Codec::Ascii => ("ascii", "ordinal not in range(128)"),
                    0xc2..=0xf4 if offset == bytes.len() => ("utf-8", "unexpected end of data"),
                    0xc2..=0xf4 => ("utf-8", "invalid continuation byte"),
                    _ => ("utf-8", "invalid start byte"),
                };
                let subject = match invalid {
                    [byte] => format!("byte {byte:#04x} in position {start}"),
                    _ => format!("bytes in position {start}-{}", offset - 1),
                };
                return Err(exception!(UnicodeDecodeError, "'{name}' codec can't decode {subject}: {reason}"));
            }
        }
    }
    heap.new_str(&output)
}

/// The two hexadecimal digits of `byte`.
pub(crate) fn format_byte(byte: u8) -> [char; 2] {
    [byte >> 4, byte & 15].map(|digit| char::from(b"0123456789abcdef"[usize::from(digit)]))
}

fn encode_hexadecimal(heap: &mut Heap, &[source, separator, group_length, ..]: &Arguments) -> Result<Value> {
    let (bytes, group_length) = (heap.get_bytes(source)?, heap.get_int_or(group_length, 1)?);
    let separator = match separator.kind() {
        Kind::Unbound => None,
        Kind::Str | Kind::Bytes => match get_single_item(heap, separator)? {
            Some(separator) if separator.is_ascii() => Some(separator).filter(|_| group_length != 0),
            Some(_) => return Err(exception!(ValueError, "sep must be ASCII.")),
            None => return Err(exception!(ValueError, "sep must be length 1.")),
        },
        _ => return Err(exception!(TypeError, "sep must be str or bytes.")),
    };
    heap.check_size(2 * bytes.len())?;
    heap.charge(4 * bytes.len())?;
    let mut output = String::with_capacity(2 * bytes.len());
    for (index, byte) in bytes.iter().enumerate() {
        // A positive group length counts from the right.
        let position = if group_length > 0 { bytes.len() - index } else { index };
        output.extend(separator.filter(|_| index > 0 && position.is_multiple_of(group_length.unsigned_abs() as usize)));
        output.extend(format_byte(*byte));
    }
    heap.new_str(&output)
}

fn decode_hexadecimal(heap: &mut Heap, &[text, ..]: &Arguments) -> Result<Value> {
    let text = heap.get_str(text)?.as_bytes();
    heap.charge(2 * text.len())?;
    let read_digit = |offset: usize| {
        text.get(offset).and_then(|digit| char::from(*digit).to_digit(16)).ok_or_else(|| {
            let position = text.iter().position(|byte| !byte.is_ascii()).unwrap_or(offset);
            exception!(ValueError, "non-hexadecimal number found in fromhex() arg at position {position}")
        })
    };
    let (mut output, mut offset) = (Vec::new(), 0);
    while let Some(byte) = text.get(offset) {
        if matches!(byte, b'\t'..=b'\r' | b' ') {
            offset += 1;
        } else {
            output.push((read_digit(offset)? << 4 | read_digit(offset + 1)?) as u8);
            offset += 2;
        }
    }
    heap.new_bytes(&output)
}

fn get_code_point(heap: &mut Heap, &[text, ..]: &Arguments) -> Result<Value> {
    if !matches!(text.kind(), Kind::Str | Kind::Bytes) {
        return Err(exception!(TypeError, "ord() expected string of length 1, but {} found", heap.get_type_name(text)));
    }
    let Some(item) = get_single_item(heap, text)? else {
        let length = heap.get_text_length(text)?;
        return Err(exception!(TypeError, "ord() expected a character, but string of length {length} found"));
    };
    Ok(Value::from_usize(item as usize))
}

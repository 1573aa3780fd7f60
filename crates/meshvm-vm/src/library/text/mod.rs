//! The methods of `str` and `bytes`. Most serve both: a byte search in UTF-8 finds only whole characters.

pub(super) mod case;
pub(super) mod encoding;
pub(super) mod normalization;
pub(super) mod padding;
pub(super) mod search;
pub(super) mod split;
pub(super) mod translation;
pub(super) mod unicode;

use std::ops::Range;

use either::Either;

use crate::fault::{Result, exception, unsupported};
use crate::heap::Heap;
pub(super) use crate::objects::{count_characters, is_character_start};
use crate::value::{Kind, Span, Value};

/// Declares each `"name"("parameters") => function` as a method of both `str` and `bytes`.
macro_rules! define_text_methods {
    ($($name:literal($parameters:literal) => $function:expr,)*) => {
        &[$(
            Native::new(concat!("str.", $name), $parameters, $function),
            Native::new(concat!("bytes.", $name), $parameters, $function),
        )*]
    };
}
use define_text_methods;

/// The character with the number `code`; `None` if there is none.
pub(super) fn convert_code_point(code: i64) -> Result<Option<char>> {
    if (0xd800..0xe000).contains(&code) {
        return Err(unsupported!("a str cannot hold the surrogate U+{code:04X}"));
    }
    Ok(u32::try_from(code).ok().and_then(char::from_u32))
}

/// Maps each byte to the character with the same number.
pub(super) fn decode_latin1(bytes: &[u8]) -> String {
    bytes.iter().copied().map(char::from).collect()
}

/// The byte range and the value of each item of a str or bytes. The caller pays for the iteration.
fn iterate_items(heap: &Heap, text: Value) -> Result<impl DoubleEndedIterator<Item = (Range<usize>, char)> + Clone> {
    Ok(if heap.has_single_byte_items(text)? {
        Either::Left(
            heap.get_bytes(text)?.iter().enumerate().map(|(offset, byte)| (offset..offset + 1, (*byte).into())),
        )
    } else {
        Either::Right(heap.get_str(text)?.char_indices().map(|(offset, item)| (offset..offset + item.len_utf8(), item)))
    })
}

fn is_whitespace_in(text: Value, item: char) -> bool {
    if text.has_tag(Kind::Str) { unicode::is_whitespace(item) } else { matches!(item, '\t'..='\r' | ' ') }
}

/// The content of `argument`, which must have the type of `receiver`.
fn get_operand(heap: &Heap, receiver: Value, argument: Value) -> Result<&[u8]> {
    if receiver.has_tag(Kind::Bytes) {
        get_bytes_argument(heap, argument)
    } else if argument.has_tag(Kind::Str) {
        heap.get_bytes(argument)
    } else {
        Err(exception!(TypeError, "must be str, not {}", heap.get_type_name(argument)))
    }
}

pub(super) fn get_bytes_argument(heap: &Heap, argument: Value) -> Result<&[u8]> {
    if !argument.has_tag(Kind::Bytes) {
        return Err(exception!(TypeError, "a bytes-like object is required, not '{}'", heap.get_type_name(argument)));
    }
    heap.get_bytes(argument)
}

/// A str or bytes with the type of `receiver`.
fn new_text_like(heap: &mut Heap, receiver: Value, content: &[u8]) -> Result<Value> {
    let span = heap.new_span(content)?;
    Ok(Value::from_span(receiver.kind(), Span { is_known_ascii: content.is_ascii(), ..span }))
}

/// The count of an argument such as `maxsplit`, for which a negative value means no limit.
fn get_limit(heap: &Heap, argument: Value) -> Result<usize> {
    Ok(usize::try_from(heap.get_int_or(argument, -1)?).unwrap_or(usize::MAX))
}

fn get_byte(heap: &Heap, value: Value, message: &str) -> Result<u8> {
    u8::try_from(heap.get_int(value)?).map_err(|_| exception!(ValueError, "{message} must be in range(0, 256)"))
}

/// The only item of a str or bytes; `None` if its length is not 1.
pub(super) fn get_single_item(heap: &Heap, text: Value) -> Result<Option<char>> {
    let mut items = iterate_items(heap, text)?;
    Ok(items.next().filter(|_| items.next().is_none()).map(|(_, item)| item))
}

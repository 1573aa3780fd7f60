//! Splitting, stripping and joining. Parts are views of the original text.

use std::ops::Range;

use either::Either;
use smallvec::SmallVec;

use super::search::{Side, get_separator, search_bytes};
use super::{define_text_methods, get_limit, get_operand, is_whitespace_in, iterate_items, new_text_like};
use crate::fault::{Result, exception};
use crate::heap::{Heap, WORD_BYTES};
use crate::native::{Arguments, Native};
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[Native] = define_text_methods! {
    "split"("self, /, sep=, maxsplit=") => |heap, arguments| split(heap, arguments, Side::Start),
    "rsplit"("self, /, sep=, maxsplit=") => |heap, arguments| split(heap, arguments, Side::End),
    "splitlines"("self, /, keepends=") => split_lines,
    "strip"("self, chars=, /") => |heap, arguments| strip(heap, arguments, &[Side::Start, Side::End]),
    "lstrip"("self, chars=, /") => |heap, arguments| strip(heap, arguments, &[Side::Start]),
    "rstrip"("self, chars=, /") => |heap, arguments| strip(heap, arguments, &[Side::End]),
    "join"("self, iterable, /") => join,
};

type Parts = SmallVec<[Value; 16]>;

fn push_part(heap: &Heap, parts: &mut Parts, text: Value, range: Range<usize>) -> Result<()> {
    heap.reserve_buffer(parts.len() * WORD_BYTES, WORD_BYTES)?;
    parts.push(heap.slice_text(text, range)?);
    Ok(())
}

fn iterate_from(heap: &Heap, text: Value, side: Side) -> Result<impl Iterator<Item = (Range<usize>, char)>> {
    let items = iterate_items(heap, text)?;
    Ok(if side == Side::Start { Either::Left(items) } else { Either::Right(items.rev()) })
}

fn split(heap: &mut Heap, &[text, separator, limit, ..]: &Arguments, side: Side) -> Result<Value> {
    let limit = get_limit(heap, limit)?;
    let mut parts = if separator.is_missing_or_none() {
        split_on_whitespace(heap, text, limit, side)?
    } else {
        split_on_separator(heap, text, get_separator(heap, text, separator)?, limit, side)?
    };
    if side == Side::End {
        parts.reverse();
    }
    heap.new_list(&parts)
}

fn split_on_separator(heap: &Heap, text: Value, separator: &[u8], limit: usize, side: Side) -> Result<Parts> {
    let bytes = heap.get_bytes(text)?;
    let (mut parts, mut rest) = (Parts::new(), 0..bytes.len());
    while parts.len() < limit
        && let Some(offset) = search_bytes(heap, &bytes[rest.clone()], separator, side)?
    {
        let (before, after) = (rest.start..rest.start + offset, rest.start + offset + separator.len()..rest.end);
        let part;
        (part, rest) = if side == Side::Start { (before, after) } else { (after, before) };
        push_part(heap, &mut parts, text, part)?;
    }
    push_part(heap, &mut parts, text, rest)?;
    Ok(parts)
}

fn split_on_whitespace(heap: &Heap, text: Value, limit: usize, side: Side) -> Result<Parts> {
    let length = heap.get_bytes(text)?.len();
    heap.charge(length)?;
    let mut items = iterate_from(heap, text, side)?;
    let mut parts = Parts::new();
    while let Some((first, _)) = items.find(|(_, item)| !is_whitespace_in(text, *item)) {
        let is_last = parts.len() == limit;
        let space = if is_last { None } else { items.find(|(_, item)| is_whitespace_in(text, *item)) };
        let part = match side {
            Side::Start => first.start..space.map_or(length, |(range, _)| range.start),
            Side::End => space.map_or(0, |(range, _)| range.end)..first.end,
        };
        push_part(heap, &mut parts, text, part)?;
        if is_last {
            break;
        }
    }
    Ok(parts)
}

fn split_lines(heap: &mut Heap, &[text, keep_ends, ..]: &Arguments) -> Result<Value> {
    let (length, keeps_ends) = (heap.get_bytes(text)?.len(), heap.get_int_or(keep_ends, 0)? != 0);
    heap.charge(length)?;
    let (bytes, is_str) = (heap.get_bytes(text)?, text.has_tag(Kind::Str));
    let (mut parts, mut start, mut offset) = (Parts::new(), 0, 0);
    while let Some(distance) = bytes[offset..].iter().position(|byte| matches!(byte, ..0x1f | 0xc2 | 0xe2)) {
        offset += distance;
        let end_length = match bytes[offset..] {
            [b'\r', b'\n', ..] => 2,
            [b'\n' | b'\r', ..] => 1,
            [0x0b | 0x0c | 0x1c..=0x1e, ..] if is_str => 1,
            // U+0085, U+2028 and U+2029.
            [0xc2, 0x85, ..] if is_str => 2,
            [0xe2, 0x80, 0xa8 | 0xa9, ..] if is_str => 3,
            _ => 0,
        };
        if end_length > 0 {
            push_part(heap, &mut parts, text, start..if keeps_ends { offset + end_length } else { offset })?;
            start = offset + end_length;
        }
        offset += end_length.max(1);
    }
    if start < length {
        push_part(heap, &mut parts, text, start..length)?;
    }
    heap.new_list(&parts)
}

fn strip(heap: &mut Heap, &[mut text, characters, ..]: &Arguments, sides: &[Side]) -> Result<Value> {
    if characters.is_missing_or_none() {
        return strip_whitespace(heap, text, sides);
    }
    let (member_bytes, members) = (get_operand(heap, text, characters)?.len(), iterate_items(heap, characters)?);
    for side in sides {
        let mut kept = 0..0;
        for (range, item) in iterate_from(heap, text, *side)? {
            heap.charge(2 + member_bytes)?;
            if !members.clone().any(|(_, member)| member == item) {
                kept = if *side == Side::Start { range.start..text.to_span().length } else { 0..range.end };
                break;
            }
        }
        text = heap.slice_text(text, kept)?;
    }
    Ok(text)
}

/// Decodes only the characters at the ends of `text`.
fn strip_whitespace(heap: &Heap, text: Value, sides: &[Side]) -> Result<Value> {
    let bytes = heap.get_bytes(text)?;
    let is_whitespace = |item: &[u8]| match item {
        [byte] => byte.is_ascii() && is_whitespace_in(text, (*byte).into()),
        [0xc2 | 0xe1..=0xe3, ..] => {
            str::from_utf8(item).is_ok_and(|item| item.chars().all(|item| is_whitespace_in(text, item)))
        }
        _ => false,
    };
    // Most strs start and end with a visible ASCII character.
    if bytes.first().zip(bytes.last()).is_some_and(|(first, last)| first.is_ascii_graphic() && last.is_ascii_graphic())
    {
        heap.charge(4)?;
        return heap.slice_text(text, 0..bytes.len());
    }
    let count_bytes = |items: &mut dyn Iterator<Item = &[u8]>| {
        items.take_while(|item| is_whitespace(item)).map(<[u8]>::len).sum::<usize>()
    };
    let iterate_from = |start: usize| {
        bytes[start..].chunk_by(|previous, next| !previous.is_ascii() && !super::is_character_start(*next))
    };
    let start = if sides.contains(&Side::Start) { count_bytes(&mut iterate_from(0)) } else { 0 };
    let trailing_count = if sides.contains(&Side::End) { count_bytes(&mut iterate_from(start).rev()) } else { 0 };
    heap.charge(4 + 2 * (start + trailing_count))?;
    heap.slice_text(text, start..bytes.len() - trailing_count)
}

fn join(heap: &mut Heap, &[separator, iterable, ..]: &Arguments) -> Result<Value> {
    if matches!(iterable.kind(), Kind::None | Kind::Bool | Kind::Int | Kind::Float) {
        return Err(exception!(TypeError, "can only join an iterable"));
    }
    let mut items = heap.collect_items(iterable)?;
    items.iter_mut().for_each(|item| *item = heap.unwrap_instance(*item));
    if let Some(index) = items.iter().position(|item| item.kind() != separator.kind()) {
        let expected = if separator.has_tag(Kind::Str) { "str instance" } else { "a bytes-like object" };
        let actual = heap.get_type_name(items[index]);
        return Err(exception!(TypeError, "sequence item {index}: expected {expected}, {actual} found"));
    }
    let separator_bytes = heap.get_bytes(separator)?;
    let length = items.iter().map(|item| item.to_span().length).sum::<usize>()
        + separator_bytes.len() * items.len().saturating_sub(1);
    heap.check_size(length)?;
    heap.charge(8 + 3 * items.len() + length / 16)?;
    let mut output = Vec::with_capacity(length);
    for (index, item) in items.into_iter().enumerate() {
        if index > 0 {
            output.extend_from_slice(separator_bytes);
        }
        output.extend_from_slice(heap.get_bytes(item)?);
    }
    new_text_like(heap, separator, &output)
}

//! Methods that look for a substring.

use std::ops::Range;

use memchr::memmem;

use super::{count_characters, define_text_methods, get_byte, get_limit, get_operand, iterate_items, new_text_like};
use crate::fault::{Result, exception};
use crate::heap::Heap;
use crate::native::{Arguments, Native};
use crate::value::{Kind, Value};

pub(crate) const NATIVES: &[Native] = define_text_methods! {
    "find"("self, sub, start=, end=, /") => |heap, arguments| find(heap, arguments, Side::Start),
    "rfind"("self, sub, start=, end=, /") => |heap, arguments| find(heap, arguments, Side::End),
    "index"("self, sub, start=, end=, /") => |heap, arguments| find_index(heap, arguments, Side::Start),
    "rindex"("self, sub, start=, end=, /") => |heap, arguments| find_index(heap, arguments, Side::End),
    "count"("self, sub, start=, end=, /") => count_occurrences,
    "startswith"("self, prefix, start=, end=, /") => |heap, arguments| match_affix(heap, arguments, Side::Start),
    "endswith"("self, suffix, start=, end=, /") => |heap, arguments| match_affix(heap, arguments, Side::End),
    "removeprefix"("self, prefix, /") => |heap, arguments| remove_affix(heap, arguments, Side::Start),
    "removesuffix"("self, suffix, /") => |heap, arguments| remove_affix(heap, arguments, Side::End),
    "partition"("self, sep, /") => |heap, arguments| partition(heap, arguments, Side::Start),
    "rpartition"("self, sep, /") => |heap, arguments| partition(heap, arguments, Side::End),
    "replace"("self, old, new, count=, /") => replace,
};

/// The end of a text at which an operation starts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Side {
    Start,
    End,
}

/// Finds `needle`, and pays for the bytes up to it, so that a loop of searches through a text costs linear gas.
pub(super) fn search_bytes(heap: &Heap, haystack: &[u8], needle: &[u8], side: Side) -> Result<Option<usize>> {
    heap.charge(8 + needle.len())?;
    let found = match (side, needle) {
        (Side::Start, [byte]) => memchr::memchr(*byte, haystack),
        (Side::End, [byte]) => memchr::memrchr(*byte, haystack),
        (Side::Start, _) => memmem::find(haystack, needle),
        (Side::End, _) => memmem::rfind(haystack, needle),
    };
    let distance =
        found.map_or(haystack.len(), |offset| if side == Side::Start { offset } else { haystack.len() - offset });
    heap.charge(distance / if needle.len() == 1 { 16 } else { 2 })?;
    Ok(found)
}

pub(super) fn get_separator(heap: &Heap, text: Value, separator: Value) -> Result<&[u8]> {
    let separator = get_operand(heap, text, separator)?;
    if separator.is_empty() { Err(exception!(ValueError, "empty separator")) } else { Ok(separator) }
}

/// The byte range of `text[start:end]`; `None` if `start` is past `end`, where not even the empty string is found.
fn resolve_bounds(heap: &Heap, text: Value, start: Value, end: Value) -> Result<Option<Range<usize>>> {
    let bytes = heap.get_bytes(text)?;
    if start.is_missing_or_none() && end.is_missing_or_none() {
        return Ok(Some(0..bytes.len()));
    }
    let length = heap.get_text_length(text)?;
    let resolve = |bound: Value, default| match heap.get_saturated_int(bound) {
        Some(index @ 0..) => Ok(index as usize),
        Some(index) => Ok(length.saturating_add_signed(index as isize)),
        _ if bound.is_missing_or_none() => Ok(default),
        _ => Err(exception!(TypeError, "slice indices must be integers or None or have an __index__ method")),
    };
    let (start, end) = (resolve(start, 0)?, resolve(end, length)?.min(length));
    let end_offset = if end == length { bytes.len() } else { heap.convert_to_offset(text, end)? };
    Ok((start <= end).then_some(heap.convert_to_offset(text, start)?.min(end_offset)..end_offset))
}

/// The content of `sub`, which for bytes may be one int.
fn get_needle<'a>(heap: &'a Heap, text: Value, sub: Value, buffer: &'a mut [u8; 1]) -> Result<&'a [u8]> {
    if !text.has_tag(Kind::Bytes) || sub.has_tag(Kind::Bytes) {
        return get_operand(heap, text, sub);
    } else if !sub.is_int() {
        let name = heap.get_type_name(sub);
        return Err(exception!(TypeError, "argument should be integer or bytes-like object, not '{name}'"));
    }
    *buffer = [get_byte(heap, sub, "byte")?];
    Ok(buffer)
}

fn find(heap: &mut Heap, &[text, sub, start, end, ..]: &Arguments, side: Side) -> Result<Value> {
    let (bytes, mut buffer) = (heap.get_bytes(text)?, [0]);
    let bounds = resolve_bounds(heap, text, start, end)?;
    let needle = get_needle(heap, text, sub, &mut buffer)?;
    if let Some(bounds) = bounds
        && let Some(offset) = search_bytes(heap, &bytes[bounds.clone()], needle, side)?
    {
        return Ok(Value::from_usize(heap.convert_to_position(text, bounds.start + offset)?));
    }
    heap.new_int(-1)
}

fn find_index(heap: &mut Heap, arguments: &Arguments, side: Side) -> Result<Value> {
    let index = find(heap, arguments, side)?;
    let subject = if arguments[0].has_tag(Kind::Str) { "substring" } else { "subsection" };
    if heap.get_int(index)? < 0 { Err(exception!(ValueError, "{subject} not found")) } else { Ok(index) }
}

fn count_occurrences(heap: &mut Heap, &[text, sub, start, end, ..]: &Arguments) -> Result<Value> {
    let mut buffer = [0];
    let bounds = resolve_bounds(heap, text, start, end)?;
    let needle = get_needle(heap, text, sub, &mut buffer)?;
    let Some(bounds) = bounds else { return Ok(Value::ZERO) };
    let haystack = &heap.get_bytes(text)?[bounds];
    heap.charge(16 + needle.len() + if needle.len() == 1 { haystack.len() / 16 } else { haystack.len() })?;
    Ok(Value::from_usize(match needle {
        [] if text.has_tag(Kind::Str) => count_characters(haystack) + 1,
        [] => haystack.len() + 1,
        [byte] => memchr::memchr_iter(*byte, haystack).count(),
        _ => memmem::find_iter(haystack, needle).count(),
    }))
}

fn has_affix(heap: &Heap, bytes: &[u8], affix: &[u8], side: Side) -> Result<bool> {
    heap.charge(2 + affix.len() / 16)?;
    Ok(if side == Side::Start { bytes.starts_with(affix) } else { bytes.ends_with(affix) })
}

fn match_affix(heap: &mut Heap, &[text, affixes, start, end, ..]: &Arguments, side: Side) -> Result<Value> {
    let bounds = resolve_bounds(heap, text, start, end)?;
    let candidates = if affixes.has_tag(Kind::Tuple) {
        heap.read(affixes.to_block())?
    } else if affixes.kind() == text.kind() {
        &[affixes]
    } else {
        let method = if side == Side::Start { "startswith" } else { "endswith" };
        let (expected, actual) = (heap.get_type_name(text), heap.get_type_name(affixes));
        return Err(exception!(
            TypeError,
            "{method} first arg must be {expected} or a tuple of {expected}, not {actual}"
        ));
    };
    let bytes = heap.get_bytes(text)?;
    for candidate in candidates {
        let affix = get_operand(heap, text, *candidate)?;
        if has_affix(heap, &bytes[bounds.clone().unwrap_or(0..0)], affix, side)? && bounds.is_some() {
            return Ok(Value::TRUE);
        }
    }
    Ok(Value::FALSE)
}

fn remove_affix(heap: &mut Heap, &[text, affix, ..]: &Arguments, side: Side) -> Result<Value> {
    let (bytes, affix) = (heap.get_bytes(text)?, get_operand(heap, text, affix)?);
    match side {
        _ if !has_affix(heap, bytes, affix, side)? => Ok(text),
        Side::Start => heap.slice_text(text, affix.len()..bytes.len()),
        Side::End => heap.slice_text(text, 0..bytes.len() - affix.len()),
    }
}

fn partition(heap: &mut Heap, &[text, separator, ..]: &Arguments, side: Side) -> Result<Value> {
    let (bytes, separator) = (heap.get_bytes(text)?, get_separator(heap, text, separator)?);
    let (start, end) = match search_bytes(heap, bytes, separator, side)? {
        Some(offset) => (offset, offset + separator.len()),
        None if side == Side::Start => (bytes.len(), bytes.len()),
        None => (0, 0),
    };
    let [head, middle, tail] = [0..start, start..end, end..bytes.len()].map(|range| heap.slice_text(text, range));
    heap.new_tuple(&[head?, middle?, tail?])
}

fn replace(heap: &mut Heap, &[text, old, new, count, ..]: &Arguments) -> Result<Value> {
    let (bytes, old, new) = (heap.get_bytes(text)?, get_operand(heap, text, old)?, get_operand(heap, text, new)?);
    let limit = get_limit(heap, count)?;
    heap.charge(16 + old.len() + bytes.len() / 2)?;
    let (mut output, mut copied_end) = (smallvec::SmallVec::<[u8; 128]>::new(), 0);
    let mut substitute = |offset: usize| -> Result<()> {
        heap.charge(6)?;
        heap.reserve_buffer(output.len(), offset - copied_end + new.len())?;
        output.extend_from_slice(&bytes[copied_end..offset]);
        output.extend_from_slice(new);
        copied_end = offset + old.len();
        Ok(())
    };
    if old.is_empty() {
        let offsets = iterate_items(heap, text)?.map(|(range, _)| range.start).chain([bytes.len()]);
        offsets.take(limit).try_for_each(&mut substitute)?;
    } else if let [byte] = old {
        memchr::memchr_iter(*byte, bytes).take(limit).try_for_each(&mut substitute)?;
    } else {
        memmem::find_iter(bytes, old).take(limit).try_for_each(&mut substitute)?;
    }
    if copied_end == 0 && output.is_empty() {
        return Ok(text);
    }
    heap.reserve_buffer(output.len(), bytes.len() - copied_end)?;
    output.extend_from_slice(&bytes[copied_end..]);
    new_text_like(heap, text, &output)
}

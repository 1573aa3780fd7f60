//! Strs (as UTF-8) and bytes.

use std::ops::Range;

use crate::fault::{Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Span, Value};

/// The length from which a concatenation reserves room for the next one, which makes `text += part` linear.
const APPEND_ROOM_LENGTH_MIN: usize = 256;

impl Heap {
    pub(crate) fn new_str(&mut self, text: &str) -> Result<Value> {
        let span = self.new_span(text.as_bytes())?;
        Ok(Value::from_span(Kind::Str, Span { is_known_ascii: text.is_ascii(), ..span }))
    }

    pub(crate) fn new_bytes(&mut self, content: &[u8]) -> Result<Value> {
        Ok(Value::from_span(Kind::Bytes, self.new_span(content)?))
    }

    /// Raises `TypeError` unless `value` is a str. Takes, and charges for, linear time: see also [`Self::get_bytes`].
    pub(crate) fn get_str(&self, value: Value) -> Result<&str> {
        if !value.has_tag(Kind::Str) {
            return Err(exception!(TypeError, "must be str, not {}", self.get_type_name(value)));
        }
        let bytes = self.get_bytes(value)?;
        self.charge_bytes(bytes.len())?;
        std::str::from_utf8(bytes).map_err(|_| new_corruption_error())
    }

    /// The part of a str or bytes between two byte offsets, without a copy.
    #[inline]
    pub(crate) fn slice_text(&self, value: Value, range: Range<usize>) -> Result<Value> {
        let span = value.to_span();
        if range.start > range.end || range.end > span.length || self.try_read_span(span).is_none() {
            return Err(new_corruption_error());
        }
        Ok(Value::from_span(value.kind(), Span { offset: span.offset + range.start, length: range.len(), ..span }))
    }

    /// Whether each item of a str or bytes is one byte. Takes constant time for a long ASCII str.
    #[inline]
    pub(crate) fn has_single_byte_items(&self, value: Value) -> Result<bool> {
        if value.to_span().is_known_ascii || value.has_tag(Kind::Bytes) {
            return Ok(true);
        }
        self.charge_bytes(value.to_span().length)?;
        Ok(self.get_bytes(value)?.is_ascii())
    }

    /// `len(value)` of a str or bytes.
    pub(crate) fn get_text_length(&self, value: Value) -> Result<usize> {
        if self.has_single_byte_items(value)? {
            return Ok(self.get_bytes(value)?.len());
        }
        Ok(self.get_str(value)?.chars().count())
    }

    /// Concatenates `parts`, which all have the kind `kind`.
    pub(crate) fn concatenate_text(&mut self, kind: Kind, parts: &[Value]) -> Result<Value> {
        let length: usize = parts.iter().map(|part| part.to_span().length).sum();
        let is_known_ascii = parts.iter().all(|part| part.to_span().is_known_ascii);
        self.check_size(length)?;
        let first = parts.first().unwrap_or(&Value::EMPTY_STR).to_span();
        let can_append = !first.is_in_input
            && !self.append_room.is_empty()
            && first.offset + first.length == self.append_room.start
            && first.offset + length <= self.append_room.end;
        let (offset, mut end, parts) = if can_append {
            self.charge_bytes(length - first.length)?;
            self.append_room.start = first.offset + length;
            (first.offset, first.offset + first.length, parts.get(1..).unwrap_or_default())
        } else {
            let is_append = first.length >= APPEND_ROOM_LENGTH_MIN && self.check_size(2 * length).is_ok();
            let span = self.allocate_span(if is_append { length + length / 2 } else { length })?;
            if is_append {
                self.append_room = span.offset + length..span.offset + span.length;
            }
            (span.offset, span.offset, parts)
        };
        for part in parts {
            self.copy_text(*part, end)?;
            end += part.to_span().length;
        }
        Ok(Value::from_span(kind, Span { offset, length, is_in_input: false, is_known_ascii }))
    }

    /// `text * count` for a str or bytes.
    pub(crate) fn repeat_text(&mut self, text: Value, count: usize) -> Result<Value> {
        let source = text.to_span();
        let span = self.allocate_span(source.length.saturating_mul(count))?;
        if span.length > 0 {
            self.copy_text(text, span.offset)?;
            let bytes = &mut self.get_heap_bytes_mut()[span.offset..span.offset + span.length];
            let mut filled = source.length;
            while filled < span.length {
                bytes.copy_within(..filled.min(span.length - filled), filled);
                filled *= 2;
            }
        }
        Ok(Value::from_span(text.kind(), Span { is_known_ascii: source.is_known_ascii, ..span }))
    }

    fn copy_text(&mut self, text: Value, destination_offset: usize) -> Result<()> {
        self.get_bytes(text)?;
        let span = text.to_span();
        let source = span.offset..span.offset + span.length;
        let bytes: &mut [u8] = bytemuck::cast_slice_mut(&mut self.words);
        if span.is_in_input {
            bytes[destination_offset..destination_offset + span.length].copy_from_slice(&self.input[source]);
        } else {
            bytes.copy_within(source, destination_offset);
        }
        Ok(())
    }
}

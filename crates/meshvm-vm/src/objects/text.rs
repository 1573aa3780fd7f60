//! Strs (as UTF-8) and bytes.

use std::ops::Range;

use crate::fault::{Result, exception, new_corruption_error};
use crate::heap::Heap;
use crate::value::{Kind, Span, Value};

impl Heap {
    pub(crate) fn new_str(&mut self, text: &str) -> Result<Value> {
        let span = self.new_span(text.as_bytes())?;
        Ok(Value::from_span(Kind::Str, Span { is_known_ascii: text.is_ascii(), ..span }))
    }

    pub(crate) fn new_ascii_str(&mut self, ascii: &[u8]) -> Result<Value> {
        Ok(Value::from_span(Kind::Str, Span { is_known_ascii: true, ..self.new_span(ascii)? }))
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
        simdutf8::basic::from_utf8(bytes).map_err(|_| new_corruption_error())
    }

    /// The part of a str or bytes between two byte offsets, without a copy.
    #[inline]
    pub(crate) fn slice_text(&self, value: Value, range: Range<usize>) -> Result<Value> {
        let span = value.to_span();
        if range.start > range.end || range.end > self.get_byte_count(value)? {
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
}

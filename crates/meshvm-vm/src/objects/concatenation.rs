//! Concatenation and repetition of strs and bytes.
//!
//! `text += part` takes amortized time in proportion to `part`, and changes only that many bytes of the image. A long
//! concatenation ends with a trailer: a byte that UTF-8 never contains, and the number of unused bytes that follow.
//! The first str to be appended overwrites the trailer, so any other finds it missing and makes a copy.

use crate::fault::Result;
use crate::heap::Heap;
use crate::value::{Kind, Span, Value};

/// The length of the left operand from which the result gets a trailer.
const APPENDABLE_LENGTH_MIN: usize = 128;
const TRAILER_MARKER: u8 = 0xff;
const TRAILER_LENGTH: usize = 5;

impl Heap {
    /// The content, the trailer and the unused bytes of a str that nothing has been appended to yet.
    #[inline]
    pub(crate) fn get_append_buffer(&self, text: Value) -> Option<Span> {
        let span = Some(text.to_span()).filter(|span| text.is_appendable() && !span.is_in_input)?;
        span.offset.checked_sub(self.patches.shared_length * crate::heap::WORD_BYTES)?;
        let trailer = self.try_read_span(Span { offset: span.offset + span.length, length: TRAILER_LENGTH, ..span })?;
        let [TRAILER_MARKER, unused_length @ ..] = <[u8; TRAILER_LENGTH]>::try_from(trailer).ok()? else { return None };
        let buffer = Span { length: span.length + TRAILER_LENGTH + u32::from_le_bytes(unused_length) as usize, ..span };
        self.try_read_span(buffer).map(|_| buffer)
    }

    /// Concatenates `parts`, which all have the kind `kind`.
    pub(crate) fn concatenate_text(&mut self, kind: Kind, parts: &[Value]) -> Result<Value> {
        let length: usize = parts.iter().map(|part| part.to_span().length).sum();
        // A short str from a record is not known to be ASCII, and must not take that property from a long result.
        let is_ascii = |span: Span| {
            span.is_known_ascii
                || (span.length < APPENDABLE_LENGTH_MIN && self.try_read_span(span).is_some_and(<[u8]>::is_ascii))
        };
        let is_known_ascii = parts.iter().all(|part| is_ascii(part.to_span()));
        let first = *parts.first().unwrap_or(&Value::EMPTY_STR);
        let first_length = first.to_span().length;
        let is_appendable = kind == Kind::Str && first_length >= APPENDABLE_LENGTH_MIN;
        let (buffer, kept_count) = match self.get_append_buffer(first).filter(|_| is_appendable) {
            Some(buffer) if length + TRAILER_LENGTH <= buffer.length => {
                self.charge_bytes(length - first_length)?;
                (buffer, 1)
            }
            // Only a str that is appended to for the second time gets unused bytes.
            Some(_) => (self.allocate_span(length + TRAILER_LENGTH + length / 4)?, 0),
            None => (self.allocate_span(length + if is_appendable { TRAILER_LENGTH } else { 0 })?, 0),
        };
        let mut end = buffer.offset + kept_count * first_length;
        for part in &parts[kept_count..] {
            self.copy_text(*part, end)?;
            end += part.to_span().length;
        }
        if is_appendable {
            let unused_length = (buffer.length - length - TRAILER_LENGTH) as u32;
            let trailer = &mut self.get_heap_bytes_mut()[end..end + TRAILER_LENGTH];
            trailer[0] = TRAILER_MARKER;
            trailer[1..].copy_from_slice(&unused_length.to_le_bytes());
        }
        Ok(Value::from_span(kind, Span { length, is_known_ascii, ..buffer }).with_appendable_flag(is_appendable))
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
            let source = self.input.get(source).expect("`get_bytes` has read this range");
            bytes[destination_offset..destination_offset + span.length].copy_from_slice(source);
        } else {
            bytes.copy_within(source, destination_offset);
        }
        Ok(())
    }
}

//! The launch input, of which a machine may have only parts.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;

/// The bytes of the input from `offset` on.
#[derive(Clone, Debug)]
pub struct InputPart {
    pub offset: usize,
    pub bytes: Bytes,
}

/// The first read of a stop that no single part could serve.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingInput {
    pub range: Range<usize>,
    pub input_length: usize,
}

#[derive(Debug, Default)]
pub(crate) struct Input {
    length: usize,
    /// Empty if there are only `parts`.
    whole: Bytes,
    parts: Vec<InputPart>,
    missing_bounds: Cell<Option<(usize, usize)>>,
}

impl From<Bytes> for Input {
    fn from(whole: Bytes) -> Self {
        Self { length: whole.len(), whole, ..Self::default() }
    }
}

impl Input {
    pub(crate) fn from_parts(length: usize, parts: &[InputPart]) -> Self {
        Self { length, parts: parts.to_vec(), ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub(crate) fn get(&self, range: Range<usize>) -> Option<&[u8]> {
        self.whole.get(range.clone()).or_else(|| self.get_from_parts(range))
    }

    #[cold]
    fn get_from_parts(&self, range: Range<usize>) -> Option<&[u8]> {
        if range.end > self.length || range.is_empty() {
            return (range.end <= self.length).then_some(&[]);
        }
        let found = self
            .parts
            .iter()
            .find_map(|part| part.bytes.get(range.start.checked_sub(part.offset)?..range.end - part.offset));
        if found.is_none() && self.missing_bounds.get().is_none() {
            self.missing_bounds.set(Some((range.start, range.end)));
        }
        found
    }

    pub(crate) fn get_missing(&self) -> Option<MissingInput> {
        self.missing_bounds.get().map(|(start, end)| MissingInput { range: start..end, input_length: self.length })
    }

    /// Returns the input if it is whole, and otherwise nothing.
    pub(crate) fn to_bytes(&self) -> Bytes {
        self.whole.clone()
    }

    /// The image no longer refers to the input. A read that was missing before stays recorded.
    pub(crate) fn release(&mut self) {
        if self.missing_bounds.get().is_none() {
            *self = Self::default();
        }
    }
}

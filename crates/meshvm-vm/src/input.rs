//! The launch input, of which a machine may have only parts.

use std::cell::Cell;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::State;

/// A stop passes on at most this many of the parts that it has read, because the next stop often reads them too.
const RETAINED_PART_COUNT_MAX: usize = 16;
const RETAINED_PART_BYTES_MAX: usize = 1024;

/// The bytes of the input from `offset` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// Each with whether it has been read.
    parts: Vec<(InputPart, Cell<bool>)>,
    missing_bounds: Cell<Option<(usize, usize)>>,
}

impl From<Bytes> for Input {
    fn from(whole: Bytes) -> Self {
        Self { length: whole.len(), whole, ..Self::default() }
    }
}

impl Input {
    pub(crate) fn from_parts(length: usize, parts: &[InputPart]) -> Self {
        Self { length, parts: parts.iter().map(|part| (part.clone(), Cell::new(false))).collect(), ..Self::default() }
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
        let found = self.parts.iter().find_map(|(part, was_read)| {
            let bytes = part.bytes.get(range.start.checked_sub(part.offset)?..range.end - part.offset)?;
            was_read.set(true);
            Some(bytes)
        });
        if found.is_none() && self.missing_bounds.get().is_none() {
            self.missing_bounds.set(Some((range.start, range.end)));
        }
        found
    }

    pub(crate) fn get_missing(&self) -> Option<MissingInput> {
        self.missing_bounds.get().map(|(start, end)| MissingInput { range: start..end, input_length: self.length })
    }

    /// Returns the state of `image`, with the input if it is whole, and otherwise with the parts that were read.
    pub(crate) fn build_state(&self, image: Bytes) -> State {
        let read_parts =
            self.parts.iter().filter(|(part, was_read)| was_read.get() && part.bytes.len() <= RETAINED_PART_BYTES_MAX);
        let input_parts = read_parts.map(|(part, _)| part.clone()).take(RETAINED_PART_COUNT_MAX).collect();
        State { image, input: self.whole.clone(), input_parts }
    }

    /// The image no longer refers to the input. A read that was missing before stays recorded.
    pub(crate) fn release(&mut self) {
        if self.missing_bounds.get().is_none() {
            *self = Self::default();
        }
    }
}

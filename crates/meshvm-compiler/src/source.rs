//! Source text: normalization and positions.

use ruff_text_size::{Ranged, TextSize};

use crate::error::CompileError;

/// Further errors are not reported, because each costs time in proportion to the size of the program.
pub(crate) const REFUSAL_COUNT_MAX: usize = 200;

/// Removes a byte order mark and converts CRLF and CR to LF, as CPython does before it tokenizes.
pub(crate) fn normalize_source(source: &str) -> String {
    source.strip_prefix('\u{feff}').unwrap_or(source).replace("\r\n", "\n").replace('\r', "\n")
}

/// Normalized source text with an index of its lines.
pub(crate) struct Source {
    text: String,
    line_starts: Vec<usize>,
}

impl Source {
    pub(crate) fn new(text: &str) -> Self {
        let text = normalize_source(text);
        let line_starts = std::iter::once(0).chain(text.match_indices('\n').map(|(offset, _)| offset + 1)).collect();
        Self { text, line_starts }
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    /// Returns the one-based number of the line that contains `offset`.
    pub(crate) fn find_line(&self, offset: TextSize) -> u32 {
        self.line_starts.partition_point(|&start| start <= offset.to_usize()) as u32
    }

    pub(crate) fn locate_refusal(&self, refusal: Refusal) -> CompileError {
        let line = self.find_line(refusal.offset);
        let end = self.text.floor_char_boundary(refusal.offset.to_usize());
        let column = self.text[self.line_starts[line as usize - 1]..end].chars().count() as u32 + 1;
        CompileError { file: None, line, column, message: refusal.message, help: refusal.help }
    }
}

/// A compile error whose position is still a byte offset.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Refusal {
    /// An index into the files of the program.
    pub(crate) file: usize,
    offset: TextSize,
    message: String,
    help: Option<String>,
}

pub(crate) type Result<T> = std::result::Result<T, Refusal>;

impl Refusal {
    pub(crate) fn at_offset(offset: TextSize, message: impl Into<String>) -> Self {
        Self { file: 0, offset, message: message.into(), help: None }
    }

    pub(crate) fn new(node: impl Ranged, message: impl Into<String>) -> Self {
        Self::at_offset(node.start(), message)
    }

    /// Refuses valid Python that is outside the subset.
    pub(crate) fn unsupported(node: impl Ranged, feature: &str, alternative: impl Into<String>) -> Self {
        Self::new(node, format!("{feature} is not supported")).with_help(alternative)
    }

    pub(crate) fn in_file(self, file: usize) -> Self {
        Self { file, ..self }
    }

    pub(crate) fn with_help(self, help: impl Into<String>) -> Self {
        Self { help: Some(help.into()), ..self }
    }
}

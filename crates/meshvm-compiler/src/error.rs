//! Compile errors and their rendering with a source excerpt.

use annotate_snippets::{Level, Renderer, Snippet};

use crate::source::normalize_source;

/// The reason why a program is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}, column {column}: {message}")]
pub struct CompileError {
    /// One-based line number.
    pub line: u32,
    /// One-based column, in code points.
    pub column: u32,
    pub message: String,
    /// An alternative that the compiler accepts.
    pub help: Option<String>,
}

/// Code points shown on either side of the error column.
const EXCERPT_RADIUS: usize = 120;

impl CompileError {
    /// Formats the error with `file_name`, the position and the offending line of `source`.
    pub fn render(&self, file_name: &str, source: &str) -> String {
        let source = normalize_source(source);
        let line = source.split('\n').nth((self.line as usize).saturating_sub(1)).unwrap_or_default();
        let column_index = (self.column as usize).saturating_sub(1);
        let skipped_count = column_index.saturating_sub(EXCERPT_RADIUS);
        let mut excerpt: String = line.chars().skip(skipped_count).take(2 * EXCERPT_RADIUS).collect();
        let start = excerpt.char_indices().nth(column_index - skipped_count).map_or(excerpt.len(), |(index, _)| index);
        if start == excerpt.len() {
            excerpt.push(' ');
        }
        let word_length =
            excerpt[start..].find(|c: char| !c.is_alphanumeric() && c != '_').unwrap_or(excerpt.len() - start);
        let end = start + word_length.max(excerpt[start..].chars().next().map_or(0, char::len_utf8));

        let title = format!("{file_name}:{}:{}: {}", self.line, self.column, self.message);
        let snippet =
            Snippet::source(&excerpt).line_start(self.line as usize).annotation(Level::Error.span(start..end));
        let footers = self.help.as_deref().map(|help| Level::Help.title(help));
        Renderer::plain().render(Level::Error.title(&title).snippet(snippet).footers(footers)).to_string()
    }
}

//! Compile errors and their rendering with a source excerpt.

use std::fmt;
use std::path::Path;

use annotate_snippets::{Level, Renderer, Snippet};

use crate::files::Modules;
use crate::source::normalize_source;

/// The reason why a program is refused.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, thiserror::Error)]
#[error("{}line {line}, column {column}: {message}", file.as_ref().map_or_else(String::new, |path| format!("{path}, ")))]
pub struct CompileError {
    /// The path of the imported module that has the error; `None` for the main file.
    pub file: Option<String>,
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

/// All errors of a program, by file and position. There is at least one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub struct CompileErrors(Vec<CompileError>);

impl CompileErrors {
    pub(crate) fn new(errors: Vec<CompileError>) -> Self {
        assert!(!errors.is_empty(), "a refused program has an error");
        Self(errors)
    }

    pub fn as_slice(&self) -> &[CompileError] {
        &self.0
    }

    pub fn get_first(&self) -> &CompileError {
        &self.0[0]
    }

    /// Formats each error as [`CompileError::render`] does. `file_name` and `source` are those of the main file.
    pub fn render(&self, file_name: &str, source: &str, modules: &Modules) -> String {
        let render_error = |error: &CompileError| match &error.file {
            Some(path) => error.render(
                &Path::new(file_name).with_file_name(path).to_string_lossy(),
                modules.get(path).map_or("", String::as_str),
            ),
            None => error.render(file_name, source),
        };
        self.0.iter().map(render_error).collect::<Vec<_>>().join("\n\n")
    }
}

impl fmt::Display for CompileErrors {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0.iter().map(CompileError::to_string).collect::<Vec<_>>().join("\n"))
    }
}

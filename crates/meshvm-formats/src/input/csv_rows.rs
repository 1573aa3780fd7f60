//! Splits CSV into cells. The `csv` crates accept any text after a closing quote and so merge rows at a stray quote,
//! and they take a quote after a space for text.

use std::ops::Range;

use memchr::{memchr, memchr2_iter, memchr3, memrchr2};

use super::options::QuoteStyle;
use super::rows::ENCODING_HINT;
use super::{BYTE_ORDER_MARK, LINE_BYTES_MAX};

const QUOTE_HINT: &str = "double each quote within a quoted cell, or pass --quote none if quotes are ordinary text";

pub(super) struct RowError {
    pub(super) line_number: u64,
    pub(super) message: String,
}

/// Rows that have a cell with content.
pub(super) struct RowBlock {
    text: String,
    /// Zero, and the end of each cell in `text`.
    cell_offsets: Vec<usize>,
    /// Whether each cell was quoted. Only such a cell has its surrounding white space in `text`.
    quote_flags: Vec<bool>,
    /// The line number and the cell indexes of each row.
    rows: Vec<(u64, Range<usize>)>,
}

impl RowBlock {
    fn with_capacity(byte_count: usize) -> Self {
        Self {
            text: String::with_capacity(byte_count),
            cell_offsets: vec![0],
            quote_flags: Vec::new(),
            rows: Vec::new(),
        }
    }

    /// Keeps the rows before `line_number`.
    pub(super) fn truncate_rows(&mut self, line_number: u64) {
        self.rows.retain(|row| row.0 < line_number);
    }

    pub(super) fn iter_rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.rows.iter().map(|(line_number, cells)| Row {
            line_number: *line_number,
            text: &self.text,
            cell_offsets: &self.cell_offsets[cells.start..=cells.end],
            quote_flags: &self.quote_flags[cells.clone()],
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Row<'a> {
    /// The line on which the row starts.
    pub(super) line_number: u64,
    text: &'a str,
    cell_offsets: &'a [usize],
    quote_flags: &'a [bool],
}

impl<'a> Row<'a> {
    pub(super) fn len(self) -> usize {
        self.cell_offsets.len() - 1
    }

    pub(super) fn is_quoted(self, index: usize) -> bool {
        self.quote_flags.get(index) == Some(&true)
    }

    /// Returns a cell without surrounding white space, as a title or a number is read.
    pub(super) fn get_cell(self, index: usize) -> &'a str {
        if self.is_quoted(index) { self.get_text(index).trim() } else { self.get_text(index) }
    }

    /// Returns a cell with all that its quotes enclose, or an empty one past the end of the row.
    pub(super) fn get_text(self, index: usize) -> &'a str {
        self.cell_offsets.get(index + 1).map_or("", |&end| &self.text[self.cell_offsets[index]..end])
    }

    pub(super) fn iter_cells(self) -> impl Iterator<Item = &'a str> {
        (0..self.len()).map(move |index| self.get_cell(index))
    }
}

pub(super) struct RowParser {
    delimiter: u8,
    quote_style: Option<QuoteStyle>,
    /// The lines of a row whose quote is still open, and the number of the first.
    pub(super) incomplete_row: Vec<u8>,
    pub(super) line_number: u64,
}

impl RowParser {
    pub(super) fn new(delimiter: u8, quote_style: Option<QuoteStyle>) -> Self {
        Self { delimiter, quote_style, incomplete_row: Vec::new(), line_number: 1 }
    }

    pub(super) fn skip_lines(&mut self, lines: &[u8]) {
        self.line_number += count_line_breaks(lines);
    }

    /// Parses the next whole `lines`, and returns the rows before the first error.
    pub(super) fn parse_block(&mut self, lines: &[u8], is_last: bool) -> (RowBlock, Result<(), RowError>) {
        let mut input = std::mem::take(&mut self.incomplete_row);
        input.extend_from_slice(lines);
        let text = get_valid_lines(&input);
        let mut block = RowBlock::with_capacity(text.len());
        let mut rest = text;
        while !rest.is_empty() {
            match self.parse_row(rest, &mut block) {
                Ok(Some(tail)) => rest = tail,
                Ok(None) => break,
                Err(message) => return (block, Err(RowError { line_number: self.line_number, message })),
            }
        }
        let message = if text.len() < input.len() {
            ENCODING_HINT.to_owned()
        } else if is_last && !rest.is_empty() {
            format!("a quote is never closed; {QUOTE_HINT}")
        } else if rest.len() > LINE_BYTES_MAX {
            format!("a quote is not closed within {LINE_BYTES_MAX} bytes; {QUOTE_HINT}")
        } else {
            self.incomplete_row = rest.into();
            return (block, Ok(()));
        };
        (block, Err(RowError { line_number: self.line_number, message }))
    }

    /// Returns the cells of the row at the start of `text` and the text after it, if it is valid and has content.
    pub(super) fn parse_first_row(mut self, text: &str) -> Option<(Vec<String>, &str)> {
        let mut block = RowBlock::with_capacity(0);
        let rest = self.parse_row(text, &mut block).ok()??;
        Some((block.iter_rows().next()?.iter_cells().map(str::to_owned).collect(), rest))
    }

    /// Returns the text after the row, or `None` if a quote is open at the end of `text`.
    fn parse_row<'a>(&mut self, text: &'a str, block: &mut RowBlock) -> Result<Option<&'a str>, String> {
        // Each part of concatenated files may have a byte order mark.
        let mut rest = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
        let (first_index, text_start) = (block.cell_offsets.len() - 1, block.text.len());
        let (mut break_count, mut merged_row_length) = (0, None);
        loop {
            let quoted = rest.trim_start_matches(' ').strip_prefix('"');
            let mut quoted_cell = None;
            if let Some(quoted) = quoted.filter(|_| self.quote_style != Some(QuoteStyle::None)) {
                let Some(end) = find_closing_quote(quoted.as_bytes()) else { return Ok(None) };
                let (cell, (excess, tail)) = (&quoted[..end], self.split_cell(&quoted[end + 1..]));
                let cell_break_count = count_line_breaks(cell.as_bytes());
                break_count += cell_break_count;
                if excess.trim().is_empty() {
                    quoted_cell = Some((cell, tail));
                } else if self.delimiter != b'\t' || self.quote_style.is_some() || cell.contains(['\t', '\r', '\n']) {
                    // Most writers of TSV quote nothing, so there `"Big" box` is text.
                    return Err(format!(
                        "the text {:?} follows a closing quote on line {}; {QUOTE_HINT}",
                        truncate_text(excess),
                        self.line_number + break_count
                    ));
                }
                if cell_break_count > 0 && self.quote_style.is_none() {
                    let cell_index = block.cell_offsets.len() - 1 - first_index;
                    merged_row_length = merged_row_length.or(self.measure_merged_rows(cell, cell_index, rest));
                }
            }
            let cell;
            (cell, rest) = quoted_cell.unwrap_or_else(|| self.split_cell(rest));
            match quoted_cell {
                Some(_) if cell.contains('"') => block.text.push_str(&cell.replace("\"\"", "\"")),
                Some(_) => block.text.push_str(cell),
                None => block.text.push_str(cell.trim()),
            }
            block.quote_flags.push(quoted_cell.is_some());
            block.cell_offsets.push(block.text.len());
            if rest.as_bytes().first() != Some(&self.delimiter) {
                break;
            }
            rest = &rest[1..];
        }
        let cells = first_index..block.cell_offsets.len() - 1;
        if merged_row_length == Some(cells.len()) {
            return Err(format!(
                "a quoted cell extends to line {}, but each of its lines is also a whole row; pass --quote none if \
                 quotes are ordinary text, or --quote double if this is one cell",
                self.line_number + break_count
            ));
        }
        if block.text.len() > text_start {
            block.rows.push((self.line_number, cells));
        }
        self.line_number += break_count + 1;
        Ok(Some(rest.strip_prefix("\r\n").or(rest.get(1..)).unwrap_or_default()))
    }

    /// Splits `text` before its first delimiter or line break.
    fn split_cell<'a>(&self, text: &'a str) -> (&'a str, &'a str) {
        text.split_at(memchr3(self.delimiter, b'\r', b'\n', text.as_bytes()).unwrap_or(text.len()))
    }

    /// Returns the cell count of the rows that the lines of `cell` would be if its quotes were text, unless they would
    /// not be rows. `source` starts after the delimiter that precedes the cell.
    fn measure_merged_rows(&self, cell: &str, cell_index: usize, source: &str) -> Option<usize> {
        let delimiter = char::from(self.delimiter);
        let is_prose = !source.starts_with(' ') && cell.split(delimiter).skip(1).all(|part| part.starts_with(' '));
        let mut lines = cell.split(['\r', '\n']);
        let [first_count, last_count] = [lines.next()?, lines.next_back()?].map(|line| line.matches(delimiter).count());
        let are_rows = last_count == cell_index && lines.all(|line| line.is_empty() || line.contains(delimiter));
        (are_rows && !is_prose).then_some(cell_index + first_count + 1)
    }
}

/// Returns the lines before the first that is not valid UTF-8.
pub(super) fn get_valid_lines(input: &[u8]) -> &str {
    str::from_utf8(input).unwrap_or_else(|error| {
        let end = memrchr2(b'\r', b'\n', &input[..error.valid_up_to()]).map_or(0, |index| index + 1);
        str::from_utf8(&input[..end]).expect("the prefix is valid")
    })
}

fn find_closing_quote(text: &[u8]) -> Option<usize> {
    let mut index = memchr(b'"', text)?;
    while text.get(index + 1) == Some(&b'"') {
        index += 2 + memchr(b'"', &text[index + 2..])?;
    }
    Some(index)
}

/// Counts LF, CRLF and CR as one line break each.
pub(super) fn count_line_breaks(text: &[u8]) -> u64 {
    memchr2_iter(b'\r', b'\n', text).filter(|&index| !text[index..].starts_with(b"\r\n")).count() as u64
}

pub(super) fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(200)]
}

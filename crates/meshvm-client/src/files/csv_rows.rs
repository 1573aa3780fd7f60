//! CSV rows with exact line numbers. The `csv` crate's positions skip neither blank lines nor the LF of a CRLF, and it
//! accepts an unclosed quote, so this drives `csv-core` directly.

use std::io::{self, BufRead};

use csv_core::{ReadRecordResult, ReaderBuilder};

use super::LINE_BYTES_MAX;
use super::rows::ENCODING_HINT;

pub(super) enum CsvError {
    Read(io::Error),
    Row { line_number: u64, message: String },
}

pub(super) struct Row {
    /// The line on which the row starts.
    pub(super) line_number: u64,
    text: String,
    cell_ends: Vec<usize>,
}

impl Row {
    pub(super) fn len(&self) -> usize {
        self.cell_ends.len()
    }

    pub(super) fn byte_count(&self) -> usize {
        self.text.len() + size_of_val(&self.cell_ends[..])
    }

    /// Returns a cell without surrounding white space; empty past the end of the row.
    pub(super) fn get_cell(&self, index: usize) -> &str {
        let Some(&end) = self.cell_ends.get(index) else { return "" };
        self.text[index.checked_sub(1).map_or(0, |previous| self.cell_ends[previous])..end].trim()
    }

    pub(super) fn cells(&self) -> impl Iterator<Item = &str> {
        (0..self.len()).map(|index| self.get_cell(index))
    }
}

pub(super) struct RowReader<R> {
    input: R,
    parser: csv_core::Reader,
    lines: LineCounter,
    text: Vec<u8>,
    cell_ends: Vec<usize>,
}

/// Counts LF, CRLF and CR as one line break each.
#[derive(Default)]
struct LineCounter {
    break_count: u64,
    previous_byte: u8,
}

impl LineCounter {
    fn add_bytes(&mut self, bytes: &[u8]) {
        for index in memchr::memchr2_iter(b'\r', b'\n', bytes) {
            let previous_byte = index.checked_sub(1).map_or(self.previous_byte, |previous| bytes[previous]);
            self.break_count += u64::from(bytes[index] == b'\r' || previous_byte != b'\r');
        }
        self.previous_byte = bytes.last().copied().unwrap_or(self.previous_byte);
    }
}

impl<R: BufRead> RowReader<R> {
    pub(super) fn new(input: R, delimiter: u8) -> Self {
        let parser = ReaderBuilder::new().delimiter(delimiter).build();
        Self { input, parser, lines: LineCounter::default(), text: vec![0; 1024], cell_ends: vec![0; 64] }
    }

    /// Returns the next row that has a cell with content.
    pub(super) fn read_row(&mut self) -> Result<Option<Row>, CsvError> {
        while self.skip_line_breaks().map_err(CsvError::Read)? {
            let row = self.parse_row()?;
            if row.cells().any(|cell| !cell.is_empty()) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    /// Returns false at the end of the input.
    fn skip_line_breaks(&mut self) -> io::Result<bool> {
        loop {
            match self.input.fill_buf()?.first() {
                Some(&byte @ (b'\r' | b'\n')) => self.lines.add_bytes(&[byte]),
                next => return Ok(next.is_some()),
            }
            self.input.consume(1);
        }
    }

    fn parse_row(&mut self) -> Result<Row, CsvError> {
        let line_number = self.lines.break_count + 1;
        let refuse = |message: &str| CsvError::Row { line_number, message: message.to_owned() };
        let (mut input_length, mut text_length, mut cell_count) = (0, 0, 0);
        loop {
            let input = self.input.fill_buf().map_err(CsvError::Read)?;
            let is_at_end = input.is_empty();
            // A line break ends the last row unless a quote is open.
            let input = if is_at_end { b"\n" } else { input };
            let (result, read_count, written_count, ended_count) =
                self.parser.read_record(input, &mut self.text[text_length..], &mut self.cell_ends[cell_count..]);
            if !is_at_end {
                self.lines.add_bytes(&input[..read_count]);
                self.input.consume(read_count);
            }
            input_length += read_count;
            text_length += written_count;
            cell_count += ended_count;
            match result {
                ReadRecordResult::Record | ReadRecordResult::End => break,
                _ if input_length > LINE_BYTES_MAX => {
                    return Err(refuse(&format!(
                        "the row is longer than {LINE_BYTES_MAX} bytes; is a quote unclosed?"
                    )));
                }
                ReadRecordResult::InputEmpty if is_at_end => return Err(refuse("a quote is never closed")),
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::OutputFull => self.text.resize(2 * self.text.len(), 0),
                ReadRecordResult::OutputEndsFull => self.cell_ends.resize(2 * self.cell_ends.len(), 0),
            }
        }
        let cell_ends = self.cell_ends[..cell_count].to_vec();
        match str::from_utf8(&self.text[..text_length]) {
            Ok(text) if cell_ends.iter().all(|&end| text.is_char_boundary(end)) => {
                Ok(Row { line_number, text: text.to_owned(), cell_ends })
            }
            _ => Err(refuse(ENCODING_HINT)),
        }
    }
}

//! Converts CSV to JSON Lines. Each row is written on the line on which it starts, so line numbers are preserved.

use std::collections::{HashSet, VecDeque};
use std::io::{self, BufReader, Chain, Cursor, Read};

use super::csv_columns::{CellFormat, ColumnType, find_non_numeric_outlier, is_rounded_number};
use super::csv_rows::{CsvError, Row, RowReader};
use super::{CsvOptions, RowShape, convert_read_error};
use crate::json::write_member;
use crate::{ClientError, Result};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must end within this many bytes.
const HEADER_SEARCH_BYTES: u64 = 256 << 10;
/// Column types are inferred from this many bytes of rows.
const SAMPLE_BYTES: usize = 8 << 20;

struct Column {
    index: usize,
    name: String,
    /// A column without a header appears only in the rows that fill it.
    is_unnamed: bool,
    format: CellFormat,
}

pub(super) struct CsvConverter<R, const N: usize> {
    file_name: String,
    rows: RowReader<BufReader<Chain<Cursor<Vec<u8>>, R>>>,
    /// The rows that were read for type inference, and the error that ended them.
    sample: VecDeque<Result<Row, CsvError>>,
    header: Row,
    shape: RowShape<N>,
    name_indexes: [usize; N],
    payload_columns: Vec<Column>,
    /// The columns that `--column-type` names.
    declared_indexes: Vec<usize>,
    /// The converted row that is being read, and the number of its line.
    line: Cursor<Vec<u8>>,
    line_number: u64,
}

impl<R: Read, const N: usize> CsvConverter<R, N> {
    /// Finds the header, which is the first row that has all `name_columns` under any delimiter, and infers types.
    pub(super) fn new(
        file_name: String,
        mut input: R,
        shape: RowShape<N>,
        name_columns: [String; N],
        options: &CsvOptions,
    ) -> Result<Self> {
        let mut prefix = Vec::new();
        let outcome = input.by_ref().take(HEADER_SEARCH_BYTES).read_to_end(&mut prefix);
        outcome.map_err(|error| convert_read_error(&file_name, error))?;
        // A row that the prefix cuts short must not pass for the header.
        let is_cut = prefix.len() as u64 == HEADER_SEARCH_BYTES;
        let search_length = if is_cut { memchr::memrchr2(b'\r', b'\n', &prefix).unwrap_or(0) } else { prefix.len() };
        let Some((delimiter, header, name_indexes)) = find_header(&prefix[..search_length], &name_columns) else {
            return Err(describe_missing_header(file_name, &prefix, &shape, &name_columns));
        };
        let mut rows = RowReader::new(BufReader::with_capacity(64 << 10, Cursor::new(prefix).chain(input)), delimiter);
        while !matches!(rows.read_row(), Ok(Some(row)) if row.line_number == header.line_number) {}

        let (sample, payload_columns, declared_indexes, line) = Default::default();
        let mut converter = Self {
            file_name,
            rows,
            sample,
            header,
            shape,
            name_indexes,
            payload_columns,
            declared_indexes,
            line,
            line_number: 1,
        };
        converter.read_sample();
        converter.infer_columns(options, delimiter).map_err(|error| converter.convert_error(error))?;
        Ok(converter)
    }

    fn read_sample(&mut self) {
        let mut byte_count = 0;
        while byte_count < SAMPLE_BYTES
            && let Some(row) = self.read_data_row().transpose()
        {
            byte_count += row.as_ref().map_or(SAMPLE_BYTES, Row::byte_count);
            self.sample.push_back(row);
        }
    }

    fn read_data_row(&mut self) -> Result<Option<Row>, CsvError> {
        while let Some(row) = self.rows.read_row()? {
            let is_short = (row.len()..self.header.len()).any(|index| !self.header.get_cell(index).is_empty());
            if is_short || row.cells().skip(self.header.len()).any(|cell| !cell.is_empty()) {
                let message = format!("the row has {} cells, but the header has {}", row.len(), self.header.len());
                return Err(CsvError::Row { line_number: row.line_number, message });
            }
            // Concatenated files repeat their header.
            if !row.cells().eq(self.header.cells()) {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    fn infer_columns(&mut self, options: &CsvOptions, delimiter: u8) -> Result<(), CsvError> {
        let refuse_header = |message| CsvError::Row { line_number: self.header.line_number, message };
        let mut declared_types = vec![None; self.header.len()];
        for (name, column_type) in &options.column_types {
            let message = format!("--column-type names the column {name:?}, which the header does not have");
            declared_types[find_column(&self.header, name).ok_or_else(|| refuse_header(message))?] = Some(*column_type);
        }
        self.declared_indexes = (0..declared_types.len()).filter(|&index| declared_types[index].is_some()).collect();
        let mut names = HashSet::new();
        for (index, title) in self.header.cells().enumerate() {
            let is_unnamed = title.is_empty();
            let name = if is_unnamed { format!("column_{}", index + 1) } else { title.to_owned() };
            if !names.insert(name.clone()) {
                return Err(refuse_header(format!("the header has the column {name:?} more than once")));
            }
            let is_name_column = self.name_indexes.contains(&index);
            let format = if is_name_column && !self.shape.payload_repeats_names {
                continue;
            } else if is_name_column && declared_types[index].is_none() {
                CellFormat::STR
            } else {
                self.infer_format(index, &name, declared_types[index], options, delimiter)?
            };
            self.payload_columns.push(Column { index, name, is_unnamed, format });
        }
        let named_columns = self.payload_columns.iter().filter(|column| !column.is_unnamed);
        let types: Vec<_> =
            named_columns.map(|column| format!("{}={}", column.name, column.format.column_type)).collect();
        tracing::info!("column types of {}: {}", self.file_name, types.join(", "));
        Ok(())
    }

    fn infer_format(
        &self,
        index: usize,
        name: &str,
        declared_type: Option<ColumnType>,
        options: &CsvOptions,
        delimiter: u8,
    ) -> Result<CellFormat, CsvError> {
        let rows: Vec<_> = self.sample.iter().flatten().filter(|row| !row.get_cell(index).is_empty()).collect();
        let cells: Vec<_> = rows.iter().map(|row| row.get_cell(index)).collect();
        let format =
            CellFormat::infer(&cells, declared_type, options.decimal_separator, delimiter).map_err(|row_index| {
                let message = format!(
                    "{:?} in the column {name:?} is ambiguous; pass --decimal-separator . or --decimal-separator , \
                 for numbers, or --column-type '{name}=str' for text",
                    truncate_text(cells[row_index])
                );
                CsvError::Row { line_number: rows[row_index].line_number, message }
            })?;
        if format == CellFormat::STR
            && let Some(row_index) = find_non_numeric_outlier(&cells)
        {
            tracing::warn!(
                "{}, line {}: {:?} is not a number, so every cell of the column {name:?} is read as text",
                self.file_name,
                rows[row_index].line_number,
                truncate_text(cells[row_index])
            );
        }
        Ok(format)
    }

    /// Replaces `line` with the next row, preceded by the line breaks that lead to it. Returns false at the end.
    fn convert_next_row(&mut self) -> Result<bool, CsvError> {
        let row = match self.sample.pop_front() {
            Some(row) => Some(row?),
            None => self.read_data_row()?,
        };
        let Some(row) = row else { return Ok(false) };
        let refuse = |message| CsvError::Row { line_number: row.line_number, message };
        let mut line = std::mem::take(&mut self.line).into_inner();
        line.clear();
        line.resize((row.line_number - self.line_number) as usize, b'\n');
        line.push(b'{');
        for (&(field, _), &index) in self.shape.names.iter().zip(&self.name_indexes) {
            if row.get_cell(index).is_empty() {
                return Err(refuse(format!("the {field} column {:?} is empty", self.header.get_cell(index))));
            }
            if is_rounded_number(row.get_cell(index)) && !self.declared_indexes.contains(&index) {
                let (cell, name) = (row.get_cell(index), self.header.get_cell(index));
                return Err(refuse(format!(
                    "the {field} {cell:?} looks like a number that a spreadsheet has rounded, so different rows may \
                     share it; save the column {name:?} as text, or pass --column-type '{name}=str' to accept it"
                )));
            }
            write_member(b"", field, &mut line);
            write_member(b":", row.get_cell(index), &mut line);
            line.push(b',');
        }
        write_member(b"", self.shape.payload.0, &mut line);
        line.extend_from_slice(b":{");
        let mut separator: &[u8] = b"";
        for Column { index, name, is_unnamed, format } in &self.payload_columns {
            let cell = row.get_cell(*index);
            if *is_unnamed && cell.is_empty() {
                continue;
            }
            write_member(std::mem::replace(&mut separator, b","), name, &mut line);
            line.push(b':');
            format.write_cell(cell, &mut line).ok_or_else(|| {
                refuse(format!(
                    "{:?} does not have the type {} of the column {name:?}; correct it, or pass another type, such as \
                     --column-type '{name}=str'",
                    truncate_text(cell),
                    format.column_type
                ))
            })?;
        }
        line.extend_from_slice(b"}}\n");
        self.line = Cursor::new(line);
        self.line_number = row.line_number + 1;
        Ok(true)
    }

    fn convert_error(&self, error: CsvError) -> ClientError {
        match error {
            CsvError::Read(error) => convert_read_error(&self.file_name, error),
            CsvError::Row { line_number, message } => {
                ClientError::InvalidLine { file_name: self.file_name.clone(), line_number, message }
            }
        }
    }
}

impl<R: Read, const N: usize> Read for CsvConverter<R, N> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_line_consumed = self.line.position() == self.line.get_ref().len() as u64;
        if is_line_consumed && !self.convert_next_row().map_err(|error| io::Error::other(self.convert_error(error)))? {
            return Ok(0);
        }
        self.line.read(buffer)
    }
}

/// Prefers an exact match to one that ignores case.
fn find_column(header: &Row, name: &str) -> Option<usize> {
    let folded_name = name.trim().to_lowercase();
    let exact_index = header.cells().position(|title| title == name);
    exact_index.or_else(|| header.cells().position(|title| title.to_lowercase() == folded_name))
}

/// Returns the delimiter, the header and the indexes of `name_columns`.
fn find_header<const N: usize>(prefix: &[u8], name_columns: &[String; N]) -> Option<(u8, Row, [usize; N])> {
    let candidates = DELIMITERS.into_iter().filter_map(|delimiter| {
        let mut rows = RowReader::new(prefix, delimiter);
        std::iter::from_fn(|| rows.read_row().transpose()).flatten().find_map(|row| {
            let indexes: Vec<_> = name_columns.iter().map(|name| find_column(&row, name)).collect::<Option<_>>()?;
            Some((delimiter, row, indexes.try_into().ok()?))
        })
    });
    candidates.min_by_key(|(_, row, _)| (row.line_number, std::cmp::Reverse(row.len())))
}

fn describe_missing_header<const N: usize>(
    file_name: String,
    prefix: &[u8],
    shape: &RowShape<N>,
    name_columns: &[String; N],
) -> ClientError {
    if let Err(CsvError::Row { line_number, message }) = RowReader::new(prefix, b',').read_row() {
        return ClientError::InvalidLine { file_name, line_number, message };
    }
    let text = String::from_utf8_lossy(prefix);
    let first_line = text.split(['\r', '\n']).find(|line| !line.trim().is_empty()).unwrap_or_default();
    let message = format!(
        "no header row in the first {} KiB has the columns {name_columns:?} (the first line is {:?}); name the \
         columns with {}",
        HEADER_SEARCH_BYTES >> 10,
        truncate_text(first_line),
        shape.names.map(|(field, _)| format!("--{field}-column")).join(" and ")
    );
    ClientError::InvalidFile { file_name, message }
}

fn truncate_text(text: &str) -> &str {
    &text[..text.floor_char_boundary(200)]
}

//! Converts CSV to JSON Lines. Each row is written on the line on which it starts, so line numbers are preserved.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use super::chunks::{Block, CHUNK_BYTES};
use super::csv_columns::{CellFormat, ColumnType, Currency, find_non_numeric_outlier};
use super::csv_header::{HEADER_SEARCH_BYTES, Header, TitleDetector, describe_missing_header};
use super::csv_numbers::is_rounded_number;
use super::csv_rows::{Row, RowBlock, RowError, RowParser, count_line_breaks, get_valid_lines, truncate_text};
use super::read_ahead::FileColumns;
use super::rows::{ENCODING_HINT, RowLayout};
use super::template::{find_column, is_same_title};
use super::text::TextReader;
use super::{CsvOptions, Piece};
use crate::write_member;
use crate::{FormatError, Result};

/// Column types are inferred from this many bytes of rows.
pub(super) const SAMPLE_BYTES: usize = 8 << 20;
/// A slow feed delivers its sample in parts. A column's decimal separator is final once it rests on this many cells.
const PROVISIONAL_CELL_COUNT_MAX: usize = 1000;
/// A slow feed is refused once it has delivered this many lines without a header.
const TITLE_LINE_COUNT_MAX: u64 = 100;

/// Returns the type that other files give the column with a title.
type TypeLookup<'a> = &'a dyn Fn(&str) -> Option<ColumnType>;

#[derive(Clone)]
struct Column {
    index: usize,
    name: String,
    /// `"name":`
    json_prefix: Vec<u8>,
    /// `None` until a cell has content.
    format: Option<CellFormat>,
    currency: Currency,
    /// Whether `format` comes from another file, because the sample has no cell with content.
    has_foreign_format: bool,
    /// Whether an empty cell was stored as text while `format` was `None`.
    has_stored_text: bool,
    /// The type that the cells of a feed have turned out to need, after some were stored with another.
    required_type: Option<ColumnType>,
    /// The cells on which `format` rests and their line numbers; `None` once it is final.
    sample: Option<Vec<(u64, String)>>,
    /// Names the cell that has made a column of numbers text.
    warning: Option<String>,
}

/// What the conversion of a row depends on.
#[derive(Clone)]
struct Schema {
    file_name: String,
    layout: RowLayout,
    options: CsvOptions,
    header: Header,
    /// By column index.
    declared_types: Vec<Option<ColumnType>>,
    payload_columns: Vec<Column>,
    /// The JSON members that follow those of `payload_columns`.
    path_members: Vec<u8>,
    /// `None` until there is a data row.
    row_lengths: Option<RangeInclusive<usize>>,
}

/// See [`Piece::CsvRows`].
pub(super) struct CsvPiece {
    /// Follows the head, whose rows are only the sample.
    later_lines: Option<TextReader>,
    is_last: bool,
    columns: Arc<FileColumns>,
}

impl CsvPiece {
    /// Makes `reader` that of the piece's head.
    pub(super) fn new(
        piece: Piece,
        file_name: &str,
        reader: &mut TextReader,
        columns: &Arc<FileColumns>,
    ) -> Option<Self> {
        let Piece::CsvRows { head, is_last } = piece else { return None };
        let head_reader = head.map(|head| TextReader::spawn(file_name.to_owned(), Box::new(head), None, None, None));
        Some(Self {
            later_lines: head_reader.map(|head| std::mem::replace(reader, head)),
            is_last,
            columns: columns.clone(),
        })
    }
}

pub(super) struct CsvBlocks {
    piece: Option<CsvPiece>,
    /// `None` after the last block.
    reader: Option<TextReader>,
    parser: RowParser,
    title_detector: TitleDetector,
    schema: Arc<Schema>,
    first_block: Option<Block>,
    byte_count: usize,
    /// The line on which the output of the next block starts.
    line_number: u64,
    /// For each column in which some cells alone would have another type, the cell that decided its type.
    pub(super) type_causes: Vec<String>,
}

impl CsvBlocks {
    /// Finds the header and infers types.
    /// Returns `None` if `may_be_blank`, and the text has only blank lines.
    pub(super) fn open(
        file_name: String,
        mut reader: TextReader,
        layout: RowLayout,
        options: CsvOptions,
        may_be_blank: bool,
        mut piece: Option<CsvPiece>,
        find_type: TypeLookup<'_>,
    ) -> Result<Option<Self>> {
        if !options.columns.is_empty() {
            layout
                .locate_columns(&layout.append_path_titles(options.columns.iter()))
                .map_err(FormatError::InvalidArgument)?;
        }
        let mut sample = Vec::new();
        let (header, outcome) = loop {
            let (lines, outcome) = reader.read_block(SAMPLE_BYTES);
            sample.extend(lines);
            let text = get_valid_lines(&sample);
            match Header::find(text, &layout, &options) {
                Ok(Some(header)) => break (header, outcome),
                Ok(None) => {}
                Err(message) => return Err(FormatError::InvalidFile { file_name, message }),
            }
            let line_number = count_line_breaks(text.as_bytes()) + 1;
            if text.len() < sample.len().min(HEADER_SEARCH_BYTES) {
                return Err(FormatError::InvalidLine { file_name, line_number, message: ENCODING_HINT.to_owned() });
            }
            if may_be_blank && matches!(outcome, Some(Ok(_))) && sample.trim_ascii().is_empty() {
                return Ok(None);
            }
            if text.len() >= HEADER_SEARCH_BYTES || outcome.transpose()?.is_some() || line_number > TITLE_LINE_COUNT_MAX
            {
                return Err(FormatError::InvalidFile { file_name, message: describe_missing_header(text, &layout) });
            }
        };
        let (header_lines, lines) = sample.split_at(header.end_offset);
        let mut parser = RowParser::new(header.delimiter, options.quote_style);
        parser.skip_lines(header_lines);
        let mut blocks = Self {
            piece: piece.take_if(|piece| piece.later_lines.is_none()),
            reader: Some(reader),
            parser,
            title_detector: TitleDetector::new(header_lines, &header, &options),
            schema: Arc::new(Schema::new(file_name, layout, options, header)?),
            first_block: None,
            byte_count: header_lines.len(),
            line_number: 1,
            type_causes: Vec::new(),
        };
        blocks.first_block = Some(blocks.create_block(lines, outcome, find_type)?);
        if let Some(mut piece) = piece {
            let Schema { header, options, layout, .. } = &*blocks.schema;
            blocks.parser = RowParser::new(header.delimiter, options.quote_style);
            (blocks.parser.line_number, blocks.line_number) = (layout.first_line_number, layout.first_line_number);
            (blocks.reader, blocks.first_block, blocks.piece) = (piece.later_lines.take(), None, Some(piece));
        }
        Ok(Some(blocks))
    }

    /// Whether the types are final after the first block, and a later row does not depend on the rows just before it.
    pub(super) fn is_divisible(&self) -> bool {
        self.byte_count >= SAMPLE_BYTES && self.schema.row_lengths.is_some() && !self.title_detector.has_titles()
    }

    /// Yields the name and type of each column that has a cell in the sample.
    pub(super) fn iter_types(&self) -> impl Iterator<Item = (&str, ColumnType)> {
        let columns = self.schema.payload_columns.iter().filter(|column| !column.has_foreign_format);
        columns.filter_map(|column| Some((&*column.name, column.format?.column_type)))
    }

    /// Returns the names of the columns whose type depends on the other files.
    pub(super) fn list_empty_titles(&self) -> Vec<String> {
        let is_empty = |column: &&Column| column.has_foreign_format || self.schema.lacks_type(column);
        self.schema.payload_columns.iter().filter(is_empty).map(|column| column.name.clone()).collect()
    }

    pub(super) fn list_warnings(&self) -> Vec<String> {
        self.schema.payload_columns.iter().filter_map(|column| column.warning.clone()).collect()
    }

    /// `read_outcome` is present if `lines` are the last.
    fn create_block(
        &mut self,
        lines: &[u8],
        read_outcome: Option<Result<()>>,
        find_type: TypeLookup<'_>,
    ) -> Result<Block> {
        let has_ended = matches!(read_outcome, Some(Ok(())));
        let is_last = has_ended && self.piece.as_ref().is_none_or(|piece| piece.is_last);
        let (mut rows, parse_outcome) = self.parser.parse_block(lines, is_last);
        if let Some(piece) = self.piece.as_ref().filter(|_| has_ended) {
            piece.columns.csv_end.get_or_init(|| (self.parser.line_number, self.parser.incomplete_row.len() as u64));
        }
        let parse_outcome = self.title_detector.check_block(&mut rows, &self.schema.header).and(parse_outcome);
        let reader = self.reader.take().filter(|_| read_outcome.is_none() && parse_outcome.is_ok());
        if self.byte_count < SAMPLE_BYTES || self.schema.row_lengths.is_none() {
            self.type_causes = Arc::make_mut(&mut self.schema).infer_formats(&rows, find_type)?;
        }
        self.schema.record_currencies(&rows);
        self.reader = reader;
        self.byte_count += lines.len();
        let (schema, mut line_number) = (self.schema.clone(), self.line_number);
        self.line_number = rows.iter_rows().last().map_or(line_number, |row| row.line_number + 1);
        Ok(Box::new(move |output| {
            let mut name = String::new();
            for row in rows.iter_rows() {
                output.resize(output.len() + (row.line_number - line_number) as usize, b'\n');
                let outcome = schema.convert_row(row, &mut name, output);
                outcome.map_err(|message| schema.create_error(row.line_number, message))?;
                output.push(b'\n');
                line_number = row.line_number + 1;
            }
            parse_outcome.map_err(|RowError { line_number, message }| schema.create_error(line_number, message))?;
            read_outcome.unwrap_or(Ok(()))
        }))
    }
}

impl Iterator for CsvBlocks {
    type Item = Block;

    fn next(&mut self) -> Option<Block> {
        self.first_block.take().or_else(|| {
            let (lines, outcome) = self.reader.as_mut()?.read_block(CHUNK_BYTES);
            Some(self.create_block(&lines, outcome, &|_| None).unwrap_or_else(|error| Box::new(|_| Err(error))))
        })
    }
}

impl Schema {
    fn new(file_name: String, layout: RowLayout, options: CsvOptions, header: Header) -> Result<Self> {
        let refuse = |message| FormatError::InvalidFile { file_name: file_name.clone(), message };
        let titles = &header.titles;
        let (mut names, mut used_titles) = (Vec::new(), HashSet::new());
        let all_titles: HashSet<_> = titles.iter().collect();
        for (index, title) in titles.iter().enumerate() {
            let mut name = title.clone();
            if title.is_empty() || !used_titles.insert(title) {
                name = format!("column_{}", index + 1);
                while all_titles.contains(&name) {
                    name.push('_');
                }
            }
            names.push(name);
        }
        let mut declared_types = vec![None; titles.len()];
        let mut currencies = Vec::from_iter(titles.iter().map(|_| Currency::default()));
        let known_titles = layout.append_path_titles(names.iter());
        for ((name, column_type), currency) in options.column_types.iter().zip(&layout.currencies) {
            let message = format!("--column-type names the column {name:?}, which the header does not have");
            let index = find_column(&known_titles, name).ok_or_else(|| refuse(message))?;
            if index < titles.len() {
                (declared_types[index], currencies[index]) = (Some(*column_type), currency.clone());
            }
        }
        layout.declared_columns.iter().for_each(|column| column.record_presence(true));
        let path_members = layout.format_path_members(titles).map_err(refuse)?;
        let layout = layout.bind_path_columns(titles).map_err(refuse)?;
        let mut payload_columns = Vec::new();
        for (index, name) in names.into_iter().enumerate() {
            let is_name_column = header.is_name_column(index);
            if !is_name_column || layout.keeps_name_columns {
                let mut json_prefix = Vec::new();
                write_member(b"", &name, &mut json_prefix);
                json_prefix.push(b':');
                let sample = (!is_name_column || declared_types[index].is_some()).then(Vec::new);
                let format =
                    declared_types[index].map(|declared| CellFormat::declare(declared, options.decimal_separator));
                payload_columns.push(Column {
                    index,
                    name,
                    json_prefix,
                    format,
                    currency: currencies[index].clone(),
                    has_foreign_format: false,
                    has_stored_text: false,
                    required_type: None,
                    sample,
                    warning: None,
                });
            }
        }
        Ok(Self {
            file_name,
            layout,
            options,
            header,
            declared_types,
            payload_columns,
            path_members,
            row_lengths: None,
        })
    }

    /// Adds `block` to the sample, and returns the `type_causes`. Earlier rows are already stored, so a later block
    /// cannot change the type of their cells.
    fn infer_formats(&mut self, block: &RowBlock, find_type: TypeLookup<'_>) -> Result<Vec<String>> {
        let is_first_sample = self.row_lengths.is_none();
        self.row_lengths = self.row_lengths.take().or_else(|| self.header.infer_row_lengths(block, &self.options));
        let Some(lengths) = &self.row_lengths else { return Ok(Vec::new()) };
        let checked_rows = block.iter_rows().map_while(|row| Some((row, self.header.check_row(row, lengths).ok()?)));
        let rows: Vec<_> = checked_rows.filter_map(|(row, has_data)| has_data.then_some(row)).collect();
        let (previous_types, mut type_causes) = (self.format_types(), Vec::new());
        let mut columns = std::mem::take(&mut self.payload_columns);
        for column in &mut columns {
            let Some(earlier_cells) = column.sample.take() else { continue };
            let new_cells = rows.iter().map(|row| (row.line_number, row.get_cell(column.index)));
            let new_cells = new_cells.filter(|(_, cell)| !cell.is_empty() && !self.layout.is_null_marker(cell));
            let (line_numbers, cells): (Vec<_>, Vec<_>) =
                earlier_cells.iter().map(|(line_number, cell)| (*line_number, cell.as_str())).chain(new_cells).unzip();
            if cells.len() > earlier_cells.len() {
                let has_empty_cell = cells.len() < rows.len();
                type_causes.extend(self.infer_format(column, &cells, &line_numbers, has_empty_cell)?);
            }
            let is_stored_as_text =
                |row: &Row| row.is_quoted(column.index) || !self.layout.is_null_marker(row.get_text(column.index));
            column.has_stored_text |= column.format.is_none()
                && !self.header.titles[column.index].is_empty()
                && rows.iter().any(is_stored_as_text);
            column.sample = (cells.len() < PROVISIONAL_CELL_COUNT_MAX)
                .then(|| line_numbers.into_iter().zip(cells.into_iter().map(str::to_owned)).collect());
            if self.lacks_type(column)
                && let Some(column_type) = find_type(&column.name)
            {
                column.format = Some(CellFormat::adopt(column_type, self.options.decimal_separator));
                (column.has_foreign_format, column.sample) = (true, None);
            }
        }
        self.payload_columns = columns;
        if is_first_sample || self.format_types() != previous_types {
            tracing::info!("column types of {}: {}", self.file_name, self.format_types());
        }
        Ok(type_causes)
    }

    /// Updates `column.format`, and returns the column's entry in `type_causes`.
    fn infer_format(
        &self,
        column: &mut Column,
        cells: &[&str],
        line_numbers: &[u64],
        has_empty_cell: bool,
    ) -> Result<Option<String>> {
        let (name, declared_type) = (&column.name, self.declared_types[column.index]);
        let separator = column.get_format().decimal_separator.or(self.options.decimal_separator);
        let infer = |cells| CellFormat::infer(cells, declared_type, separator, self.header.delimiter);
        let format = infer(cells)
            .map_err(|index| self.create_error(line_numbers[index], describe_ambiguity(cells[index], name)))?;
        let column_type = format.column_type;
        match column.format.map(|stored| stored.column_type).or(column.has_stored_text.then_some(ColumnType::Str)) {
            _ if column.format.is_none() && column_type == ColumnType::Str => {
                if let Some((index, is_amount)) = find_non_numeric_outlier(cells) {
                    let cell = truncate_text(cells[index]);
                    let hint = match is_amount {
                        true => format!("--column-type '{name}=decimal' reads amounts"),
                        false => format!("--null {cell:?} reads it as a missing value"),
                    };
                    let warning = format!(
                        "{}, line {}: {cell:?} is not a number, so every cell of the column {name:?} is read as text; \
                         {hint}",
                        self.file_name, line_numbers[index],
                    );
                    tracing::warn!("{warning}");
                    column.warning = Some(warning);
                }
            }
            // `convert_row` reports the cell that does not fit.
            Some(stored_type) if stored_type != column_type => {
                column.required_type = Some(column_type);
                return Ok(None);
            }
            _ => {}
        }
        column.format = Some(format);
        let has_column_type =
            |index: &usize| infer(&cells[*index..=*index]).is_ok_and(|own| own.column_type == column_type);
        let is_mixed = || {
            has_empty_cell && column_type != ColumnType::Str || !(0..cells.len()).all(|index| has_column_type(&index))
        };
        Ok((self.layout.keeps_name_columns && declared_type.is_none() && is_mixed()).then(|| {
            let index = (0..cells.len()).find(has_column_type).unwrap_or(0);
            let (cell, line_number) = (truncate_text(cells[index]), line_numbers[index]);
            format!("{cell:?} on line {line_number} gives the column {name:?} the type {column_type}")
        }))
    }

    /// Whether neither an option nor a cell has given a type to `column`, which has a title and is no name.
    fn lacks_type(&self, column: &Column) -> bool {
        column.format.is_none()
            && column.sample.is_some()
            && self.row_lengths.is_some()
            && !self.header.titles[column.index].is_empty()
    }

    /// Refuses a `cell` after the sample that would have given its column another type than text.
    fn check_late_cell(&self, name: &str, cell: &str) -> Result<(), String> {
        let format = CellFormat::infer(&[cell.trim()], None, self.options.decimal_separator, self.header.delimiter);
        let column_type = format.map_or(ColumnType::Float, |format| format.column_type);
        if column_type == ColumnType::Str || cell.trim().is_empty() {
            return Ok(());
        } else if let Some(has_late_cell) = &self.layout.deferred_refusal {
            has_late_cell.store(true, Relaxed);
            return Ok(());
        }
        Err(format!(
            "{:?} is in the column {name:?}, whose cells in the first {} MiB are empty; pass its type, such as --column-type \
             '{name}={column_type}' or '{name}=str'",
            truncate_text(cell),
            SAMPLE_BYTES >> 20
        ))
    }

    /// Fixes each currency in file order, before blocks are converted in parallel.
    fn record_currencies(&self, block: &RowBlock) {
        let is_declared = |column: &&Column| self.declared_types[column.index].is_some_and(ColumnType::is_numeric);
        for Column { index, currency, .. } in self.payload_columns.iter().filter(is_declared) {
            let cells = block.iter_rows().take_while(|_| !currency.is_known()).map(|row| row.get_cell(*index));
            let is_data =
                |cell: &&str| !self.layout.is_null_marker(cell) && !is_same_title(cell, &self.header.titles[*index]);
            cells.filter(is_data).for_each(|cell| _ = currency.check_cell(cell));
        }
    }

    fn format_types(&self) -> String {
        let columns = self.payload_columns.iter().filter(|column| !self.header.titles[column.index].is_empty());
        let types = columns.map(|column| format!("{}={}", column.name, column.get_format().column_type));
        types.collect::<Vec<_>>().join(", ")
    }

    /// Appends nothing for a repeated header. `name` is a buffer.
    fn convert_row(&self, row: Row, name: &mut String, output: &mut Vec<u8>) -> Result<(), String> {
        if !self.row_lengths.as_ref().map_or(Ok(false), |lengths| self.header.check_row(row, lengths))? {
            return Ok(());
        }
        output.push(b'{');
        for ((field, template), indexes) in self.layout.names.iter().zip(&self.header.name_indexes) {
            template.render(name, |placeholder_index, name| {
                self.get_name_cell(row, indexes[placeholder_index], field).map(|cell| name.push_str(cell))
            })?;
            write_member(b"", field, output);
            write_member(b":", name, output);
            output.push(b',');
        }
        write_member(b"", self.layout.payload_field, output);
        output.extend_from_slice(b":{");
        let mut separator: &[u8] = b"";
        for column @ Column { index, .. } in &self.payload_columns {
            let is_text = column.is_text();
            let cell = if is_text { row.get_text(*index) } else { row.get_cell(*index) };
            // A column without a title appears only in the rows that fill it.
            if cell.is_empty() && self.header.titles[*index].is_empty() {
                continue;
            }
            output.extend_from_slice(std::mem::replace(&mut separator, b","));
            output.extend_from_slice(&column.json_prefix);
            // A writer that quotes every cell also quotes the missing values among numbers.
            if !(is_text && row.is_quoted(*index)) && self.layout.is_null_marker(cell) {
                output.extend_from_slice(b"null");
            } else {
                self.convert_cell(column, cell, output)?;
            }
        }
        if !self.path_members.is_empty() {
            output.extend_from_slice(separator);
            output.extend_from_slice(&self.path_members);
        }
        output.extend_from_slice(b"}}");
        Ok(())
    }

    fn convert_cell(&self, column: &Column, cell: &str, output: &mut Vec<u8>) -> Result<(), String> {
        let name = &column.name;
        let format = column.get_format().decide_separator(cell, self.header.delimiter);
        let format = format.ok_or_else(|| describe_ambiguity(cell, name))?;
        let changes_type = column.format.is_none() && column.required_type.is_some() && !cell.is_empty();
        if changes_type || format.write_cell(cell, output).is_none() {
            return Err(format!(
                "{:?} does not have the type {} of the column {name:?}{}; correct it, or pass another type, such as \
                 --column-type '{name}={}'",
                truncate_text(cell),
                format.column_type,
                if changes_type { ", whose earlier cells were empty" } else { "" },
                column.required_type.unwrap_or(ColumnType::Str)
            ));
        }
        if !cell.is_empty() && self.lacks_type(column) {
            self.check_late_cell(name, cell)?;
        }
        match self.declared_types[column.index].is_some_and(ColumnType::is_numeric) {
            true => column.currency.check_cell(cell).map_err(|problem| format!("{problem} of the column {name:?}")),
            false => Ok(()),
        }
    }

    fn get_name_cell<'a>(&self, row: Row<'a>, index: usize, field: &str) -> Result<&'a str, String> {
        let (cell, name) = (row.get_text(index), &self.header.titles[index]);
        if cell.is_empty() || !row.is_quoted(index) && self.layout.is_null_marker(cell) {
            return Err(format!("the {field} column {name:?} is {}", if cell.is_empty() { "empty" } else { "null" }));
        }
        if is_rounded_number(cell.trim()) && self.declared_types[index].is_none() {
            return Err(format!(
                "the {field} {cell:?} looks like a number that a spreadsheet has rounded, so different rows may share \
                 it; save the column {name:?} as text, or pass --column-type '{name}=str' to accept it"
            ));
        }
        Ok(cell)
    }

    fn create_error(&self, line_number: u64, message: String) -> FormatError {
        FormatError::InvalidLine { file_name: self.file_name.clone(), line_number, message }
    }
}

impl Column {
    fn is_text(&self) -> bool {
        self.get_format().column_type == ColumnType::Str
    }

    fn get_format(&self) -> CellFormat {
        self.format.unwrap_or(CellFormat::STR)
    }
}

fn describe_ambiguity(cell: &str, column_name: &str) -> String {
    format!(
        "{:?} in the column {column_name:?} is ambiguous; pass --decimal-separator . or --decimal-separator , for \
         numbers, or --column-type '{column_name}=str' for text",
        truncate_text(cell)
    )
}

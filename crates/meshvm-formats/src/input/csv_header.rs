//! Finds the header and the delimiter of CSV, and tells data rows from others.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use super::csv_delimiter::{DELIMITERS, choose_delimiter};
use super::csv_numbers::is_digits;
use super::csv_rows::{Row, RowBlock, RowError, RowParser, count_line_breaks, get_valid_lines, truncate_text};
use super::rows::RowLayout;
use super::template::{Template, find_column, is_same_title};
use super::{CsvOptions, QuoteStyle};

/// The header must end within this many bytes.
pub(super) const HEADER_SEARCH_BYTES: usize = 256 << 10;
/// The lines after a single title within which a wider header is sought.
const SUBTITLE_LINE_COUNT_MAX: usize = 100;
/// Fewer cells above the header are a title, even if they have the shape of data.
const DATA_CELL_COUNT_MIN: usize = 3;
/// More consecutive rows with a key are data, however few cells they have.
const TITLE_ROW_COUNT_MAX: usize = 20;

#[derive(Clone)]
pub(super) struct Header {
    pub(super) delimiter: u8,
    pub(super) titles: Vec<String>,
    /// For each name of the layout, the indexes of its template's columns, except those that only the path has.
    pub(super) name_indexes: Vec<Vec<usize>>,
    /// The offset of the first data row in the text.
    pub(super) end_offset: usize,
    /// The number of `titles` that are not empty.
    title_count: usize,
}

impl Header {
    /// Returns the first row of `text` that has the columns of `layout` under any delimiter, or `options.columns`.
    /// The row may lack the path columns.
    pub(super) fn find(text: &str, layout: &RowLayout, options: &CsvOptions) -> Result<Option<Self>, String> {
        let line_offsets = [0].into_iter().chain(text.match_indices(['\r', '\n']).map(|(index, _)| index + 1));
        if !options.columns.is_empty() {
            let sample =
                &text[..line_offsets.clone().find(|&offset| offset >= HEADER_SEARCH_BYTES).unwrap_or(text.len())];
            let titles = options.columns.iter().map(|title| title.trim().to_owned()).collect();
            let Some(header) = Self::new(b',', titles, 0, layout).filter(|_| !sample.trim().is_empty()) else {
                return Ok(None);
            };
            return Ok(Some(Self {
                delimiter: choose_delimiter(sample, &header.name_indexes.concat(), options)?,
                ..header
            }));
        }
        let parse_row =
            |delimiter, offset| RowParser::new(delimiter, options.quote_style).parse_first_row(&text[offset..]);
        let parse_header = |offset| {
            let candidates = DELIMITERS.into_iter().filter_map(|delimiter| {
                let (cells, rest) = parse_row(delimiter, offset)?;
                Self::new(delimiter, cells, text.len() - rest.len(), layout)
            });
            candidates.min_by_key(|header| Reverse(header.titles.len()))
        };
        let mut line_offsets = line_offsets.take_while(|&offset| offset < HEADER_SEARCH_BYTES);
        let Some(first) = line_offsets.find_map(parse_header) else { return Ok(None) };
        // The title of a sheet may equal the name of its only key column.
        let later_offsets = line_offsets.take(if first.title_count == 1 { SUBTITLE_LINE_COUNT_MAX } else { 0 });
        let wider_header = later_offsets.filter_map(parse_header).find(|header| {
            header.title_count > 1
                && parse_row(header.delimiter, header.end_offset).is_some_and(|(cells, _)| cells.len() > 1)
        });
        let header = wider_header.unwrap_or(first);
        header.check_title_rows(&text[..header.end_offset], options)?;
        Ok(Some(header))
    }

    /// Fails if the rows directly above the header, with which `text` ends, look like data, as in a sorted file.
    fn check_title_rows(&self, text: &str, options: &CsvOptions) -> Result<(), String> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let (mut rest, mut cell_counts) = (&text[..], Vec::new());
        while !rest.is_empty() {
            let row = RowParser::new(self.delimiter, options.quote_style).parse_first_row(rest);
            let (line, later_lines) = rest.split_once('\n').unwrap_or((rest, ""));
            let cells;
            (cells, rest) = row.unwrap_or((Vec::new(), later_lines));
            if line
                .chars()
                .all(|character| character.is_whitespace() || [self.delimiter as char, '"'].contains(&character))
            {
                cell_counts.clear();
            }
            let has_names =
                self.name_indexes.iter().flatten().all(|&index| cells.get(index).is_some_and(|cell| !cell.is_empty()));
            if has_names && !rest.is_empty() && cells.iter().skip(self.titles.len()).all(String::is_empty) {
                let is_whole = cells.len() >= self.get_titled_length() || options.allows_short_rows;
                cell_counts.push(cells.iter().filter(|cell| is_whole && !cell.is_empty()).count());
            }
        }
        let data_cell_count: usize = cell_counts.iter().filter(|&count| 2 * count > self.title_count).sum();
        if data_cell_count < DATA_CELL_COUNT_MIN && cell_counts.len() <= TITLE_ROW_COUNT_MAX {
            return Ok(());
        }
        Err(format!(
            "the rows above the header on line {} look like data; move the header to the top, or put an empty line above it if they are titles",
            count_line_breaks(text.trim_end().as_bytes()) + 1
        ))
    }

    fn new(delimiter: u8, titles: Vec<String>, end_offset: usize, layout: &RowLayout) -> Option<Self> {
        let locate_columns = |(_, template): &(_, Template)| {
            let is_in_path = |name: &str| layout.path_columns.iter().any(|column| column.is_shadowed_by(&[name]));
            let columns = template.iter_columns().map(|name| (find_column(&titles, name), name));
            columns.filter(|(index, name)| index.is_some() || !is_in_path(name)).map(|(index, _)| index).collect()
        };
        let name_indexes = layout
            .names
            .iter()
            .map(locate_columns)
            .collect::<Option<_>>()
            .filter(|_| end_offset <= HEADER_SEARCH_BYTES)?;
        let title_count = titles.iter().filter(|title| !title.is_empty()).count();
        Some(Self { delimiter, titles, name_indexes, end_offset, title_count })
    }

    pub(super) fn is_name_column(&self, index: usize) -> bool {
        self.name_indexes.iter().any(|indexes| indexes.contains(&index))
    }

    /// Returns the cell counts that a row may have. A writer that omits or appends empty cells does so throughout a
    /// file, whereas one row of another length has lost or gained a delimiter.
    pub(super) fn infer_row_lengths(&self, sample: &RowBlock, options: &CsvOptions) -> Option<RangeInclusive<usize>> {
        let mut row_counts = BTreeMap::new();
        for row in sample.iter_rows().filter(|&row| self.title_count == 1 || !self.is_repeated_by(row)) {
            *row_counts.entry(row.len()).or_insert(0_u64) += 1;
        }
        let (&usual_length, _) = row_counts.iter().max_by_key(|(_, row_count)| **row_count)?;
        let length_min = if options.allows_short_rows { 0 } else { usual_length.min(self.get_titled_length()) };
        Some(length_min..=self.titles.len().max(*row_counts.keys().next()?))
    }

    /// Returns whether `row` has data, and is not the header again, as in concatenated files.
    pub(super) fn check_row(&self, row: Row, lengths: &RangeInclusive<usize>) -> Result<bool, String> {
        let has_header_row = self.end_offset > 0;
        if self.is_repeated_by(row) {
            if self.title_count > 1 {
                return Ok(false);
            } else if row.iter_cells().zip(&self.titles).all(|(cell, title)| cell == title) {
                return Err(
                    "the row could be data or a repeated header; delete it, or give the column another name".to_owned()
                );
            }
        }
        // The path may have all columns of the names.
        let has_name_column = self.name_indexes.iter().any(|indexes| !indexes.is_empty());
        if has_header_row && has_name_column && self.title_count > 1 && self.is_delimited_header(row) {
            return Err("the row is a second header with another delimiter; pass each file separately".to_owned());
        }
        let has_title = |&index: &usize| row.iter_cells().any(|cell| is_same_title(cell, &self.titles[index]));
        if has_name_column && self.name_indexes.iter().flatten().all(has_title) {
            let is_title = |cell: &&str| !cell.is_empty() && find_column(&self.titles, cell).is_some();
            // A country code such as `ID` may resemble its title by chance.
            let has_key_titles = match self.name_indexes.concat()[..] {
                [index] => {
                    let (cell, title) = (row.get_cell(index), &self.titles[index]);
                    has_header_row
                        && self.title_count > 1
                        && (cell == title || title.len() > 2 && is_same_title(cell, title))
                }
                _ => true,
            };
            // A number shows data, unless it resembles a numeric title, or several names are their own titles.
            let is_own_title = |&index: &usize| self.is_name_column(index) && row.get_cell(index) == self.titles[index];
            let is_data = || {
                // Titles that count from 0 are indexes.
                let resembles_title = |cell: &str| {
                    self.titles.iter().any(|title| may_follow_title(cell, title))
                        && (is_digits(cell) || self.titles.iter().all(|title| title != "0"))
                };
                row.iter_cells().any(|cell| is_number(cell) && !resembles_title(cell))
                    && (0..self.titles.len()).filter(is_own_title).count() < 2
            };
            if has_key_titles && !is_data() || 2 * row.iter_cells().filter(is_title).count() > self.titles.len().max(2)
            {
                return Err("the row is a second header with other columns; pass each file separately".to_owned());
            }
            if has_header_row && row.iter_cells().skip(self.get_titled_length()).any(|cell| !cell.is_empty()) {
                return Err("the row is a second header with more columns; delete the title rows above it".to_owned());
            }
        }
        let hint = if row.len() < *lengths.start() {
            "pass --allow-short-rows if it only omits empty cells at its end"
        } else if row.len() > *lengths.end() || row.iter_cells().skip(self.titles.len()).any(|cell| !cell.is_empty()) {
            "put quotes around a cell that contains the delimiter"
        } else {
            return Ok(true);
        };
        Err(format!("the row has {} cells, but the header has {}; {hint}", row.len(), self.titles.len()))
    }

    /// Whether another delimiter splits `row` into parts among which are the titles of all names. In a row of several
    /// cells it must occur in a name, or yield two titles from a first cell that starts with one. Quotes, a space after that
    /// delimiter, a number or a `|` show data.
    fn is_delimited_header(&self, row: Row) -> bool {
        let iter_name_indexes = || self.name_indexes.iter().flatten().copied();
        DELIMITERS.into_iter().map(char::from).any(|delimiter| {
            let split_cell = |index| row.get_cell(index).split(delimiter).map(|part| part.trim().trim_matches('"'));
            let is_title = |part: &&str| self.titles.iter().any(|title| is_same_title(part, title));
            let is_split = |&index: &usize| {
                let cell = row.get_cell(index);
                let is_text =
                    || row.is_quoted(index) || cell.split(delimiter).skip(1).all(|part| part.starts_with(' '));
                cell.contains(delimiter) && (row.len() == 1 || !is_text())
            };
            let starts_with_titles =
                || split_cell(0).take(1).all(|part| is_title(&part)) && split_cell(0).filter(is_title).count() > 1;
            let has_titles = |cell_index| {
                iter_name_indexes()
                    .all(|index| split_cell(cell_index).any(|part| is_same_title(part, &self.titles[index])))
            };
            (row.len() == 1 || ![self.delimiter.into(), '|'].contains(&delimiter))
                && (iter_name_indexes().filter(is_split).any(has_titles)
                    || is_split(&0) && has_titles(0) && (row.len() == 1 || starts_with_titles()))
                && (row.len() == 1 || !(0..row.len()).flat_map(split_cell).any(is_number))
        })
    }

    fn get_titled_length(&self) -> usize {
        self.titles.iter().rposition(|title| !title.is_empty()).map_or(0, |index| index + 1)
    }

    fn is_repeated_by(&self, row: Row) -> bool {
        let get_title = |index| self.titles.get(index).map_or("", String::as_str);
        (0..row.len().max(self.titles.len())).all(|index| is_same_title(row.get_cell(index), get_title(index)))
    }
}

fn is_number(cell: &str) -> bool {
    is_digits(&cell.replace(['.', ',', '-'], ""))
}

/// Whether `number` could be in the series of a numeric `title`. Any can, except that a series of dates keeps its year,
/// and that no fraction follows a year, or any integer if it is below 1.
fn may_follow_title(number: &str, title: &str) -> bool {
    let has_year = |text: &str| {
        text.split(['.', '-'])
            .any(|part| part.len() >= 4 && ["19", "20"].iter().any(|century| part.starts_with(century)))
    };
    if is_digits(title)
        && !is_digits(number)
        && number.replace(',', ".").parse().is_ok_and(|value: f64| value < 1.0 || has_year(title) && !has_year(number))
    {
        return false;
    }
    is_number(title) && (!has_year(title) || has_year(number) || title.len() == number.len())
}

/// Finds the title rows of a later part of concatenated files. They precede a repeated header, and fill the same cells as
/// those of the first part.
pub(super) struct TitleDetector {
    /// The `get_cell_mask` of each title row.
    title_masks: Vec<u64>,
    /// The line number and mask of equally many preceding rows.
    last_rows: VecDeque<(u64, u64)>,
}

fn get_cell_mask<'a>(cells: impl Iterator<Item = &'a str>) -> u64 {
    let has_text = |cell: &str| !cell.trim_matches('"').is_empty();
    cells.take(u64::BITS as usize).enumerate().map(|(index, cell)| u64::from(has_text(cell)) << index).sum()
}

impl TitleDetector {
    /// `header_lines` end with the header. In a title that is not valid CSV, quotes are text.
    pub(super) fn new(header_lines: &[u8], header: &Header, options: &CsvOptions) -> Self {
        let (mut rest, mut title_masks) = (get_valid_lines(header_lines), Vec::new());
        while !rest.is_empty() {
            let parse_row = |quote_style| RowParser::new(header.delimiter, quote_style).parse_first_row(rest);
            let row = parse_row(options.quote_style).or_else(|| parse_row(Some(QuoteStyle::None)));
            let cells;
            (cells, rest) = row.unwrap_or((Vec::new(), rest.split_once(['\r', '\n']).unwrap_or_default().1));
            title_masks.extend(
                Some(get_cell_mask(cells.iter().map(String::as_str))).filter(|&mask| mask != 0 && !rest.is_empty()),
            );
        }
        Self { title_masks, last_rows: VecDeque::new() }
    }

    pub(super) fn has_titles(&self) -> bool {
        !self.title_masks.is_empty()
    }

    /// Removes the first title rows of `block` and all rows after them, and then fails.
    pub(super) fn check_block(&mut self, block: &mut RowBlock, header: &Header) -> Result<(), RowError> {
        if self.title_masks.is_empty() || header.title_count == 1 {
            return Ok(());
        }
        let header_line_number = block.iter_rows().find_map(|row| {
            if self.last_rows.iter().map(|(_, mask)| mask).eq(&self.title_masks) && header.is_repeated_by(row) {
                return Some(row.line_number);
            }
            if self.last_rows.len() == self.title_masks.len() {
                self.last_rows.pop_front();
            }
            self.last_rows.push_back((row.line_number, get_cell_mask(row.iter_cells())));
            None
        });
        let Some(header_line_number) = header_line_number else { return Ok(()) };
        let line_number = self.last_rows[0].0;
        block.truncate_rows(line_number);
        let message = format!(
            "the rows up to the repeated header on line {header_line_number} look like its titles; pass each file separately, \
             or delete that header if they are data"
        );
        Err(RowError { line_number, message })
    }
}

pub(super) fn describe_missing_header(text: &str, layout: &RowLayout) -> String {
    let first_line = text.split(['\r', '\n']).find(|line| !line.trim().is_empty()).unwrap_or_default();
    let columns: Vec<_> = layout.names.iter().flat_map(|(_, template)| template.iter_columns()).collect();
    let hint = match first_line.contains('\0') {
        true => "pass the file's encoding, such as --encoding utf-16le".to_owned(),
        false => format!("{}. If the file has no header, list all its columns with --columns", layout.format_hint()),
    };
    format!(
        "no header row in the first {} KiB has the columns {columns:?} (the first line is {:?}); {hint}",
        HEADER_SEARCH_BYTES >> 10,
        truncate_text(first_line),
    )
}

//! Pieces of a file that several machines parse independently, with the rows and the errors of the whole file.

use std::collections::BTreeMap;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use encoding_rs::UTF_8;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ArrowReaderOptions};
use parquet::basic::Type as PhysicalType;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::FooterTail;
use serde::{Deserialize, Serialize};

use super::compression::COMPRESSION_SIGNATURES;
use super::csv_columns::Currency;
use super::csv_to_json::{CsvBlocks, SAMPLE_BYTES};
use super::other_files::OtherFiles;
use super::pandas_index::has_range_level;
use super::parquet_footer::{find_data_end, read_metadata};
use super::path_columns::parse_path_columns;
use super::read_ahead::FileColumns;
use super::text::{BYTE_ORDER_MARKS, TextReader};
use super::{
    ColumnType, Content, FileFormat, FileOptions, NameDecimals, PARQUET_SIGNATURE, RowShape, Source, find_encoding,
    infer_format, run_on_parser_stack,
};
use crate::Result;

/// The bytes at the start of a file that [`choose_division`] and [`list_row_groups`] need.
pub const PREFIX_BYTES: u64 = 256 << 10;
/// The bytes at its end that [`locate_footer`] needs.
pub const TAIL_BYTES: u64 = FOOTER_SIZE as u64;
/// The head of a CSV file has the lines that start within this many bytes, which include the sample of its types.
pub const CSV_HEAD_BYTES: u64 = SAMPLE_BYTES as u64 + 1024;
const WARNING_COUNT_MAX: usize = 20;
/// Each precedes the name of a column in a key of `PieceContext::column_types`.
const EMPTY_FLAG: &str = "\0empty ";
const ABSENT_FLAG: &str = "\0absent ";
const PRESENT_FLAG: &str = "\0present ";
/// These have no column: the types are those of the whole input; a refusal waits for that; a file is a table; a name has a
/// decimal.
const WHOLE_FLAG: &str = "\0whole";
const DEFERRED_FLAG: &str = "\0deferred";
const TABLE_FLAG: &str = "\0table";
const DECIMAL_FLAG: &str = "\0decimal";

/// Where a file can be divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Division {
    Whole,
    /// After any line feed. Each piece is a [`Piece::Whole`].
    Lines,
    /// After any line feed that follows the head, if [`can_divide_csv`].
    CsvRows,
    /// See [`list_row_groups`].
    RowGroups,
}

#[derive(Default)]
pub enum Piece {
    #[default]
    Whole,
    /// Whole lines that start with a row. Without `head`, they start the file and include its head.
    CsvRows { head: Option<File>, is_last: bool },
    /// The file may lack the bytes of the other groups.
    RowGroups(Range<usize>),
}

/// What the pieces before one have found, also in earlier files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceContext {
    /// The lines of the same file.
    pub line_count: u64,
    /// By the index of a declared type.
    currencies: BTreeMap<usize, String>,
    /// For each CSV column, its first two types, each with the first file that has it. A key without types is a flag, which
    /// the nodes of cluster version 4 ignore: some file has that CSV column empty, or that declared column absent or present.
    column_types: BTreeMap<String, Vec<(ColumnType, String)>>,
    /// The first `WARNING_COUNT_MAX` about single files.
    file_warnings: Vec<String>,
}

impl PieceContext {
    /// Whether the pieces of `later` have a row that is invalid after those of this context.
    pub fn contradicts(&self, later: &Self) -> bool {
        later.currencies.iter().any(|(index, name)| self.currencies.get(index).is_some_and(|own| own != name))
    }

    /// Adds all but the line count.
    pub fn merge_findings(&mut self, later: &Self) {
        for (index, name) in &later.currencies {
            self.currencies.entry(*index).or_insert_with(|| name.clone());
        }
        for (column, types) in &later.column_types {
            self.column_types.entry(column.clone()).or_default();
            types.iter().for_each(|(column_type, file_name)| self.record_type(column, *column_type, file_name));
        }
        self.add_warnings(&later.file_warnings);
    }

    /// Each piece of a file repeats its warnings.
    pub fn add_warnings(&mut self, warnings: &[String]) {
        for warning in warnings {
            if self.file_warnings.len() < WARNING_COUNT_MAX && !self.file_warnings.contains(warning) {
                self.file_warnings.push(warning.clone());
            }
        }
    }

    fn record_type(&mut self, column: &str, column_type: ColumnType, file_name: &str) {
        let types = self.column_types.entry(column.to_owned()).or_default();
        if types.len() < 2 && types.iter().all(|(earlier_type, _)| *earlier_type != column_type) {
            types.push((column_type, file_name.to_owned()));
        }
    }

    /// Adds the inferred types and the warnings of one file.
    pub(super) fn record_columns(&mut self, columns: &FileColumns, file_name: &str) {
        for (column, column_type) in columns.types.get().into_iter().flatten() {
            self.record_type(column, *column_type, file_name);
        }
        columns.empty_titles.get().into_iter().flatten().for_each(|title| self.set_flag(EMPTY_FLAG, title));
        self.add_warnings(columns.warnings.get().map_or(&[], Vec::as_slice));
    }

    /// All rows of the file must have been read.
    pub(super) fn record_declared_columns(&mut self, columns: &FileColumns) {
        for column in columns.declared_columns.get().into_iter().flat_map(|columns| columns.iter()) {
            if let Some(is_present) = column.get_presence() {
                self.set_flag(if is_present { PRESENT_FLAG } else { ABSENT_FLAG }, &column.name);
            }
        }
    }

    fn set_flag(&mut self, flag: &str, column: &str) {
        self.column_types.entry(format!("{flag}{column}")).or_default();
    }

    fn iter_flagged_columns(&self, flag: &str) -> impl Iterator<Item = &str> {
        self.column_types.keys().filter_map(move |key| key.strip_prefix(flag))
    }

    fn iter_types(&self, column: &str) -> impl Iterator<Item = ColumnType> {
        self.column_types.get(column).into_iter().flatten().map(|(column_type, _)| *column_type)
    }

    /// Whether pieces that began with `start` and ended with this context may have converted an empty CSV column otherwise
    /// than with the types of the `whole` input.
    pub fn needs_types(&self, start: &Self, whole: &Self) -> bool {
        self.iter_flagged_columns(EMPTY_FLAG).any(|column| {
            whole.iter_types(column).any(|column_type| column_type != ColumnType::Str)
                && start.iter_types(column).next() != whole.iter_types(column).next()
        }) || self.column_types.contains_key(DEFERRED_FLAG) && !start.column_types.contains_key(WHOLE_FLAG)
    }

    /// Takes the inferred types of the `whole` input.
    pub fn adopt_types(&mut self, whole: &Self) {
        self.column_types.extend(whole.column_types.clone().into_iter().filter(|(_, types)| !types.is_empty()));
        self.set_flag(WHOLE_FLAG, "");
    }

    pub fn has_table(&self) -> bool {
        self.column_types.contains_key(TABLE_FLAG)
    }

    pub fn has_decimal_names(&self) -> bool {
        self.column_types.contains_key(DECIMAL_FLAG)
    }

    /// Yields a warning for each column of `--column-type` that no row has.
    pub(super) fn iter_absent_columns(&self) -> impl Iterator<Item = String> {
        let is_absent = |column: &&str| !self.iter_flagged_columns(PRESENT_FLAG).any(|other| other == *column);
        let columns = self.iter_flagged_columns(ABSENT_FLAG).filter(is_absent);
        columns.map(|column| {
            format!("--column-type names the column {column:?}, which no row has, so it has converted nothing")
        })
    }

    /// Yields a warning for each column to which files give different types.
    pub(super) fn iter_type_differences(&self) -> impl Iterator<Item = String> {
        self.column_types.iter().filter_map(|(column, types)| {
            let [(first_type, first_name), (second_type, second_name)] = &types[..] else { return None };
            Some(format!(
                "the column {column:?} has the type {first_type} in {first_name} and {second_type} in {second_name}; \
                 --column-type '{column}=TYPE' gives it one type"
            ))
        })
    }

    pub fn list_warnings(&self) -> Vec<String> {
        self.file_warnings
            .iter()
            .cloned()
            .chain(self.iter_type_differences())
            .chain(self.iter_absent_columns())
            .collect()
    }
}

/// Has the findings of a source once all its rows are read.
pub struct PieceReport {
    file_name: String,
    columns: Arc<FileColumns>,
}

impl PieceReport {
    /// Advances `context` past the piece. Returns the length of the incomplete row at its end, with which the next piece must
    /// start. `next_line_number` is that of the piece's `ChunkStream`.
    pub fn update_context(&self, next_line_number: u64, context: &mut PieceContext) -> u64 {
        let currencies = self.columns.currencies.get().into_iter().flatten().enumerate();
        context
            .currencies
            .extend(currencies.filter_map(|(index, currency)| Some((index, currency.get_name()?.to_owned()))));
        context.record_columns(&self.columns, &self.file_name);
        context.record_declared_columns(&self.columns);
        let (is_table, decimals) = self.columns.name_conversion.get().copied().unwrap_or((false, NameDecimals::None));
        let is_deferred = self.columns.deferred_refusal.as_ref().is_some_and(|is_deferred| is_deferred.load(Relaxed));
        let flags =
            [(DEFERRED_FLAG, is_deferred), (TABLE_FLAG, is_table), (DECIMAL_FLAG, decimals != NameDecimals::None)];
        flags.into_iter().filter(|(_, is_set)| *is_set).for_each(|(flag, _)| context.set_flag(flag, ""));
        let (next_line_number, incomplete_bytes) = self.columns.csv_end.get().copied().unwrap_or((next_line_number, 0));
        context.line_count = next_line_number - 1;
        incomplete_bytes
    }
}

impl Source {
    /// `file` has a piece of the file at `path`, which has no escapes, unlike the URL `name`. `options` are those of the conversion.
    pub fn from_piece(
        name: &str,
        path: &str,
        file: File,
        piece: Piece,
        context: &PieceContext,
        options: &FileOptions,
        is_in_directory: bool,
    ) -> Result<Self> {
        let create_currency = |index| Currency::from_name(context.currencies.get(&index).cloned());
        let currencies = OnceLock::from(Vec::from_iter((0..options.csv.column_types.len()).map(create_currency)));
        let first_types =
            context.column_types.iter().filter_map(|(column, types)| Some((column.clone(), types.first()?.0)));
        let deferred_refusal = (!context.column_types.contains_key(WHOLE_FLAG)).then(Arc::default);
        Ok(Self {
            other_files: OtherFiles::Types(first_types.collect()),
            piece,
            first_line_number: context.line_count + 1,
            may_be_blank: is_in_directory,
            path_columns: parse_path_columns(Path::new(path)),
            columns: Arc::new(FileColumns { currencies, deferred_refusal, ..FileColumns::default() }),
            ..Self::from_file(name, file)?
        })
    }

    pub fn get_piece_report(&self) -> PieceReport {
        PieceReport { file_name: self.name.clone(), columns: self.columns.clone() }
    }
}

/// `prefix` has the first [`PREFIX_BYTES`] of the file.
pub fn choose_division(file_name: &str, options: &FileOptions, prefix: &[u8]) -> Division {
    let is_utf8 =
        options.encoding.as_deref().is_none_or(|label| find_encoding(label).is_ok_and(|found| found == UTF_8));
    let is_encoded = COMPRESSION_SIGNATURES.iter().chain(&BYTE_ORDER_MARKS[1..]).any(|start| prefix.starts_with(start));
    match options.format.or_else(|| infer_format(file_name).ok().flatten()) {
        Some(FileFormat::Parquet) if prefix.starts_with(PARQUET_SIGNATURE) => Division::RowGroups,
        _ if is_encoded || !is_utf8 => Division::Whole,
        Some(FileFormat::JsonLines) => Division::Lines,
        Some(FileFormat::Csv) if prefix.contains(&b'\n') => Division::CsvRows,
        _ => Division::Whole,
    }
}

/// Whether each row of the CSV file with this `head` depends only on the head and on a [`PieceContext`].
pub fn can_divide_csv<const N: usize>(head: Source, options: &FileOptions, shape: RowShape<N>) -> bool {
    let Ok(layout) = head.create_layout(shape, options) else { return false };
    let Content::File(file, _) = head.content else { return false };
    let reader = TextReader::spawn(head.name.clone(), Box::new(file), None, None, None);
    let blocks = CsvBlocks::open(head.name, reader, layout, options.csv.clone(), false, None, &|_| None);
    blocks.is_ok_and(|blocks| blocks.is_some_and(|blocks| blocks.is_divisible()))
}

/// Returns the bytes of the footer of a Parquet file, as far as its `tail` is valid.
pub fn locate_footer(tail: &[u8], file_length: u64) -> Range<u64> {
    let footer_length = tail.try_into().ok().and_then(|tail| FooterTail::try_new(tail).ok());
    let length = TAIL_BYTES + footer_length.map_or(0, |tail| tail.metadata_length() as u64);
    file_length.checked_sub(length).unwrap_or(file_length.saturating_sub(TAIL_BYTES))..file_length
}

/// Returns the bytes of each row group, in ascending order. `file` needs only the prefix and the footer of a Parquet file.
/// Returns `None` if that must be read as a whole, as for an error.
pub fn list_row_groups(file: &File) -> Option<Vec<Range<u64>>> {
    let list_groups = || {
        let (metadata, length) = (Arc::new(read_metadata(file).ok()?), file.metadata().ok()?.len());
        let mut tail = [0; FOOTER_SIZE];
        file.read_exact_at(&mut tail, length - TAIL_BYTES).ok()?;
        let footer_offset = locate_footer(&tail, length).start;
        let schema = ArrowReaderMetadata::try_new(metadata.clone(), ArrowReaderOptions::new()).ok()?.schema().clone();
        // The unit of such timestamps depends on all rows, a range index on the number of each, and the search for a
        // concatenated file on as many bytes as the footer leaves unused.
        if metadata
            .file_metadata()
            .schema_descr()
            .columns()
            .iter()
            .any(|column| column.physical_type() == PhysicalType::INT96)
            || has_range_level(&schema)
            || footer_offset.saturating_sub(find_data_end(&metadata)) > PREFIX_BYTES / 2
        {
            return None;
        }
        let groups = metadata.row_groups().iter().map(|group| {
            let ranges = group.columns().iter().map(|column| {
                let start = u64::try_from(column.dictionary_page_offset().unwrap_or(column.data_page_offset())).ok()?;
                Some(start..start.checked_add(u64::try_from(column.compressed_size()).ok()?)?)
            });
            ranges.reduce(|left, right| {
                left.zip(right).map(|(left, right)| left.start.min(right.start)..left.end.max(right.end))
            })?
        });
        let groups: Vec<_> = groups.collect::<Option<_>>()?;
        (groups.is_sorted_by_key(|group| group.start) && groups.iter().all(|group| group.end <= footer_offset))
            .then_some(groups)
    };
    run_on_parser_stack(|| Ok(list_groups())).ok().flatten()
}

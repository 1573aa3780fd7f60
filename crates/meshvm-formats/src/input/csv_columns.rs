//! The types of CSV columns. A column has one type, so `01234` makes every cell of its column a string.

use std::collections::HashSet;
use std::fmt;
use std::str::FromStr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use serde::{Deserialize, Serialize};

use super::csv_numbers::{Notation, Number, is_digits, is_negative, normalize_number, parse_number, split_amount};
use super::csv_rows::truncate_text;
use crate::write_member;

/// A column with numbers and up to this many other texts is taken for numbers with missing values.
const MARKER_COUNT_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ColumnType {
    Str,
    Int,
    Float,
    Bool,
    /// Each cell is JSON text. Never inferred.
    Json,
    /// A number as text that `decimal.Decimal` accepts, with all its digits. Never inferred.
    Decimal,
}

const TYPE_NAMES: [(ColumnType, &str); 6] = [
    (ColumnType::Str, "str"),
    (ColumnType::Int, "int"),
    (ColumnType::Float, "float"),
    (ColumnType::Bool, "bool"),
    (ColumnType::Json, "json"),
    (ColumnType::Decimal, "decimal"),
];

impl ColumnType {
    pub(super) fn is_numeric(self) -> bool {
        matches!(self, Self::Int | Self::Float | Self::Decimal)
    }
}

impl FromStr for ColumnType {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let entry = TYPE_NAMES.iter().find(|(_, name)| name.eq_ignore_ascii_case(text.trim()));
        entry
            .map(|entry| entry.0)
            .ok_or_else(|| format!("the type {text:?} is not str, int, float, decimal, bool or json"))
    }
}

/// Parses `COLUMN=TYPE`.
pub fn parse_column_type(text: &str) -> Result<(String, ColumnType), String> {
    let (column, column_type) = text.rsplit_once('=').ok_or("expected COLUMN=TYPE, such as postcode=str")?;
    Ok((column.to_owned(), column_type.parse()?))
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(TYPE_NAMES[*self as usize].1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DecimalSeparator {
    /// `1,234.5`
    Point,
    /// `1.234,5`
    Comma,
}

impl FromStr for DecimalSeparator {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "." => Ok(Self::Point),
            "," => Ok(Self::Comma),
            _ => Err(format!("the decimal separator {text:?} is neither \".\" nor \",\"")),
        }
    }
}

/// The first currency that was checked in a column. A number drops it, so the column may have no other.
#[derive(Clone, Default)]
pub(super) struct Currency(Arc<OnceLock<String>>);

impl Currency {
    pub(super) fn from_name(name: Option<String>) -> Self {
        Self(Arc::new(name.map_or_else(OnceLock::new, OnceLock::from)))
    }

    pub(super) fn get_name(&self) -> Option<&str> {
        self.0.get().map(String::as_str)
    }

    pub(super) fn is_known(&self) -> bool {
        self.0.get().is_some()
    }

    /// Unlike a clone, the copy does not see a currency that is found later.
    pub(super) fn copy_state(&self) -> Self {
        Self(Arc::new(OnceLock::clone(&self.0)))
    }

    pub(super) fn check_cell(&self, cell: &str) -> Result<(), String> {
        let Some(found) = find_currency(cell) else { return Ok(()) };
        match self.0.get_or_init(|| found.to_owned()) {
            expected if expected == found => Ok(()),
            expected => Err(format!("{:?} does not have the currency {expected} of other cells", truncate_text(cell))),
        }
    }
}

/// Whether any row of a file has a column of `--column-type`. A line of flat JSON Lines may lack it.
pub(super) struct DeclaredColumn {
    pub(super) name: String,
    /// 0 before the first row, 1 while no row has the column, and then 2.
    presence: AtomicU8,
}

impl DeclaredColumn {
    pub(super) fn new(name: &str) -> Self {
        Self { name: name.to_owned(), presence: AtomicU8::new(0) }
    }

    pub(super) fn record_presence(&self, is_present: bool) {
        // The threads of a file share the cache line.
        if self.presence.load(Relaxed) <= u8::from(is_present) {
            self.presence.fetch_max(1 + u8::from(is_present), Relaxed);
        }
    }

    /// Returns `None` for a file without rows.
    pub(super) fn get_presence(&self) -> Option<bool> {
        self.presence.load(Relaxed).checked_sub(1).map(|presence| presence > 0)
    }
}

/// How the cells of one column become JSON.
#[derive(Clone, Copy, Debug)]
pub(super) struct CellFormat {
    pub(super) column_type: ColumnType,
    /// `None` if neither an option nor a sampled cell has decided it.
    pub(super) decimal_separator: Option<DecimalSeparator>,
    notation: Notation,
}

impl CellFormat {
    pub(super) const STR: Self =
        Self { column_type: ColumnType::Str, decimal_separator: None, notation: Notation::Plain };

    pub(super) fn declare(column_type: ColumnType, decimal_separator: Option<DecimalSeparator>) -> Self {
        Self { column_type, decimal_separator, notation: Notation::Declared }
    }

    /// For a type that was inferred from another file.
    pub(super) fn adopt(column_type: ColumnType, decimal_separator: Option<DecimalSeparator>) -> Self {
        Self { column_type, decimal_separator, notation: Notation::Plain }
    }

    /// Chooses the format of a column from `cells`, its non-empty sampled cells. Returns the index of a cell as the
    /// error if the decimal separator cannot be decided.
    pub(super) fn infer(
        cells: &[&str],
        declared_type: Option<ColumnType>,
        declared_separator: Option<DecimalSeparator>,
        delimiter: u8,
    ) -> Result<Self, usize> {
        let is_declared = declared_type.is_some();
        let notation = match declared_type {
            Some(column_type) if column_type.is_numeric() => Notation::Declared,
            Some(column_type) => return Ok(Self::declare(column_type, declared_separator)),
            None if cells.iter().all(|cell| parse_bool(cell).is_some()) => {
                return Ok(Self::declare(ColumnType::Bool, None));
            }
            None if cells.iter().any(|cell| is_negative(cell)) => Notation::Signed,
            None => Notation::Plain,
        };
        let [with_point, with_comma] = [DecimalSeparator::Point, DecimalSeparator::Comma].map(|separator| {
            let is_candidate = declared_separator.is_none_or(|declared| declared == separator);
            is_candidate.then(|| Vec::from_iter(cells.iter().map_while(|cell| parse_number(cell, separator, notation))))
        });
        // A declared column is read up to its first invalid cell, so the cells before that decide the separator.
        let number_count = with_point.iter().chain(&with_comma).map(Vec::len).max().unwrap_or(0);
        if number_count < cells.len() && !is_declared {
            return Ok(Self::STR);
        }
        let find_comma = || cells.iter().position(|cell| cell.contains(','));
        let is_comma_delimited = delimiter == b',';
        let candidates =
            [with_point, with_comma].map(|numbers| numbers.filter(|numbers| numbers.len() == number_count));
        let (numbers, decimal_separator) = match candidates {
            [None, None] => unreachable!("one separator is a candidate"),
            [Some(numbers), None] => (numbers, Some(DecimalSeparator::Point)),
            // Where commas delimit cells, "1,2" is as likely a list as a number, and `123.456.789` a code.
            [None, Some(_)]
                if declared_separator.is_none()
                    && !is_declared
                    && (is_comma_delimited
                        || cells.iter().all(|cell| !cell.contains(['.', ',']) || is_address(cell))) =>
            {
                return Err(find_comma().or(cells.iter().position(|cell| cell.contains('.'))).unwrap_or(0));
            }
            [None, Some(numbers)] => (numbers, Some(DecimalSeparator::Comma)),
            [Some(numbers), Some(others)] => {
                match numbers.iter().zip(&others).position(|(left, right)| left != right) {
                    Some(index) if !is_comma_delimited || find_comma().is_some() => return Err(index),
                    index => (numbers, index.map(|_| DecimalSeparator::Point)),
                }
            }
        };
        let column_type = match declared_type {
            Some(column_type) => column_type,
            None if numbers.iter().all(|number| matches!(number, Number::Int(_))) => ColumnType::Int,
            None if numbers.iter().all(|number| number.to_float(notation).is_some()) => ColumnType::Float,
            None => ColumnType::Str,
        };
        Ok(Self { column_type, decimal_separator, notation })
    }

    /// Returns the format for `cell`, or `None` if the sample has not decided the separator, and it may be a comma.
    pub(super) fn decide_separator(self, cell: &str, delimiter: u8) -> Option<Self> {
        if self.decimal_separator.is_some() || !self.column_type.is_numeric() || !cell.contains(['.', ',']) {
            return Some(self);
        }
        let declared_type = (self.notation != Notation::Plain).then_some(self.column_type);
        let separator = Self::infer(&[cell], declared_type, None, delimiter).ok()?.decimal_separator;
        (separator != Some(DecimalSeparator::Comma)).then_some(self)
    }

    /// Appends `cell` as JSON on one line; `None` if it does not have this format.
    pub(super) fn write_cell(&self, cell: &str, output: &mut Vec<u8>) -> Option<()> {
        let (decimal_separator, notation) = (self.decimal_separator.unwrap_or(DecimalSeparator::Point), self.notation);
        match self.column_type {
            ColumnType::Str => write_member(b"", cell, output),
            _ if cell.is_empty() => output.extend_from_slice(b"null"),
            ColumnType::Bool => write_member(b"", &parse_bool(cell)?, output),
            ColumnType::Decimal => write_member(b"", &normalize_number(cell, decimal_separator, notation)?, output),
            ColumnType::Json => {
                let mut document = Vec::new();
                meshvm_document::encode_json(cell.as_bytes(), &mut document).ok()?;
                meshvm_document::write_json(&document, output).ok()?;
            }
            ColumnType::Int => {
                let literal = normalize_number(cell, decimal_separator, notation)?;
                // pandas writes `12.0` in a column of integers that has a missing value.
                let whole_part = literal.split_once('.').filter(|(_, zeros)| zeros.bytes().all(|digit| digit == b'0'));
                write_member(b"", &whole_part.map_or(&*literal, |(digits, _)| digits).parse::<i64>().ok()?, output);
            }
            ColumnType::Float => {
                write_member(b"", &parse_number(cell, decimal_separator, notation)?.to_float(notation)?, output);
            }
        }
        Some(())
    }
}

/// Unlike `Ipv4Addr`, it accepts leading zeros.
fn is_address(cell: &str) -> bool {
    cell.split('.').count() == 4 && cell.split('.').all(|group| group.parse::<u8>().is_ok())
}

fn find_currency(cell: &str) -> Option<&str> {
    split_amount(cell).map(|(_, currency, _)| currency).filter(|currency| !currency.is_empty())
}

/// Returns the index of the first of `cells` that keeps a column of numbers from being one, and whether that cell is an
/// amount, which a declared type would accept.
pub(super) fn find_non_numeric_outlier(cells: &[&str]) -> Option<(usize, bool)> {
    let is_number = |cell: &str, notation| {
        let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
        is_digits(cell) || separators.iter().any(|&separator| normalize_number(cell, separator, notation).is_some())
    };
    // `ABC123` is more often a code than an amount.
    let is_amount = |cell: &str| is_number(cell, Notation::Declared) && !cell.starts_with(char::is_alphabetic);
    let (amounts, texts): (Vec<&str>, Vec<&str>) = cells.iter().partition(|cell| is_amount(cell));
    if amounts.is_empty() || HashSet::<&&str>::from_iter(&texts).len() > amounts.len().max(MARKER_COUNT_MAX) {
        return None;
    }
    let is_outlier =
        |cell: &&str| texts.first().map_or_else(|| !is_number(cell, Notation::Signed), |text| text == cell);
    Some((cells.iter().position(is_outlier)?, texts.is_empty()))
}

fn parse_bool(cell: &str) -> Option<bool> {
    [true, false].into_iter().find(|&value| cell.eq_ignore_ascii_case(if value { "true" } else { "false" }))
}

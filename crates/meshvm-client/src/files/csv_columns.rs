//! The types of CSV columns. A column has one type, so `01234` makes every cell of its column a string.

use std::fmt;
use std::str::FromStr;

use crate::json::write_member;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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

#[derive(Clone, Copy, Debug, PartialEq)]
enum Number {
    Int(i64),
    Float(f64),
}

/// How the cells of one column become JSON.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CellFormat {
    pub(super) column_type: ColumnType,
    decimal_separator: DecimalSeparator,
    /// A declared numeric type also accepts leading zeros and a plus sign.
    is_declared: bool,
}

impl CellFormat {
    pub(super) const STR: Self =
        Self { column_type: ColumnType::Str, decimal_separator: DecimalSeparator::Point, is_declared: false };

    /// Chooses the format of a column from `cells`, its non-empty sampled cells. Returns the index of a cell as the
    /// error if the decimal separator cannot be decided.
    pub(super) fn infer(
        cells: &[&str],
        declared_type: Option<ColumnType>,
        declared_separator: Option<DecimalSeparator>,
        delimiter: u8,
    ) -> Result<Self, usize> {
        let is_declared = declared_type.is_some();
        let create = |column_type, decimal_separator| Self { column_type, decimal_separator, is_declared };
        let default_separator = declared_separator.unwrap_or(DecimalSeparator::Point);
        match declared_type {
            Some(ColumnType::Int | ColumnType::Float | ColumnType::Decimal) => {}
            Some(column_type) => return Ok(create(column_type, default_separator)),
            None if cells.is_empty() => return Ok(Self::STR),
            None if cells.iter().all(|cell| parse_bool(cell).is_some()) => {
                return Ok(create(ColumnType::Bool, default_separator));
            }
            None => {}
        }
        let parse_cells = |separator| {
            let is_candidate = declared_separator.is_none_or(|declared| declared == separator);
            let numbers = cells.iter().map(|cell| parse_number(cell, separator, is_declared));
            is_candidate.then(|| numbers.collect::<Option<Vec<_>>>())?
        };
        let find_comma = || cells.iter().position(|cell| cell.contains(','));
        let is_comma_delimited = delimiter == b',';
        let (numbers, separator) = match (parse_cells(DecimalSeparator::Point), parse_cells(DecimalSeparator::Comma)) {
            (None, None) => return Ok(declared_type.map_or(Self::STR, |declared| create(declared, default_separator))),
            (Some(numbers), None) => (numbers, DecimalSeparator::Point),
            // Where commas delimit cells, "1,2" is as likely a list as a number.
            (None, Some(numbers)) => match find_comma() {
                Some(index) if is_comma_delimited && declared_separator.is_none() && !is_declared => return Err(index),
                _ => (numbers, DecimalSeparator::Comma),
            },
            (Some(numbers), Some(others)) => {
                match numbers.iter().zip(&others).position(|(left, right)| left != right) {
                    Some(index) if !is_comma_delimited || find_comma().is_some() => return Err(index),
                    _ => (numbers, DecimalSeparator::Point),
                }
            }
        };
        let is_integral = numbers.iter().all(|number| matches!(number, Number::Int(_)));
        let inferred_type = if is_integral { ColumnType::Int } else { ColumnType::Float };
        Ok(create(declared_type.unwrap_or(inferred_type), separator))
    }

    /// Appends `cell` as JSON on one line; `None` if it does not have this format.
    pub(super) fn write_cell(self, cell: &str, output: &mut Vec<u8>) -> Option<()> {
        match self.column_type {
            ColumnType::Str => write_member(b"", cell, output),
            _ if cell.is_empty() => output.extend_from_slice(b"null"),
            ColumnType::Bool => write_member(b"", &parse_bool(cell)?, output),
            ColumnType::Decimal => write_member(b"", &normalize_number(cell, self.decimal_separator, true)?, output),
            ColumnType::Json => {
                let mut document = Vec::new();
                meshvm_document::encode_json(cell.as_bytes(), &mut document).ok()?;
                meshvm_document::write_json(&document, output).ok()?;
            }
            column_type => match (parse_number(cell, self.decimal_separator, self.is_declared)?, column_type) {
                (Number::Int(value), ColumnType::Int) => write_member(b"", &value, output),
                (Number::Int(value), _) => write_member(b"", &(value as f64), output),
                (Number::Float(value), ColumnType::Float) => write_member(b"", &value, output),
                (Number::Float(_), _) => return None,
            },
        }
        Some(())
    }
}

/// Returns the index of the first of `cells` that is not a number, if at least half of them are numbers.
pub(super) fn find_non_numeric_outlier(cells: &[&str]) -> Option<usize> {
    let separators = [DecimalSeparator::Point, DecimalSeparator::Comma];
    let is_number = |cell: &str| separators.iter().any(|&separator| parse_number(cell, separator, true).is_some());
    let number_count = cells.iter().filter(|cell| is_number(cell)).count();
    let is_outlier = |cell: &&str| !is_number(cell) && !is_digits(cell);
    cells.iter().position(is_outlier).filter(|_| 2 * number_count >= cells.len())
}

/// Whether `cell` has the form `9.40011E+21`, in which spreadsheets save a long number without its last digits.
pub(super) fn is_rounded_number(cell: &str) -> bool {
    cell.split_once("E+")
        .is_some_and(|(mantissa, exponent)| is_digits(exponent) && mantissa.splitn(2, ['.', ',']).all(is_digits))
}

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn parse_bool(cell: &str) -> Option<bool> {
    [true, false].into_iter().find(|&value| cell.eq_ignore_ascii_case(if value { "true" } else { "false" }))
}

fn parse_number(cell: &str, separator: DecimalSeparator, is_declared: bool) -> Option<Number> {
    let literal = normalize_number(cell, separator, is_declared)?;
    if literal.contains(['.', 'e']) {
        literal.parse().ok().filter(|value: &f64| value.is_finite()).map(Number::Float)
    } else {
        literal.parse().ok().map(Number::Int)
    }
}

/// Rewrites a decimal number with optional groups of thousands in Python's notation. Unless `is_declared`, text
/// that a number would not preserve or that is typical of a code (`007`, `+4912`, `12E3`) is refused.
fn normalize_number(cell: &str, separator: DecimalSeparator, is_declared: bool) -> Option<String> {
    let (decimal_mark, group_mark) = if separator == DecimalSeparator::Point { ('.', ',') } else { (',', '.') };

    let (sign, unsigned) = match cell.strip_prefix(['-', '\u{2212}']) {
        Some(unsigned) => ("-", unsigned),
        None => ("", cell.strip_prefix('+').filter(|_| is_declared).unwrap_or(cell)),
    };
    let (mantissa, exponent) =
        unsigned.split_once(['e', 'E']).map_or((unsigned, None), |(left, right)| (left, Some(right)));
    let (integer, fraction) =
        mantissa.split_once(decimal_mark).map_or((mantissa, None), |(left, right)| (left, Some(right)));

    let mut groups = integer.split([group_mark, '\'', '\u{2019}', '\u{a0}', '\u{202f}']);
    let first_group = groups.next()?;
    let is_grouped = first_group.len() < integer.len();
    let has_leading_zero = integer.len() > 1 && integer.starts_with('0');
    let is_valid = (is_digits(first_group) || integer.is_empty() && fraction.is_some())
        && (!is_grouped || first_group.len() <= 3 && !has_leading_zero)
        && groups.all(|group| group.len() == 3 && is_digits(group))
        && fraction.is_none_or(is_digits)
        && exponent.is_none_or(|exponent| is_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent)));
    let is_code = has_leading_zero || exponent.is_some_and(is_digits) && fraction.is_none();
    if !is_valid || is_code && !is_declared {
        return None;
    }
    let mut literal = sign.to_owned();
    literal.extend(integer.chars().filter(char::is_ascii_digit));
    literal.extend(fraction.into_iter().flat_map(|fraction| [".", fraction]));
    literal.extend(exponent.into_iter().flat_map(|exponent| ["e", exponent]));
    Some(literal)
}

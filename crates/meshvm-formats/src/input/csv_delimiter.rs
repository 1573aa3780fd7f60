//! Chooses the delimiter of CSV that has no header.

use std::cmp::Reverse;

use super::CsvOptions;
use super::csv_columns::DecimalSeparator;
use super::csv_numbers::{Notation, normalize_number};
use super::csv_rows::{Row, RowBlock, RowParser};

pub(super) const DELIMITERS: [u8; 4] = *b",;\t|";

/// Returns the delimiter under which the whole lines `text` have `options.columns`, of which those at `name_indexes`
/// identify a row.
pub(super) fn choose_delimiter(text: &str, name_indexes: &[usize], options: &CsvOptions) -> Result<u8, String> {
    let parse_rows = |delimiter| RowParser::new(delimiter, options.quote_style).parse_block(text.as_bytes(), false).0;
    let mut candidates = Vec::from(DELIMITERS.map(|delimiter| (delimiter, parse_rows(delimiter))));
    let column_count = options.columns.len();
    candidates.retain(|(_, block)| block.iter_rows().any(|row| (row.len() > 1) == (column_count > 1)));
    // A syntax error ends the rows of a candidate, and must not make another one win.
    let row_count = candidates.iter().map(|(_, block)| block.iter_rows().count()).min().unwrap_or(0);
    // If `options.columns` omits a column, decimal commas can give the rows the expected length by chance.
    if let [(b',', comma_block), others @ ..] = &candidates[..]
        && row_count > 0
        && others.iter().any(|(delimiter, block)| {
            block.iter_rows().take(row_count).all(|row| row.len() > column_count)
                && comma_block
                    .iter_rows()
                    .take(row_count)
                    .all(|row| splits_decimal_numbers(row, char::from(*delimiter)))
        })
    {
        candidates.remove(0);
    }
    let get_score = |block: &RowBlock| {
        let iter_rows = || block.iter_rows().take(row_count);
        (
            iter_rows().filter(|row| (row.len() > 1) == (column_count > 1)).count(),
            iter_rows().filter(|row| row.iter_cells().skip(column_count).all(str::is_empty)).count(),
            iter_rows().filter(|row| row.len() >= column_count).count(),
            Reverse(iter_rows().flat_map(Row::iter_cells).map(|cell| cell.matches('"').count()).sum::<usize>()),
        )
    };
    let best_score = candidates.iter().map(|(_, block)| get_score(block)).max();
    candidates.retain(|(_, block)| Some(get_score(block)) == best_score);
    let delimiters = Vec::from_iter(candidates.iter().map(|&(delimiter, _)| char::from(delimiter)));
    if candidates.len() < 2 || column_count == 1 {
        return Ok(candidates.first().map_or(b',', |&(delimiter, _)| delimiter));
    } else if delimiters.contains(&'\t') {
        return Ok(b'\t');
    }
    // Another candidate within a cell may be punctuation, as in `fragile; keep dry`, or part of a number, as in `a;1,5`.
    let is_plausible = |(index, cell): (usize, &str)| {
        let is_number = |separator| normalize_number(cell, separator, Notation::Declared).is_some();
        cell.split(&delimiters[..]).skip(1).all(|part| part.starts_with(' '))
            || !name_indexes.contains(&index)
                && (is_number(DecimalSeparator::Comma) || is_number(DecimalSeparator::Point))
    };
    let count_unexplained = |block: &RowBlock| -> usize {
        let cells = block.iter_rows().take(row_count).flat_map(|row| row.iter_cells().enumerate());
        cells.filter(|&cell| !is_plausible(cell)).map(|(_, cell)| cell.matches(&delimiters[..]).count()).sum()
    };
    let unexplained_count_min = candidates.iter().map(|(_, block)| count_unexplained(block)).min();
    candidates.retain(|(_, block)| Some(count_unexplained(block)) == unexplained_count_min);
    match candidates[..] {
        [(delimiter, _)] => Ok(delimiter),
        _ => {
            Err(format!("the delimiter could be any of {delimiters:?}; add a header row instead of passing --columns"))
        }
    }
}

/// Whether every comma of `row` is between digits, and `delimiter` seems to separate those numbers. A `|` may also join
/// the parts of a key, so it must occur in each cell.
fn splits_decimal_numbers(row: Row, delimiter: char) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let mut pairs = row.iter_cells().zip(row.iter_cells().skip(1));
    pairs.all(|(cell, next_cell)| {
        cell.ends_with(is_digit)
            && next_cell.starts_with(is_digit)
            && cell.contains(delimiter)
            && (delimiter != '|' || next_cell.contains(delimiter))
    })
}

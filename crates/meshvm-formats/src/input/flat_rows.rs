//! Rows of flat JSON Lines, whose fields are the columns of a table.

use std::borrow::Cow;
use std::fmt::Write;

use jiter::{Jiter, JiterError};
use meshvm_document::{DocumentError, Item, NIL, encode_json, read_item, read_map, read_str, write_json};

use super::csv_columns::{CellFormat, ColumnType, Currency, DecimalSeparator};
use super::csv_rows::truncate_text;
use super::path_columns::PathColumn;
use super::rows::RowLayout;
use super::template::find_column;
use crate::write_member;

fn trim_fraction(number: &str) -> &str {
    if number.contains('.') { number.trim_end_matches('0').trim_end_matches('.') } else { number }
}

/// Returns the JSON text of the last field of the object `line` that is named `title`.
fn find_literal<'a>(line: &'a [u8], title: &str) -> Result<&'a [u8], JiterError> {
    let (mut parser, mut literal) = (Jiter::new(line).with_allow_inf_nan(), &line[..0]);
    let mut key = parser.next_object()?;
    while let Some(is_match) = key.map(|key| key == title) {
        let start = parser.current_index();
        parser.next_skip()?;
        if is_match {
            literal = parser.slice_to_current(start).trim_ascii();
        }
        key = parser.next_key()?;
    }
    Ok(literal)
}

impl RowLayout {
    /// Replaces the row in `document`, which encodes `line`, with its payload, and fills `names`.
    pub(super) fn split_flat_row(
        &self,
        line: &[u8],
        document: &mut Vec<u8>,
        names: &mut [String],
    ) -> Result<(), String> {
        let entries = read_map(document).and_then(Iterator::collect::<Result<(Vec<_>, Vec<_>), DocumentError>>);
        let (mut titles, mut values) = entries.map_err(|error| error.to_string())?;
        for column in self.list_path_columns(&titles) {
            titles.push(&column.title);
            values.push(&column.document);
        }
        let name_indexes = self.locate_columns(&titles)?;
        for (((field, template), indexes), name) in self.names.iter().zip(&name_indexes).zip(names) {
            template.render(name, |placeholder_index, name| {
                let index = indexes[placeholder_index];
                let describe = |problem| format!("the {field} column {:?} is {problem}", titles[index]);
                self.append_name(titles[index], values[index], name).map_err(describe)
            })?;
        }
        let mut values: Vec<_> = titles
            .iter()
            .zip(values)
            .map(|(title, value)| Cow::from(if self.is_null(title, value) { NIL } else { value }))
            .collect();
        let declarations = self.column_types.iter().zip(&self.currencies).zip(self.declared_columns.iter());
        for (((name, column_type), currency), column) in declarations {
            let index = find_column(&titles, name);
            column.record_presence(index.is_some());
            if let Some(index) = index {
                let is_decimal = self.decimal_titles.iter().any(|title| title == titles[index]);
                let separator = if is_decimal { Some(DecimalSeparator::Point) } else { self.decimal_separator };
                let literal = Self::find_float_literal(line, titles[index], &values[index], *column_type)?;
                let value = Self::convert_value(&values[index], literal, *column_type, separator, currency);
                values[index] = value.map_err(|problem| format!("in the column {name:?}, {problem}"))?.into();
            }
        }
        if let Some(index) = titles.iter().position(|&title| self.has_payload_column && title == self.payload_field) {
            *document = values.swap_remove(index).into_owned();
            return Ok(());
        }
        let is_kept =
            |index: &usize| self.keeps_name_columns || !name_indexes.iter().flatten().any(|name| name == index);
        let mut payload = Vec::with_capacity(document.capacity());
        meshvm_document::write_map_header((0..titles.len()).filter(is_kept).count(), &mut payload);
        for index in (0..titles.len()).filter(is_kept) {
            meshvm_document::write_str(titles[index], &mut payload);
            payload.extend_from_slice(&values[index]);
        }
        *document = payload;
        Ok(())
    }

    /// Returns the layout with the text of each path column that is not among `titles` in its templates, for CSV.
    pub(super) fn bind_path_columns(&self, titles: &[String]) -> Result<Self, String> {
        let mut layout = self.clone();
        for PathColumn { title, document } in self.list_path_columns(titles) {
            for (field, template) in &mut layout.names {
                let describe = |problem| format!("the {field} column {title:?} is {problem}");
                template.bind_column(title, |name| self.append_name(title, document, name).map_err(describe))?;
            }
        }
        Ok(layout)
    }

    /// Returns the JSON members that the path adds to the payload of each CSV row with `titles`.
    pub(super) fn format_path_members(&self, titles: &[String]) -> Result<Vec<u8>, String> {
        let mut members = Vec::new();
        for PathColumn { title, document } in self.list_path_columns(titles) {
            let mut value = if self.is_null(title, document) { NIL } else { document }.to_vec();
            for ((name, column_type), currency) in self.column_types.iter().zip(&self.currencies) {
                if find_column(&[title], name).is_some() {
                    value = Self::convert_value(&value, None, *column_type, self.decimal_separator, currency)
                        .map_err(|problem| format!("in the column {name:?}, {problem}"))?;
                }
            }
            if self.keeps_name_columns || !self.is_name_column(title) {
                write_member(if members.is_empty() { b"" } else { b"," }, title, &mut members);
                members.push(b':');
                write_json(&value, &mut members).map_err(|error| error.to_string())?;
            }
        }
        Ok(members)
    }

    /// A float or decimal matches a marker of equal value, unless that is a code such as `0000`.
    fn is_null(&self, title: &str, value: &[u8]) -> bool {
        if self.null_markers.is_empty() {
            return false;
        }
        let is_code = |marker: &&String| matches!(marker.as_bytes(), [b'0', b'0'..=b'9', ..]);
        let mut markers = self.null_markers.iter().filter(|marker| !is_code(marker));
        match (read_item(value), read_str(value)) {
            (Ok(Item::Int(number)), _) => markers.any(|marker| trim_fraction(marker).parse() == Ok(number)),
            (Ok(Item::Float(number)), _) => {
                let is_float32 = number.is_normal() && self.float32_titles.iter().any(|other| other == title);
                markers.filter_map(|marker| marker.parse::<f64>().ok()).any(|marker| {
                    marker == number
                        || is_float32 && f64::from(marker as f32) == number
                        || marker.is_nan() && number.is_nan()
                })
            }
            (_, Ok(text)) if self.decimal_titles.iter().any(|decimal_title| decimal_title == title) => {
                markers.any(|marker| trim_fraction(marker) == trim_fraction(text))
            }
            (_, text) => text.is_ok_and(|text| self.is_null_marker(text)),
        }
    }

    fn append_name(&self, title: &str, value: &[u8], name: &mut String) -> Result<(), String> {
        match read_item(value).map_err(|error| error.to_string())? {
            _ if value == NIL || self.is_null(title, value) => return Err("null".to_owned()),
            Item::Str([]) => return Err("empty".to_owned()),
            Item::Str(text) => name.push_str(&String::from_utf8_lossy(text)),
            Item::Int(number) => write!(name, "{number}").expect("writing to a String cannot fail"),
            item => return Err(format!("{}, but must be a string or an integer", item.describe_type())),
        }
        Ok(())
    }

    /// Returns the literal of the field `title` if its `value` is a float, which may lack digits that `column_type` keeps.
    fn find_float_literal<'a>(
        line: &'a [u8],
        title: &str,
        value: &[u8],
        column_type: ColumnType,
    ) -> Result<Option<&'a str>, String> {
        let keeps_digits = matches!(column_type, ColumnType::Decimal | ColumnType::Str | ColumnType::Int);
        if !keeps_digits || !matches!(read_item(value), Ok(Item::Float(_))) {
            return Ok(None);
        }
        let literal = find_literal(line, title).map_err(|error| error.to_string())?;
        // A cell of the type `int` has no exponent.
        Ok(str::from_utf8(literal).ok().filter(|text| column_type != ColumnType::Int || !text.contains(['e', 'E'])))
    }

    /// Reads a string as a CSV cell of `column_type`, and any other value as the cell that is `literal` or its JSON text.
    fn convert_value(
        value: &[u8],
        literal: Option<&str>,
        column_type: ColumnType,
        separator: Option<DecimalSeparator>,
        currency: &Currency,
    ) -> Result<Vec<u8>, String> {
        let (mut text, mut json, mut document) = (Vec::new(), Vec::new(), Vec::new());
        let (cell, separator) = match read_str(value) {
            _ if value == NIL => return Ok(NIL.to_vec()),
            Ok(cell) => (cell, separator),
            Err(_) if let Some(literal) = literal => (literal, Some(DecimalSeparator::Point)),
            Err(_) => {
                write_json(value, &mut text).map_err(|error| error.to_string())?;
                (str::from_utf8(&text).expect("JSON is UTF-8"), Some(DecimalSeparator::Point))
            }
        };
        if column_type.is_numeric() && separator.is_none() && cell.contains(',') {
            return Err(format!("{:?} needs --decimal-separator . or --decimal-separator ,", truncate_text(cell)));
        }
        let outcome = CellFormat::declare(column_type, separator).write_cell(cell, &mut json);
        outcome.ok_or_else(|| format!("{:?} does not have the type {column_type}", truncate_text(cell)))?;
        if column_type.is_numeric() {
            currency.check_cell(cell)?;
        }
        encode_json(&json, &mut document).map_err(|error| error.to_string())?;
        Ok(document)
    }
}

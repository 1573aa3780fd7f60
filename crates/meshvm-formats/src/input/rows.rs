//! One line of JSON Lines: a record or a program's input.

use std::borrow::Cow;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use meshvm_document::{DocumentError, Item, encode_json_fields, encode_json_scalar_fields, read_item, read_map};

use super::csv_columns::{Currency, DeclaredColumn};
use super::long_integers::quote_long_integers;
use super::non_finite::{MASK_FIELD, restore_floats};
use super::path_columns::PathColumn;
use super::template::{Template, find_column};
use super::{ColumnType, CsvOptions, DecimalSeparator};

pub(super) const ENCODING_HINT: &str =
    "the text is not valid UTF-8; save the file as UTF-8 or pass its encoding, such as --encoding windows-1252";

/// Above the ratio of the lengths of a document and its JSON text, which `1.0,` maximizes.
const EXPANSION_FACTOR_MAX: usize = 3;

/// A field's name and the maximum length of its value in bytes.
pub type Field = (&'static str, usize);

/// The fields of a row: `N` strings that identify it, and one value of any type.
#[derive(Clone, Copy)]
pub struct RowShape<const N: usize> {
    pub names: [Field; N],
    pub payload: Field,
    /// Whether the payload of a CSV row also has the columns of `names`.
    pub payload_repeats_names: bool,
    pub requires_object: bool,
    /// Without it, a row has the same errors, but its payload may be incomplete.
    pub needs_payload: bool,
}

/// How the columns of a table become the fields of a `RowShape`.
#[derive(Clone)]
pub(super) struct RowLayout {
    pub(super) names: Vec<(&'static str, Template)>,
    pub(super) payload_field: &'static str,
    /// Whether the payload also has the columns of `names`.
    pub(super) keeps_name_columns: bool,
    /// Whether an option gives one of `names`, which says that the fields of JSON Lines are columns.
    pub(super) is_explicit: bool,
    /// Whether the column `payload_field` is the whole payload.
    pub(super) has_payload_column: bool,
    /// Whether options name the key columns and ask for them in the payload.
    requires_dict_payload: bool,
    pub(super) null_markers: Vec<String>,
    pub(super) column_types: Vec<(String, ColumnType)>,
    /// One for each of `column_types`.
    pub(super) currencies: Vec<Currency>,
    /// Likewise.
    pub(super) declared_columns: Arc<[DeclaredColumn]>,
    pub(super) decimal_separator: Option<DecimalSeparator>,
    /// The titles of the columns whose text this crate has formatted from decimals, always with a point.
    pub(super) decimal_titles: Vec<String>,
    /// The titles of the columns that this crate has widened from float32.
    pub(super) float32_titles: Vec<String>,
    pub(super) path_columns: Vec<PathColumn>,
    /// Present while other files may still give a type to an empty CSV column. It is then set instead of refusing a cell.
    pub(super) deferred_refusal: Option<Arc<AtomicBool>>,
    /// Above 1 for a later piece of a file.
    pub(super) first_line_number: u64,
}

impl RowLayout {
    pub(super) fn new<const N: usize>(shape: RowShape<N>, options: &CsvOptions) -> Result<Self, String> {
        let (mut names, mut is_explicit) = (Vec::new(), false);
        for (field, _) in shape.names {
            let template = options.find_template(field)?;
            is_explicit |= template.is_some();
            names.push((field, template.unwrap_or_else(|| Template::from_column(field))));
        }
        if names.iter().all(|(_, template)| template.iter_columns().next().is_none()) {
            return Err("no template has a {COLUMN}, so all rows would have the same name".to_owned());
        }
        Ok(Self {
            names,
            payload_field: shape.payload.0,
            keeps_name_columns: shape.payload_repeats_names || options.keeps_key_columns,
            is_explicit,
            has_payload_column: false,
            requires_dict_payload: is_explicit && options.keeps_key_columns,
            currencies: options.column_types.iter().map(|_| Currency::default()).collect(),
            declared_columns: options.column_types.iter().map(|(name, _)| DeclaredColumn::new(name)).collect(),
            null_markers: options.null_markers.clone(),
            column_types: options.column_types.clone(),
            decimal_separator: options.decimal_separator,
            decimal_titles: Vec::new(),
            float32_titles: Vec::new(),
            path_columns: Vec::new(),
            deferred_refusal: None,
            first_line_number: 1,
        })
    }

    /// Returns the layout for another file, with which it shares no findings.
    pub(super) fn copy_for_file(&self, path_columns: Vec<PathColumn>) -> Self {
        Self {
            currencies: self.currencies.iter().map(Currency::copy_state).collect(),
            declared_columns: self.declared_columns.iter().map(|column| DeclaredColumn::new(&column.name)).collect(),
            path_columns,
            ..self.clone()
        }
    }

    /// Returns, for each of `names`, the indexes in `titles` of its template's columns.
    pub(super) fn locate_columns(&self, titles: &[impl AsRef<str>]) -> Result<Vec<Vec<usize>>, String> {
        let indexes = self.names.iter().map(|(_, template)| template.locate_columns(titles));
        indexes.collect::<Result<_, _>>().map_err(|column| {
            let titles: Vec<_> = titles.iter().map(AsRef::as_ref).take(100).collect();
            format!("the column {column:?} is not among {titles:?}; {}", self.format_hint())
        })
    }

    /// Returns the path columns that a row or table with `titles` gets.
    pub(super) fn list_path_columns(&self, titles: &[impl AsRef<str>]) -> Vec<&PathColumn> {
        self.path_columns.iter().filter(|column| !column.is_shadowed_by(titles)).collect()
    }

    pub(super) fn append_path_titles<'a>(&'a self, titles: impl Iterator<Item = &'a String>) -> Vec<&'a str> {
        let mut titles = Vec::from_iter(titles.map(String::as_str));
        titles.extend(self.list_path_columns(&titles).into_iter().map(|column| column.title.as_str()));
        titles
    }

    pub(super) fn is_name_column(&self, title: &str) -> bool {
        let mut columns = self.names.iter().flat_map(|(_, template)| template.iter_columns());
        columns.any(|name| find_column(&[title], name).is_some())
    }

    /// Recognizes what `export` writes: the names, and one column that is the whole payload.
    pub(super) fn detect_payload_column(&mut self, titles: &[&str]) {
        let path_titles = self.list_path_columns(titles).into_iter().map(|column| column.title.as_str());
        let titles =
            &Vec::from_iter(titles.iter().copied().chain(path_titles.filter(|title| self.is_name_column(title))));
        let name_indexes = self.locate_columns(titles).unwrap_or_default().concat();
        self.has_payload_column = !self.requires_dict_payload
            && titles.len() == self.names.len() + 1
            && self
                .names
                .iter()
                .map(|(field, _)| field)
                .chain([&self.payload_field])
                .all(|field| titles.contains(field))
            && (0..titles.len()).all(|index| name_indexes.contains(&index) != (titles[index] == self.payload_field));
    }

    /// Whether the column `title` is part of a name, or has a declared type that converts its text.
    fn reads_as_text(&self, title: &str) -> bool {
        self.is_name_column(title) || self.column_types.iter().any(|(name, _)| find_column(&[title], name).is_some())
    }

    pub(super) fn converts_values(&self) -> bool {
        !self.null_markers.is_empty() || !self.column_types.is_empty()
    }

    /// Returns the layout if JSON Lines are flat.
    pub(super) fn into_flat_layout(self) -> Result<Option<Self>, String> {
        if !self.is_explicit && self.converts_values() {
            return Err(format!("--null and --column-type apply only to flat JSON Lines; {}", self.format_hint()));
        }
        Ok(self.is_explicit.then_some(self))
    }

    pub(super) fn format_hint(&self) -> String {
        format_column_hint(self.names.iter().map(|(field, _)| *field))
    }

    pub(super) fn is_null_marker(&self, cell: &str) -> bool {
        self.null_markers.iter().any(|marker| marker == cell)
    }
}

impl<const N: usize> RowShape<N> {
    /// Returns the names and the payload document, which is stored in `document`. Other fields are ignored.
    pub(super) fn parse_row<'a>(
        &self,
        line: &[u8],
        flat_layout: Option<&RowLayout>,
        document: &'a mut Vec<u8>,
    ) -> Result<([String; N], Cow<'a, [u8]>), String> {
        match line.trim_ascii_start() {
            [b'{', ..] => {}
            [b'[', ..] => return Err(format!("expected {}, not an array; `jq -c '.[]'` converts it", self.describe())),
            _ => return Err(format!("expected {}; for CSV, pass --format csv", self.describe())),
        }
        document.clear();
        let needs_payload = self.needs_payload
            || line.len() * EXPANSION_FACTOR_MAX > self.payload.1
            || flat_layout.is_some_and(RowLayout::converts_values);
        let encode_fields = if needs_payload { encode_json_fields } else { encode_json_scalar_fields };
        let mut outcome = encode_fields(line, document);
        let is_text = |title: &str| match flat_layout {
            Some(layout) => layout.reads_as_text(title),
            None => self.names.iter().any(|&(name, _)| name == title),
        };
        if let Err(DocumentError::IntegerOutOfRange { .. }) = outcome
            && let Ok(line) = quote_long_integers(line, is_text)
        {
            document.clear();
            outcome = encode_fields(&line, document);
        }
        outcome.map_err(|error| match error {
            _ if str::from_utf8(line).is_err() => ENCODING_HINT.to_owned(),
            DocumentError::InvalidJson { .. } => format!("{error}; expected {}", self.describe()),
            _ => error.to_string(),
        })?;
        if let Some(layout) = flat_layout {
            let mut names = [const { String::new() }; N];
            layout.split_flat_row(line, document, &mut names)?;
            self.names.iter().zip(&names).try_for_each(|(&field, name)| check_length(field, name.len()))?;
            return self.check_payload(document).map(|()| (names, document[..].into()));
        }
        let mut names = [const { None }; N];
        let (mut payload, mut mask) = (None, None);
        for entry in read_map(document).map_err(|error| error.to_string())?.assume_valid() {
            let (key, value) = entry.map_err(|error| error.to_string())?;
            if key == self.payload.0 {
                payload = Some(value);
            } else if key == MASK_FIELD {
                mask = Some(value);
            } else if let Some(index) = self.names.iter().position(|&(name, _)| name == key) {
                names[index] = Some(read_name(self.names[index], value)?);
            }
        }
        let describe_missing = |name| {
            let hint = format_column_hint(self.names.iter().map(|(field, _)| *field));
            format!("the field {name:?} is missing; expected {}. If the fields are columns, {hint}", self.describe())
        };
        if let Some(index) = names.iter().position(Option::is_none) {
            return Err(describe_missing(self.names[index].0));
        }
        let payload = payload.ok_or_else(|| describe_missing(self.payload.0))?;
        let payload = match mask {
            Some(mask) => {
                let mut restored = Vec::new();
                restore_floats(payload, mask, &mut restored).map_err(|error| error.to_string())?;
                Cow::Owned(restored)
            }
            None => Cow::Borrowed(payload),
        };
        self.check_payload(&payload)?;
        Ok((names.map(Option::unwrap_or_default), payload))
    }

    fn check_payload(&self, payload: &[u8]) -> Result<(), String> {
        check_length(self.payload, payload.len())?;
        if self.requires_object && read_map(payload).is_err() {
            return Err(format!("{:?} must be an object with the fields to set", self.payload.0));
        }
        Ok(())
    }

    fn describe(&self) -> String {
        let fields: Vec<_> =
            self.names.iter().chain([&self.payload]).map(|(name, _)| format!("{name:?}: ...")).collect();
        format!("one object {{{}}} on each line", fields.join(", "))
    }
}

fn format_column_hint<'a>(fields: impl Iterator<Item = &'a str>) -> String {
    let options: Vec<_> = fields.map(|field| format!("--{field}-column")).collect();
    format!("name the columns with {}", options.join(" and "))
}

fn read_name(field: Field, value: &[u8]) -> Result<String, String> {
    let name = match read_item(value).map_err(|error| error.to_string())? {
        Item::Str(text) => String::from_utf8_lossy(text).into_owned(),
        Item::Int(number) => number.to_string(),
        item => return Err(format!("{:?} must be a string or an integer, not {}", field.0, item.describe_type())),
    };
    check_length(field, name.len())?;
    Ok(name)
}

pub fn check_length((name, length_max): Field, length: usize) -> Result<(), String> {
    if length > length_max {
        return Err(format!("{name:?} has {length} bytes, and the limit is {length_max}"));
    }
    Ok(())
}

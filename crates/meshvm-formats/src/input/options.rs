//! The options that say how to read a file.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::csv_columns::{ColumnType, DecimalSeparator};
use super::template::Template;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FileFormat {
    JsonLines,
    Csv,
    Parquet,
}

impl FromStr for FileFormat {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.to_lowercase().as_str() {
            "jsonl" | "ndjson" => Ok(Self::JsonLines),
            "csv" | "tsv" => Ok(Self::Csv),
            "parquet" => Ok(Self::Parquet),
            _ => Err(format!("the format {text:?} is not jsonl, csv or parquet")),
        }
    }
}

/// The meaning of `"` at the start of a CSV cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum QuoteStyle {
    /// It encloses the cell, as in RFC 4180.
    Double,
    /// It is text.
    None,
}

impl FromStr for QuoteStyle {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "double" => Ok(Self::Double),
            "none" => Ok(Self::None),
            _ => Err(format!("the quote style {text:?} is neither double nor none")),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileOptions {
    /// By default what the file's extension says, or else CSV if `csv` is set and the text is not JSON.
    pub format: Option<FileFormat>,
    /// A WHATWG label, such as `windows-1252`. By default UTF-8, or what a byte order mark says.
    pub encoding: Option<String>,
    pub csv: CsvOptions,
    /// Whether an import sets the fields of each row in the stored record, instead of replacing that.
    pub is_merge: bool,
    /// The fencing token of an import: the name of its writer, and its epoch.
    pub writer_epoch: Option<(String, u64)>,
    /// The conversion of cluster version 4: a CSV column that is empty in the sample of a file is text in that file,
    /// regardless of other files and of later cells.
    #[serde(skip)]
    pub types_files_separately: bool,
}

impl FileOptions {
    /// Makes the `charset` of a media type the default encoding, if its text would pass for UTF-8 with other characters.
    /// Other labels are ignored, because many clients send `iso-8859-1` or `us-ascii` with UTF-8.
    pub fn apply_charset(&mut self, charset: &str) {
        let encoding = encoding_rs::Encoding::for_label(charset.as_bytes());
        if encoding.map_or(charset.eq_ignore_ascii_case("utf-7"), |encoding| !encoding.is_ascii_compatible()) {
            self.encoding.get_or_insert_with(|| charset.to_owned());
        }
    }
}

/// How the rows of a table become records or inputs. Column names match regardless of case and surrounding spaces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CsvOptions {
    /// By default `partition`.
    pub partition_column: Option<String>,
    /// By default `key`.
    pub key_column: Option<String>,
    /// By default `id`.
    pub id_column: Option<String>,
    /// Each template replaces the corresponding column option.
    pub partition_template: Option<Template>,
    pub key_template: Option<Template>,
    pub id_template: Option<Template>,
    /// Whether a record's value also has the columns of its partition and key.
    pub keeps_key_columns: bool,
    /// Replaces the inferred types of these columns.
    pub column_types: Vec<(String, ColumnType)>,
    pub decimal_separator: Option<DecimalSeparator>,
    /// The column names of a file without a header.
    pub columns: Vec<String>,
    /// A cell with one of these texts is null.
    pub null_markers: Vec<String>,
    /// By default `Double`, except that a row which reads as several rows under `None` is refused.
    pub quote_style: Option<QuoteStyle>,
    /// Whether any row may omit its last cells.
    pub allows_short_rows: bool,
}

impl CsvOptions {
    /// Returns the template that these options give for `field`: `partition`, `key` or `id`.
    pub(super) fn find_template(&self, field: &str) -> Result<Option<Template>, String> {
        let options = match field {
            "partition" => (&self.partition_template, &self.partition_column),
            "key" => (&self.key_template, &self.key_column),
            _ => (&self.id_template, &self.id_column),
        };
        match options {
            (Some(_), Some(_)) => Err(format!("pass either --{field}-column or --{field}-template, not both")),
            (template, column) => Ok(template.clone().or(column.as_deref().map(Template::from_column))),
        }
    }
}

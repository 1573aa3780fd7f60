//! Files of records or inputs. Every format becomes UTF-8 JSON Lines with the line numbers of the original, which are
//! then parsed in parallel.

mod chunks;
mod csv_columns;
mod csv_rows;
mod csv_to_json;
mod rows;

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::Path;

use encoding_rs::{Encoding, UTF_8};
use encoding_rs_io::DecodeReaderBytesBuilder;

use self::chunks::JsonLines;
pub(crate) use self::chunks::{JsonLinesFile, THREAD_COUNT_MAX};
pub use self::csv_columns::{ColumnType, DecimalSeparator, parse_column_type};
use self::csv_to_json::CsvConverter;
pub(crate) use self::rows::{RowShape, check_length};
use crate::task_stream::run_blocking;
use crate::{ClientError, Result};

/// The maximum length of a line of JSON or a row of CSV.
const LINE_BYTES_MAX: usize = 64 << 20;
const BINARY_EXTENSIONS: [&str; 7] = [".xlsx", ".xls", ".ods", ".parquet", ".gz", ".zst", ".zip"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    JsonLines,
    Csv,
}

#[derive(Clone, Debug, Default)]
pub struct FileOptions {
    /// By default CSV if a CSV option is set or the file name ends in `.csv` or `.tsv`.
    pub format: Option<FileFormat>,
    /// A WHATWG label, such as `windows-1252`. By default UTF-8, or what a byte order mark says.
    pub encoding: Option<String>,
    pub csv: CsvOptions,
}

/// Column names match regardless of case and surrounding spaces.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CsvOptions {
    /// By default `partition`.
    pub partition_column: Option<String>,
    /// By default `key`.
    pub key_column: Option<String>,
    /// By default `id`.
    pub id_column: Option<String>,
    /// Replaces the inferred types of these columns.
    pub column_types: Vec<(String, ColumnType)>,
    pub decimal_separator: Option<DecimalSeparator>,
}

/// An open file or stream, with the name that error messages use.
pub struct Source {
    name: String,
    content: Content,
}

enum Content {
    /// A regular file and its length. Several threads can read it at once.
    File(File, u64),
    Stream(Box<dyn Read + Send>),
}

impl Source {
    /// Opens `path`, or standard input if it is `-`.
    pub fn open(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            return Ok(Self::from_reader("standard input", io::stdin()));
        }
        let name = path.display().to_string();
        let open_content = || {
            let file = File::open(path)?;
            let metadata = file.metadata()?;
            Ok(if metadata.is_file() { Content::File(file, metadata.len()) } else { Content::Stream(Box::new(file)) })
        };
        let content = open_content().map_err(|error| convert_read_error(&name, error))?;
        Ok(Self { name, content })
    }

    pub fn from_reader(name: &str, reader: impl Read + Send + 'static) -> Self {
        Self { name: name.to_owned(), content: Content::Stream(Box::new(reader)) }
    }

    /// `name_columns` are the CSV columns of `shape.names`, where they differ from those names.
    pub(crate) async fn into_json_lines<const N: usize>(
        self,
        options: &FileOptions,
        shape: RowShape<N>,
        name_columns: [&Option<String>; N],
    ) -> Result<JsonLines> {
        let Self { name, content } = self;
        let has_extension = |extensions: &[&str]| extensions.iter().any(|end| name.to_lowercase().ends_with(end));
        if options.format.is_none() && has_extension(&BINARY_EXTENSIONS) {
            let message = "only JSON Lines and CSV can be read; save the file as CSV, or decompress it".to_owned();
            return Err(ClientError::InvalidFile { file_name: name, message });
        }
        let looks_like_csv = has_extension(&[".csv", ".tsv"]) || options.csv != CsvOptions::default();
        let is_csv = options.format.map_or(looks_like_csv, |format| format == FileFormat::Csv);
        let encoding = options.encoding.as_deref().map(find_encoding).transpose()?.filter(|&found| found != UTF_8);
        let reader = match content {
            Content::File(file, length) if !is_csv && encoding.is_none() && !has_byte_order_mark(&file) => {
                return Ok(JsonLinesFile::new(name, file, length).to_lines());
            }
            Content::File(file, _) => Box::new(file),
            Content::Stream(reader) => reader,
        };
        // Passing UTF-8 through lets invalid bytes be reported, where decoding would replace them.
        let mut decoder = DecodeReaderBytesBuilder::new();
        let text = decoder.encoding(encoding).bom_override(true).strip_bom(true).utf8_passthru(true).build(reader);
        if !is_csv {
            return Ok(JsonLines::from_stream(name, text));
        }
        let columns = std::array::from_fn(|index| name_columns[index].clone().unwrap_or(shape.names[index].0.into()));
        let csv_options = options.csv.clone();
        run_blocking(move || {
            let converter = CsvConverter::new(name.clone(), text, shape, columns, &csv_options)?;
            Ok(JsonLines::from_stream(name, converter))
        })
        .await
    }
}

fn find_encoding(label: &str) -> Result<&'static Encoding> {
    Encoding::for_label_no_replacement(label.as_bytes()).ok_or_else(|| {
        ClientError::InvalidArgument(format!("unknown encoding {label:?}; examples are utf-16le and windows-1252"))
    })
}

fn has_byte_order_mark(file: &File) -> bool {
    let mut prefix = [0; 3];
    file.read_at(&mut prefix, 0).is_ok_and(|length| Encoding::for_bom(&prefix[..length]).is_some())
}

/// Recovers a `ClientError` that passed through `Read`, or else names the file.
fn convert_read_error(file_name: &str, error: io::Error) -> ClientError {
    error.downcast().unwrap_or_else(|cause| ClientError::Read { file_name: file_name.to_owned(), cause })
}

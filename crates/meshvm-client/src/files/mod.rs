//! Files of records or inputs. Every format becomes UTF-8 JSON Lines with the line numbers of the original, which are
//! then parsed in parallel.

mod arguments;
mod chunks;
mod csv_columns;
mod csv_header;
mod csv_numbers;
mod csv_rows;
mod csv_to_json;
mod options;
mod rows;
mod template;
mod text;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::unix::fs::FileExt;
use std::path::Path;

use encoding_rs::{Encoding, UTF_8};

pub use self::arguments::{FileArguments, ImportArguments};
pub(crate) use self::chunks::{ChunkStream, JsonLinesFile, THREAD_COUNT_MAX};
use self::chunks::{JsonLines, split_text};
pub use self::csv_columns::{ColumnType, DecimalSeparator, parse_column_type};
use self::csv_to_json::CsvBlocks;
pub use self::options::{CsvOptions, FileFormat, FileOptions, QuoteStyle};
use self::rows::RowLayout;
pub(crate) use self::rows::{RowShape, check_length};
pub use self::template::Template;
use self::text::{StopSignal, TextReader};
use crate::task_stream::run_blocking;
use crate::{ClientError, Result};

/// The maximum length of a line of JSON or a row of CSV.
const LINE_BYTES_MAX: usize = 64 << 20;
const BINARY_EXTENSIONS: [&str; 7] = [".xlsx", ".xls", ".ods", ".parquet", ".gz", ".zst", ".zip"];
const BYTE_ORDER_MARK: &str = "\u{feff}";

type Stream = Box<dyn Read + Send>;

/// An open file or stream, with the name that error messages use.
pub struct Source {
    name: String,
    content: Content,
    stop_signal: Option<StopSignal>,
}

enum Content {
    /// A regular file and its length. Several threads can read it at once.
    File(File, u64),
    Stream(Stream),
}

impl Source {
    /// Opens `path`, or standard input if it is `-`.
    pub fn open(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            return Ok(Self::from_reader("standard input", io::stdin()));
        }
        let name = path.display().to_string();
        Self::from_file(&name, File::open(path).map_err(|error| convert_read_error(&name, error))?)
    }

    /// A regular file is read from its start.
    pub fn from_file(name: &str, mut file: File) -> Result<Self> {
        let metadata = file.metadata().map_err(|error| convert_read_error(name, error))?;
        if !metadata.is_file() {
            return Ok(Self::from_reader(name, file));
        }
        file.rewind().map_err(|error| convert_read_error(name, error))?;
        Ok(Self { name: name.to_owned(), content: Content::File(file, metadata.len()), stop_signal: None })
    }

    pub fn from_reader(name: &str, reader: impl Read + Send + 'static) -> Self {
        Self { name: name.to_owned(), content: Content::Stream(Box::new(reader)), stop_signal: None }
    }

    /// Makes a stream pass its lines on as they arrive, until `stop_signal` ends it. Returns whether it is a stream.
    pub(crate) fn enable_feed(&mut self, stop_signal: StopSignal) -> bool {
        self.stop_signal = matches!(self.content, Content::Stream(_)).then_some(stop_signal);
        self.stop_signal.is_some()
    }

    pub(crate) async fn into_json_lines<const N: usize>(
        self,
        options: &FileOptions,
        shape: RowShape<N>,
    ) -> Result<JsonLines> {
        let layout = RowLayout::new(shape, &options.csv).map_err(ClientError::InvalidArgument)?;
        let options = options.clone();
        run_blocking(move || self.convert_content(options, layout)).await
    }

    fn convert_content(self, options: FileOptions, layout: RowLayout) -> Result<JsonLines> {
        let Self { name, content, stop_signal } = self;
        if options.format.is_none() && BINARY_EXTENSIONS.iter().any(|end| name.to_lowercase().ends_with(end)) {
            let message = "only JSON Lines and CSV can be read; save the file as CSV, or decompress it".to_owned();
            return Err(ClientError::InvalidFile { file_name: name, message });
        }
        let format = options.format.or_else(|| name.rsplit_once('.')?.1.parse().ok());
        let format = format.or((options.csv == CsvOptions::default()).then_some(FileFormat::JsonLines));
        let encoding = options.encoding.as_deref().map(find_encoding).transpose()?.filter(|&found| found != UTF_8);
        let is_plain_json = format == Some(FileFormat::JsonLines) && encoding.is_none();
        let stream = match content {
            Content::File(file, length) if is_plain_json && !has_byte_order_mark(&file) => {
                return Ok(JsonLinesFile::new(name, file, length).to_lines());
            }
            Content::File(file, _) => Box::new(file),
            Content::Stream(stream) => stream,
        };
        let mut reader = TextReader::spawn(name.clone(), stream, encoding, stop_signal);
        if format.map_or_else(|| reader.peek_first_byte() == Some(b'{'), |format| format == FileFormat::JsonLines) {
            return Ok(JsonLines::from_blocks(name, split_text(reader)));
        }
        let mut blocks = CsvBlocks::new(name.clone(), reader, layout, options.csv)?;
        let type_causes = std::mem::take(&mut blocks.type_causes);
        let mut lines = JsonLines::from_blocks(name, blocks);
        lines.type_causes = type_causes;
        Ok(lines)
    }
}

/// Reads only as far as `stream` could start with one of `signatures`. Returns those bytes and the whole stream.
fn peek_prefix(mut stream: Stream, signatures: &[&[u8]]) -> io::Result<(Vec<u8>, Stream)> {
    let mut prefix = Vec::new();
    while signatures.iter().any(|signature| signature.len() > prefix.len() && signature.starts_with(&prefix))
        && stream.by_ref().take(1).read_to_end(&mut prefix)? > 0
    {}
    Ok((prefix.clone(), Box::new(io::Cursor::new(prefix).chain(stream))))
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

fn convert_spool_error(file_name: &str, error: io::Error) -> ClientError {
    convert_read_error(&format!("{file_name} into a temporary file in {}", std::env::temp_dir().display()), error)
}

//! Files of records or inputs. Every format becomes UTF-8 JSON Lines with the line numbers of the original, which are
//! then parsed in parallel.

mod arguments;
mod arrow_to_json;
mod arrow_values;
mod chunks;
mod commit_logs;
mod compression;
mod csv_columns;
mod csv_delimiter;
mod csv_header;
mod csv_numbers;
mod csv_rows;
mod csv_to_json;
mod directories;
mod export_manifest;
mod flat_rows;
mod local_files;
mod long_integers;
mod non_finite;
mod options;
mod other_files;
mod pandas_index;
mod parquet_cursor;
mod parquet_footer;
mod parquet_pages;
mod parquet_reader;
mod path_columns;
mod pieces;
mod quota;
mod read_ahead;
mod rows;
mod source_list;
mod spool_memory;
mod template;
mod text;
mod zstandard_upload;

use std::fs::File;
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::Arc;
use std::thread;

use encoding_rs::{Encoding, UTF_8};

pub use self::arguments::{FileArguments, ImportArguments};
pub use self::arrow_to_json::RecordBatches;
use self::arrow_to_json::convert_batches;
use self::chunks::split_text;
pub use self::chunks::{Chunk, ChunkStream, JsonLines, JsonLinesFile, NameDecimals, THREAD_COUNT_MAX};
use self::compression::{COMPRESSION_SIGNATURES, open_compressed, spool_compressed};
pub use self::csv_columns::{ColumnType, DecimalSeparator, parse_column_type};
use self::csv_to_json::{CsvBlocks, CsvPiece};
pub use self::directories::{DirectoryFile, DirectoryListing, FileTree, check_named_files, is_data_name, is_marker};
pub use self::export_manifest::{MANIFEST_NAME, ManifestEntry, is_export_part, verify_checksum};
pub use self::local_files::{LocalAccess, LocalTree};
pub use self::non_finite::write_masked_record;
pub use self::options::{CsvOptions, FileFormat, FileOptions, QuoteStyle};
use self::other_files::OtherFiles;
use self::parquet_reader::open_parquet;
use self::path_columns::{PathColumn, parse_path_columns};
pub use self::pieces::{
    CSV_HEAD_BYTES, Division, PREFIX_BYTES, Piece, PieceContext, PieceReport, TAIL_BYTES, can_divide_csv,
    choose_division, list_row_groups, locate_footer,
};
use self::quota::QuotaShare;
pub use self::quota::{BlockPermit, ReadQuota};
use self::read_ahead::FileColumns;
pub use self::read_ahead::ReadAhead;
use self::rows::RowLayout;
pub use self::rows::{Field, RowShape, check_length};
pub use self::source_list::SourceList;
pub use self::spool_memory::map_spool_file;
pub use self::template::Template;
use self::text::{BYTE_ORDER_MARKS, StopSignal, TextReader};
use crate::conversion::{Conversion, run_conversion, spawn_conversion};
use crate::{FormatError, Result};

/// The maximum length of a line of JSON or a row of CSV.
const LINE_BYTES_MAX: usize = 64 << 20;
const UNSUPPORTED_EXTENSIONS: [&str; 10] = ["xlsx", "xls", "ods", "zip", "bz2", "xz", "tar", "tgz", "avro", "orc"];
const PARQUET_SIGNATURE: &[u8] = b"PAR1";
const BYTE_ORDER_MARK: &str = "\u{feff}";
/// The Parquet reader takes several kilobytes for each level of a schema.
const PARSER_STACK_BYTES: usize = 16 << 20;

type Stream = Box<dyn Read + Send>;

/// An empty stream that fails if its function returns false.
struct EndCheck<F>(Option<F>);

impl<F: FnOnce() -> bool> Read for EndCheck<F> {
    fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
        match self.0.take().is_none_or(|is_complete| is_complete()) {
            true => Ok(0),
            false => Err(io::Error::other(FormatError::Interrupted)),
        }
    }
}

/// An open file or stream, with the name that error messages use.
pub struct Source {
    name: String,
    content: Content,
    stop_signal: Option<StopSignal>,
    quota_share: Option<Arc<QuotaShare>>,
    has_known_length: bool,
    /// The regular file that a `Content::Stream` reads from its start.
    redirected_file: Option<File>,
    /// Whether CSV that has only blank lines, and so no header, has no rows instead of being an error.
    may_be_blank: bool,
    path_columns: Vec<PathColumn>,
    columns: Arc<FileColumns>,
    other_files: OtherFiles,
    piece: Piece,
    first_line_number: u64,
}

enum Content {
    /// A regular file and its length. Several threads can read it at once.
    File(File, u64),
    Stream(Stream),
    Batches(RecordBatches),
    JsonBlocks(Box<dyn Iterator<Item = Result<Vec<u8>>> + Send>),
}

impl Source {
    fn new(name: &str, content: Content) -> Self {
        Self {
            name: name.to_owned(),
            content,
            stop_signal: None,
            quota_share: None,
            has_known_length: false,
            redirected_file: None,
            may_be_blank: false,
            path_columns: Vec::new(),
            columns: Arc::default(),
            other_files: OtherFiles::None,
            piece: Piece::Whole,
            first_line_number: 1,
        }
    }

    /// Opens `path`, or standard input if it is `-`.
    pub fn open(path: &Path) -> Result<Self> {
        if path == Path::new("-") {
            let file = io::stdin().as_fd().try_clone_to_owned().ok().map(File::from);
            let file = file.filter(|file| file.metadata().is_ok_and(|metadata| metadata.is_file()));
            let source = Self::from_reader("standard input", io::stdin()).with_known_length(file.is_some());
            let is_at_start = |mut file: &File| file.stream_position().is_ok_and(|offset| offset == 0);
            return Ok(Self { redirected_file: file.filter(|file| is_at_start(file)), ..source });
        }
        let name = path.display().to_string();
        let file = File::open(path).map_err(|error| convert_read_error(&name, error))?;
        Ok(Self { path_columns: parse_path_columns(path), ..Self::from_file(&name, file)? })
    }

    /// A regular file is read from its start.
    pub fn from_file(name: &str, mut file: File) -> Result<Self> {
        let metadata = file.metadata().map_err(|error| convert_read_error(name, error))?;
        if !metadata.is_file() {
            return Ok(Self::from_reader(name, file));
        }
        file.rewind().map_err(|error| convert_read_error(name, error))?;
        Ok(Self::new(name, Content::File(file, metadata.len())))
    }

    pub fn from_reader(name: &str, reader: impl Read + Send + 'static) -> Self {
        Self::new(name, Content::Stream(Box::new(reader)))
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Reads a table like a Parquet file.
    pub fn from_arrow(name: &str, batches: RecordBatches) -> Self {
        Self::new(name, Content::Batches(batches))
    }

    /// Takes blocks of whole UTF-8 JSON lines, which go to the parsers without decoding or copying. An import
    /// stores all of them, so their producer must end them when it requests a stop.
    pub fn from_json_blocks(name: &str, blocks: impl Iterator<Item = Result<Vec<u8>>> + Send + 'static) -> Self {
        Self::new(name, Content::JsonBlocks(Box::new(blocks)))
    }

    /// Calls `is_complete` at the end of a stream. If it returns false, the import is interrupted after the last whole
    /// row. A signal to a whole pipeline also ends its writer, possibly within a row and before `request_stop`.
    pub fn with_end_check(self, is_complete: impl FnOnce() -> bool + Send + 'static) -> Self {
        let Content::Stream(stream) = self.content else { return self };
        Self { content: Content::Stream(Box::new(stream.chain(EndCheck(Some(is_complete))))), ..self }
    }

    /// Makes an import share its memory with the others that have `quota`.
    pub fn with_quota(self, quota: Arc<ReadQuota>) -> Self {
        Self { quota_share: Some(QuotaShare::new(quota)), ..self }
    }

    /// A stream whose sender knows its length is a complete file, so CSV is typed by a whole sample however slowly that arrives,
    /// and a checksum is verified first.
    pub fn with_known_length(self, has_known_length: bool) -> Self {
        Self { has_known_length, ..self }
    }

    /// Makes a stream pass its lines on as they arrive, until `stop_signal` ends it. Returns whether the source ends by
    /// itself after that signal.
    pub fn enable_feed(&mut self, stop_signal: StopSignal) -> bool {
        self.stop_signal = matches!(self.content, Content::Stream(_)).then_some(stop_signal);
        matches!(self.content, Content::Stream(_) | Content::JsonBlocks(_))
    }

    /// Starts a thread that opens the source as JSON Lines, and passes those to `consume`.
    pub fn start_conversion<const N: usize, T: Send + 'static>(
        self,
        options: &FileOptions,
        shape: RowShape<N>,
        consume: impl FnOnce(JsonLines) -> T + Send + 'static,
    ) -> Conversion<T> {
        let (options, quota_share) = (options.clone(), self.quota_share.clone());
        spawn_conversion(move || {
            let (layout, first_line_number) = (self.create_layout(shape, &options)?, self.first_line_number);
            let columns = self.columns.clone();
            let mut lines = self.convert_content(options, layout)?;
            columns.name_conversion.get_or_init(|| (lines.is_table, lines.name_decimals));
            (lines.quota_share, lines.first_line_number) = (quota_share, first_line_number);
            Ok(consume(lines))
        })
    }

    fn create_layout<const N: usize>(&self, shape: RowShape<N>, options: &FileOptions) -> Result<RowLayout> {
        let mut layout = RowLayout::new(shape, &options.csv).map_err(FormatError::InvalidArgument)?;
        layout.path_columns.clone_from(&self.path_columns);
        layout.currencies = self.columns.currencies.get_or_init(|| layout.currencies).clone();
        layout.first_line_number = self.first_line_number;
        layout.deferred_refusal = match options.types_files_separately {
            // No reader has this flag, so the refusal never follows.
            true => Some(Arc::default()),
            false => self.columns.deferred_refusal.clone(),
        };
        self.columns.declared_columns.get_or_init(|| layout.declared_columns.clone());
        Ok(layout)
    }

    fn convert_content(self, options: FileOptions, layout: RowLayout) -> Result<JsonLines> {
        let Self {
            name,
            content,
            stop_signal,
            quota_share,
            has_known_length,
            redirected_file,
            may_be_blank,
            columns,
            other_files,
            piece,
            ..
        } = self;
        let convert_error = |error| convert_read_error(&name, error);
        let refuse = |message| FormatError::InvalidFile { file_name: name.clone(), message };
        let (stream, file): (Stream, _) = match content {
            Content::Batches(batches) => {
                return run_on_parser_stack(|| convert_batches(name, batches, None, layout, quota_share));
            }
            Content::JsonBlocks(blocks) => {
                let blocks =
                    blocks.map(|lines| -> chunks::Block { Box::new(|output| lines.map(|lines| *output = lines)) });
                let flat_layout = layout.into_flat_layout().map_err(FormatError::InvalidArgument)?;
                return Ok(JsonLines::from_blocks(name, blocks).with_flat_layout(flat_layout));
            }
            Content::File(file, length) => (Box::new(file.try_clone().map_err(convert_error)?), Some((file, length))),
            Content::Stream(stream) => (stream, None),
        };
        let format = if options.format.is_some() { options.format } else { infer_format(&name).map_err(refuse)? };
        let encoding = options.encoding.as_deref().map(find_encoding).transpose()?.filter(|&found| found != UTF_8);
        let signatures = [&[PARQUET_SIGNATURE][..], &COMPRESSION_SIGNATURES, &BYTE_ORDER_MARKS].concat();
        let (prefix, stream) = peek_prefix(stream, &signatures).map_err(convert_error)?;
        let (mut stream, file): (Stream, _) = match &prefix[..] {
            prefix if COMPRESSION_SIGNATURES.contains(&prefix) => {
                let quota = quota_share.as_ref().map(|share| &*share.quota);
                let (stream, file) = match file.map(|(file, _)| file).or(redirected_file) {
                    None if has_known_length => spool_compressed(stream, quota).map_err(convert_error)?,
                    file => (stream, file),
                };
                (open_compressed(prefix, stream, file, quota, stop_signal.as_ref()).map_err(convert_error)?, None)
            }
            prefix => (stream, file.filter(|_| !BYTE_ORDER_MARKS.contains(&prefix))),
        };
        let format = match format {
            None if prefix == PARQUET_SIGNATURE && options.csv.columns.is_empty() => Some(FileFormat::Parquet),
            None if options.csv == CsvOptions::default() => Some(FileFormat::JsonLines),
            format => format,
        };
        match (format, file) {
            (Some(FileFormat::Parquet), file) => {
                // The index of a Parquet file is at its end.
                let spool = || tempfile::tempfile().and_then(|mut file| io::copy(&mut stream, &mut file).map(|_| file));
                let file = file.map_or_else(spool, |(file, _)| Ok(file));
                let file = file.map_err(|error| convert_spool_error(&name, error))?;
                return run_on_parser_stack(|| {
                    let (batches, row_count) =
                        open_parquet(file, &piece, quota_share.clone()).map_err(|error| refuse(error.to_string()))?;
                    convert_batches(name.clone(), batches, Some(row_count), layout, quota_share)
                });
            }
            (Some(FileFormat::JsonLines), Some((file, length))) if encoding.is_none() => {
                return Ok(JsonLinesFile::new(name, Arc::new(file), length)
                    .to_lines()
                    .with_flat_layout(layout.into_flat_layout().map_err(FormatError::InvalidArgument)?));
            }
            _ => {}
        }
        let mut reader = TextReader::spawn(name.clone(), stream, encoding, stop_signal, quota_share);
        let is_json = || options.csv.columns.is_empty() && reader.peek_first_byte() == Some(b'{');
        if format.map_or_else(is_json, |format| format == FileFormat::JsonLines) {
            return Ok(JsonLines::from_blocks(name, split_text(reader))
                .with_flat_layout(layout.into_flat_layout().map_err(FormatError::InvalidArgument)?));
        }
        reader.fills_next_block = has_known_length;
        let piece = CsvPiece::new(piece, &name, &mut reader, &columns);
        let other_files = if options.types_files_separately { OtherFiles::None } else { other_files };
        let find_type = |title: &str| other_files.find_type(title, &options, &layout);
        let blocks = CsvBlocks::open(
            name.clone(),
            reader,
            layout.clone(),
            options.csv.clone(),
            may_be_blank,
            piece,
            &find_type,
        )?;
        let Some(mut blocks) = blocks else {
            return Ok(JsonLines::from_blocks(name, std::iter::empty()));
        };
        columns.types.get_or_init(|| blocks.iter_types().map(|(title, found)| (title.to_owned(), found)).collect());
        columns.empty_titles.get_or_init(|| blocks.list_empty_titles());
        columns.warnings.get_or_init(|| blocks.list_warnings());
        let type_causes = std::mem::take(&mut blocks.type_causes);
        let mut lines = JsonLines::from_blocks(name, blocks);
        (lines.type_causes, lines.is_table) = (type_causes, true);
        Ok(lines)
    }
}

fn run_on_parser_stack<T: Send>(convert: impl FnOnce() -> Result<T> + Send) -> Result<T> {
    thread::scope(|scope| {
        let thread =
            thread::Builder::new().stack_size(PARSER_STACK_BYTES).spawn_scoped(scope, || run_conversion(convert));
        thread.expect("the process can start a thread").join().expect("the thread catches its panics")
    })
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
        FormatError::InvalidArgument(format!("unknown encoding {label:?}; examples are utf-16le and windows-1252"))
    })
}

/// Returns the format that the extension of `file_name` names, before any `.gz` or `.zst`.
pub(crate) fn infer_format(file_name: &str) -> Result<Option<FileFormat>, String> {
    let file_name = file_name.to_lowercase();
    let stem = [".gz", ".zst"].iter().find_map(|suffix| file_name.strip_suffix(suffix)).unwrap_or(&file_name);
    let extension = stem.rsplit_once('.').map_or("", |(_, extension)| extension);
    if UNSUPPORTED_EXTENSIONS.contains(&extension) {
        return Err(format!("a .{extension} file cannot be read; unpack it, or save the file as CSV or Parquet"));
    }
    Ok(extension.parse().ok())
}

/// Recovers a `FormatError` that passed through `Read`, or else names the file.
fn convert_read_error(file_name: &str, error: io::Error) -> FormatError {
    error.downcast().unwrap_or_else(|cause| FormatError::Read { file_name: file_name.to_owned(), cause })
}

fn convert_spool_error(file_name: &str, error: io::Error) -> FormatError {
    convert_read_error(&format!("{file_name} into a temporary file in {}", std::env::temp_dir().display()), error)
}

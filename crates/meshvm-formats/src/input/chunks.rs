//! Parallel parsing of JSON Lines, in chunks of whole lines that are delivered in file order.

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::thread;

use memchr::{memchr, memrchr};
use tokio::sync::{mpsc, oneshot};
use twox_hash::XxHash3_128;

use super::quota::{BlockPermit, QuotaShare};
use super::rows::RowLayout;
use super::text::TextReader;
use super::{
    BYTE_ORDER_MARK, LINE_BYTES_MAX, PARSER_STACK_BYTES, RowShape, convert_read_error, convert_spool_error,
    run_on_parser_stack,
};
use crate::blocking::wait_for_threads;
use crate::conversion::{run_conversion, spawn_conversion};
use crate::{FormatError, Result};

/// Small enough that a chunk stays in a core's cache from reading to compression.
pub(super) const CHUNK_BYTES: usize = 512 << 10;
/// The step by which a chunk is extended to the end of its last line.
const EXTENSION_BYTES: usize = 32 << 10;
/// Each thread holds a chunk and its document, so long lines take twice their length per thread.
pub const THREAD_COUNT_MAX: usize = 16;
/// The chunks per thread that may be parsed ahead of the consumer.
const READ_AHEAD_PER_THREAD: usize = 2;

/// Converts a part of a file into whole JSON lines in an empty buffer, on any thread. After an error, the complete
/// lines in the buffer are those that precede it.
pub(super) type Block = Box<dyn FnOnce(&mut Vec<u8>) -> Result<()> + Send>;

/// Whether a name has a decimal, whose number of fraction digits may depend on the type of its column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NameDecimals {
    None,
    Delimited,
    /// A digit may follow it, so the name does not show where its fraction ends.
    Undelimited,
}

/// UTF-8 JSON Lines that can be read more than once, and at any offset.
#[derive(Clone)]
pub struct JsonLinesFile {
    pub name: String,
    /// The cells that decided the types of CSV columns whose other cells alone would have another type.
    pub type_causes: Vec<String>,
    /// Whether the lines are flat, or converted from CSV or Arrow.
    pub is_table: bool,
    pub name_decimals: NameDecimals,
    flat_layout: Option<Arc<RowLayout>>,
    file: Arc<File>,
    /// The offset in `file` of the first line.
    start: u64,
    length: u64,
}

impl JsonLinesFile {
    pub(super) fn new(name: String, file: Arc<File>, length: u64) -> Self {
        Self {
            name,
            type_causes: Vec::new(),
            is_table: false,
            name_decimals: NameDecimals::None,
            flat_layout: None,
            file,
            start: 0,
            length,
        }
    }

    pub fn count_chunks(&self) -> usize {
        self.length.div_ceil(CHUNK_BYTES as u64) as usize
    }

    pub fn to_lines(&self) -> JsonLines {
        JsonLines {
            name: self.name.clone(),
            flat_layout: self.flat_layout.clone(),
            type_causes: Vec::new(),
            is_table: false,
            name_decimals: NameDecimals::None,
            quota_share: None,
            first_line_number: 1,
            cursor: Cursor::File { file: self.clone(), offset: 0 },
        }
    }

    /// Returns the lines that `row_ranges` names, in that order. The ranges are those of [`Chunk::row_ranges`].
    pub fn select_lines(&self, row_ranges: Vec<Range<u64>>) -> JsonLines {
        let (file, mut row_ranges) = (self.clone(), row_ranges.into_iter());
        let blocks = std::iter::from_fn(move || -> Option<Block> {
            let (mut ranges, mut byte_count, file) = (Vec::new(), 0, file.clone());
            while byte_count < CHUNK_BYTES as u64
                && let Some(range) = row_ranges.next()
            {
                byte_count += range.end - range.start;
                ranges.push(range);
            }
            (!ranges.is_empty()).then_some(Box::new(move |output| {
                ranges.into_iter().try_for_each(|range| {
                    let start = output.len();
                    output.resize(start + (range.end - range.start) as usize, 0);
                    let outcome = file.file.read_exact_at(&mut output[start..], file.start + range.start);
                    outcome.map(|()| output.push(b'\n')).map_err(|error| convert_read_error(&file.name, error))
                })
            }))
        });
        JsonLines { cursor: Cursor::Blocks(Box::new(blocks)), ..self.to_lines() }
    }

    /// Returns the lines that start within `CHUNK_BYTES` from `offset`, and the offset of the first one. `buffer` only
    /// grows, so it is zeroed once.
    fn read_chunk<'a>(&self, offset: u64, buffer: &'a mut Vec<u8>) -> io::Result<(&'a [u8], u64)> {
        // The preceding byte shows whether a line starts at `offset`.
        let base = offset.saturating_sub(1);
        let mut extend_buffer = |start: usize, byte_count: usize| {
            let end = (start + byte_count).min((self.length - base).try_into().unwrap_or(usize::MAX));
            buffer.resize(buffer.len().max(end), 0);
            self.file.read_exact_at(&mut buffer[start..end], self.start + base + start as u64)?;
            io::Result::Ok((end, memchr(b'\n', &buffer[start..end]).map(|index| start + index + 1)))
        };
        // The last byte of the range is left to the extension, whose first newline then ends the chunk.
        let (mut end, first_line_end) = extend_buffer(0, (offset - base) as usize + CHUNK_BYTES - 1)?;
        let Some(start) = (if offset == 0 { Some(0) } else { first_line_end }) else { return Ok((&[], offset)) };
        while base + (end as u64) < self.length && end <= CHUNK_BYTES + LINE_BYTES_MAX {
            let (filled_length, line_end) = extend_buffer(end, EXTENSION_BYTES)?;
            end = line_end.unwrap_or(filled_length);
            if line_end.is_some() {
                break;
            }
        }
        Ok((&buffer[start..end], base + start as u64))
    }
}

/// UTF-8 JSON Lines that are read once.
pub struct JsonLines {
    name: String,
    pub(super) type_causes: Vec<String>,
    pub(super) is_table: bool,
    pub(super) name_decimals: NameDecimals,
    /// Present if the fields of each line are columns.
    flat_layout: Option<Arc<RowLayout>>,
    pub(super) quota_share: Option<Arc<QuotaShare>>,
    pub(super) first_line_number: u64,
    cursor: Cursor,
}

enum Cursor {
    File { file: JsonLinesFile, offset: u64 },
    Blocks(Box<dyn Iterator<Item = Block> + Send>),
}

/// A chunk that one thread has taken, and reads concurrently with other chunks.
enum Claim {
    Range(JsonLinesFile, u64),
    Block(Block),
}

impl Cursor {
    fn claim_chunk(&mut self) -> Option<Claim> {
        match self {
            Self::File { file, offset } => {
                let claim = (*offset < file.length).then(|| Claim::Range(file.clone(), *offset));
                *offset += CHUNK_BYTES as u64;
                claim
            }
            Self::Blocks(blocks) => match run_conversion(|| Ok(blocks.next())) {
                Ok(block) => block.map(Claim::Block),
                Err(error) => {
                    *blocks = Box::new(std::iter::empty());
                    Some(Claim::Block(Box::new(|_| Err(error))))
                }
            },
        }
    }
}

/// Returns the blocks of a text that is JSON Lines already.
pub(super) fn split_text(reader: TextReader) -> impl Iterator<Item = Block> + Send {
    let mut reader = Some(reader);
    std::iter::from_fn(move || -> Option<Block> {
        let (lines, outcome) = reader.as_mut()?.read_block(CHUNK_BYTES);
        reader.take_if(|_| outcome.is_some());
        Some(Box::new(|output| {
            *output = lines;
            outcome.unwrap_or(Ok(()))
        }))
    })
}

impl JsonLines {
    pub(super) fn from_blocks(name: String, blocks: impl Iterator<Item = Block> + Send + 'static) -> Self {
        Self {
            name,
            type_causes: Vec::new(),
            is_table: false,
            name_decimals: NameDecimals::None,
            flat_layout: None,
            quota_share: None,
            first_line_number: 1,
            cursor: Cursor::Blocks(Box::new(blocks.fuse())),
        }
    }

    pub(super) fn with_flat_layout(self, flat_layout: Option<RowLayout>) -> Self {
        Self { is_table: self.is_table || flat_layout.is_some(), flat_layout: flat_layout.map(Arc::new), ..self }
    }

    /// Appends a stream to `spool`, or else to an unnamed temporary file of its own. With `spool`, a file is copied too,
    /// so that any number of files need one descriptor.
    pub async fn into_file(self, spool: Option<Arc<File>>) -> Result<JsonLinesFile> {
        let Self { name, type_causes, is_table, name_decimals, flat_layout, cursor, .. } = self;
        if let (Cursor::File { file, .. }, None) = (&cursor, &spool) {
            return Ok(JsonLinesFile { is_table, flat_layout, ..file.clone() });
        }
        let copy_lines = move || {
            let convert_error = |error| convert_spool_error(&name, error);
            let mut spool = spool.map_or_else(|| tempfile::tempfile().map(Arc::new), Ok).map_err(convert_error)?;
            let (start, mut buffer) = (spool.stream_position().map_err(convert_error)?, Vec::new());
            match cursor {
                Cursor::File { file: JsonLinesFile { mut file, start, length, .. }, .. } => {
                    let position = file.seek(io::SeekFrom::Start(start));
                    position.and_then(|_| io::copy(&mut (&*file).take(length), &mut &*spool)).map_err(convert_error)?;
                }
                Cursor::Blocks(blocks) => {
                    for write_block in blocks {
                        buffer.clear();
                        write_block(&mut buffer)?;
                        spool.write_all(&buffer).map_err(convert_error)?;
                    }
                }
            }
            let length = spool.stream_position().map_err(convert_error)? - start;
            Ok(JsonLinesFile { name, type_causes, is_table, name_decimals, flat_layout, file: spool, start, length })
        };
        spawn_conversion(|| run_on_parser_stack(copy_lines)).await
    }

    /// Starts threads that call `convert_row` with the names and the payload of each row, and `convert_chunk` with
    /// each chunk's rows and their line indexes in the chunk. Blank lines are skipped.
    pub fn parse_rows<const N: usize, Row, Output: Send + 'static>(
        self,
        shape: RowShape<N>,
        thread_count_max: usize,
        convert_row: impl Fn([String; N], &[u8]) -> Row + Clone + Send + Sync + 'static,
        convert_chunk: fn(Vec<(u64, Row)>) -> Output,
    ) -> ChunkStream<Output>
    where
        Row: 'static,
    {
        let mut thread_count = thread::available_parallelism().map_or(1, usize::from).min(thread_count_max.max(1));
        if let Cursor::File { file, .. } = &self.cursor {
            thread_count = file.count_chunks().clamp(1, thread_count);
        }
        let (order_sender, order_receiver) = mpsc::channel(thread_count * READ_AHEAD_PER_THREAD);
        let cursor = Arc::new(Mutex::new(self.cursor));
        for _ in 0..thread_count {
            let (cursor, order_sender, convert_row) = (cursor.clone(), order_sender.clone(), convert_row.clone());
            let (flat_layout, quota_share) = (self.flat_layout.clone(), self.quota_share.clone());
            let parse_chunks = move || {
                let (mut buffer, mut document) = (Vec::new(), Vec::new());
                let mut parse_chunk = |claim| {
                    let (text, text_offset, read_outcome) = match claim {
                        Claim::Range(file, offset) => match file.read_chunk(offset, &mut buffer) {
                            Ok((text, text_offset)) => (text, Some(text_offset), Ok(())),
                            Err(error) => (&[][..], None, Err(convert_read_error(&file.name, error))),
                        },
                        Claim::Block(write_block) => {
                            buffer.clear();
                            let outcome = write_block(&mut buffer);
                            if outcome.is_err() {
                                buffer.truncate(memrchr(b'\n', &buffer).map_or(0, |index| index + 1));
                            }
                            (&buffer[..], None, outcome)
                        }
                    };
                    let (mut rows, mut row_ranges) = (Vec::new(), Vec::new());
                    let (line_count, line_outcome) = visit_lines(text, |line_index, line| {
                        let (names, payload) = shape.parse_row(line, flat_layout.as_deref(), &mut document)?;
                        rows.push((line_index, convert_row(names, &payload)));
                        let start =
                            text_offset.map(|offset| offset + (line.as_ptr().addr() - text.as_ptr().addr()) as u64);
                        row_ranges.extend(start.map(|start| start..start + line.len() as u64));
                        Ok(())
                    });
                    let (hash, output) = (XxHash3_128::oneshot(text), convert_chunk(rows));
                    let permit = quota_share.as_ref().and_then(|share| share.take_permit());
                    if permit.is_some() {
                        (buffer, document) = Default::default();
                    }
                    Ok(ParsedChunk { output, row_ranges, permit, hash, line_count, line_outcome, read_outcome })
                };
                let mut parse_next_chunk = || {
                    let (claim, sender) = claim_in_order(&cursor, &order_sender)?;
                    sender.send(run_conversion(|| parse_chunk(claim))).ok()
                };
                match quota_share {
                    // The allocator keeps freed memory for its thread, even while that waits for a permit.
                    Some(_) => while let Ok(Some(())) = run_on_parser_stack(|| Ok(parse_next_chunk())) {},
                    None => while parse_next_chunk().is_some() {},
                }
            };
            let thread = thread::Builder::new().stack_size(PARSER_STACK_BYTES).spawn(parse_chunks);
            thread.expect("the process can start a thread");
        }
        ChunkStream { name: self.name, order_receiver, next_line_number: self.first_line_number, error: None }
    }
}

/// Takes the next chunk and its position in the output; `None` at the end, or when the consumer is gone.
fn claim_in_order<T>(
    cursor: &Mutex<Cursor>,
    order_sender: &mpsc::Sender<oneshot::Receiver<T>>,
) -> Option<(Claim, oneshot::Sender<T>)> {
    let mut cursor = cursor.lock().expect("`claim_chunk` catches the panics of the source");
    let claim = if order_sender.is_closed() { None } else { cursor.claim_chunk() }?;
    let (sender, receiver) = oneshot::channel();
    order_sender.blocking_send(receiver).ok()?;
    Some((claim, sender))
}

/// Calls `visit` for each line that is not blank, and returns the number of lines before the end or the first error.
fn visit_lines(mut text: &[u8], mut visit: impl FnMut(u64, &[u8]) -> Result<(), String>) -> (u64, Result<(), String>) {
    let mut line_index = 0;
    while !text.is_empty() {
        let line;
        (line, text) = text.split_at(memchr(b'\n', text).map_or(text.len(), |index| index + 1));
        if line.len() > LINE_BYTES_MAX {
            return (line_index, Err(format!("the line is longer than {LINE_BYTES_MAX} bytes")));
        }
        // Each part of concatenated files may have a byte order mark.
        let line = line.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(line);
        if !line.trim_ascii().is_empty()
            && let Err(message) = visit(line_index, line.trim_ascii_end())
        {
            return (line_index, Err(message));
        }
        line_index += 1;
    }
    (line_index, Ok(()))
}

struct ParsedChunk<Output> {
    output: Output,
    row_ranges: Vec<Range<u64>>,
    permit: Option<BlockPermit>,
    hash: u128,
    line_count: u64,
    line_outcome: Result<(), String>,
    read_outcome: Result<()>,
}

pub struct Chunk<Output> {
    pub output: Output,
    /// The position of each row in its [`JsonLinesFile`]; empty for other sources.
    pub row_ranges: Vec<Range<u64>>,
    /// Covers the memory of `output`.
    pub permit: Option<BlockPermit>,
    /// A hash of the chunk's text.
    pub hash: u128,
    pub first_line_number: u64,
}

/// Dropping it ends the threads.
pub struct ChunkStream<Output> {
    name: String,
    order_receiver: mpsc::Receiver<oneshot::Receiver<Result<ParsedChunk<Output>>>>,
    next_line_number: u64,
    error: Option<FormatError>,
}

impl<Output> ChunkStream<Output> {
    /// The number of the line after the chunks so far.
    pub fn get_next_line_number(&self) -> u64 {
        self.next_line_number
    }

    /// Returns the next chunk. An error comes after every row that precedes it.
    pub async fn next(&mut self) -> Result<Option<Chunk<Output>>> {
        if let Some(error) = self.error.take() {
            return Err(error);
        }
        let Some(receiver) = wait_for_threads(self.order_receiver.recv()).await else {
            return Ok(None);
        };
        let parsed = wait_for_threads(receiver).await.expect("a parser thread catches its panics")?;
        let first_line_number = self.next_line_number;
        self.next_line_number += parsed.line_count;
        self.error = match parsed.line_outcome {
            Ok(()) => parsed.read_outcome.err(),
            Err(message) => Some(FormatError::InvalidLine {
                file_name: self.name.clone(),
                line_number: self.next_line_number,
                message,
            }),
        };
        let ParsedChunk { output, row_ranges, permit, hash, .. } = parsed;
        Ok(Some(Chunk { output, row_ranges, permit, hash, first_line_number }))
    }
}

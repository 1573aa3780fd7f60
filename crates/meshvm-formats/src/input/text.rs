//! Turns a stream of bytes into blocks of whole lines of UTF-8, on a thread of its own.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek};
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use encoding_rs::{Decoder, DecoderResult, Encoding, UTF_8};
use memchr::{memchr, memchr_iter, memrchr, memrchr2};
use tokio::sync::watch;

use super::chunks::CHUNK_BYTES;
use super::quota::QuotaShare;
use super::{LINE_BYTES_MAX, Stream, convert_read_error, peek_prefix};
use crate::conversion::run_conversion;
use crate::{FormatError, Result};

const READ_BYTES: usize = 128 << 10;
/// Under a quota, which does not cover the queue.
const SMALL_READ_BYTES: usize = 8 << 10;
/// Under a quota, a longer block needs a permit, and a longer incomplete line is spooled.
const UNCHARGED_BYTES_MAX: usize = READ_BYTES;
const QUEUED_READ_COUNT_MAX: usize = 8;
/// How long a line of a feed waits for further lines to fill its block.
const FLUSH_DELAY: Duration = Duration::from_millis(300);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const BYTE_ORDER_MARKS: [&[u8]; 3] = [b"\xef\xbb\xbf", b"\xff\xfe", b"\xfe\xff"];

/// Becomes true when a feed is to end after the lines that have arrived.
pub(crate) type StopSignal = watch::Receiver<bool>;

/// Whole lines: the first `spooled_bytes` in `spool`, and then `text`.
#[derive(Default)]
struct Lines {
    spool: Option<File>,
    spooled_bytes: usize,
    text: Vec<u8>,
    /// The first byte of the whole stream that is not white space.
    first_byte: Option<u8>,
}

impl Lines {
    fn spool_text(&mut self, mut text: impl Read, share: &QuotaShare) -> io::Result<()> {
        let spool = self.spool.take().map_or_else(|| tempfile::tempfile_in(&share.quota.spool_directory), Ok)?;
        self.spooled_bytes += io::copy(&mut text, self.spool.insert(spool))? as usize;
        Ok(())
    }

    fn append_to(self, output: &mut Vec<u8>) -> io::Result<()> {
        let start = output.len();
        output.reserve(self.spooled_bytes + self.text.len());
        if let Some(spool) = self.spool {
            output.resize(start + self.spooled_bytes, 0);
            spool.read_exact_at(&mut output[start..], 0).inspect_err(|_| output.truncate(start))?;
        }
        output.extend_from_slice(&self.text);
        Ok(())
    }
}

pub(super) struct TextReader {
    file_name: String,
    quota_share: Option<Arc<QuotaShare>>,
    first_byte: Option<u8>,
    /// `None` marks the end of the text.
    receiver: Receiver<Result<Option<Lines>>>,
    /// Lines that were received and not yet returned, and the outcome that follows them.
    pending_text: Vec<u8>,
    /// These follow `pending_text`. One large buffer would pin megabytes of the allocator during the wait for a permit.
    unjoined_lines: Vec<Lines>,
    unjoined_bytes: usize,
    outcome: Option<Result<()>>,
    /// Present for a feed: a stream whose lines are passed on as they arrive.
    stop_signal: Option<StopSignal>,
    /// Exempts the next block from `FLUSH_DELAY`.
    pub(super) fills_next_block: bool,
}

impl TextReader {
    pub(super) fn spawn(
        file_name: String,
        stream: Stream,
        encoding: Option<&'static Encoding>,
        stop_signal: Option<StopSignal>,
        quota_share: Option<Arc<QuotaShare>>,
    ) -> Self {
        let (sender, receiver) = sync_channel(QUEUED_READ_COUNT_MAX);
        let producer = LineProducer {
            file_name: file_name.clone(),
            sender,
            stop_signal: stop_signal.clone(),
            quota_share: quota_share.clone(),
        };
        std::thread::spawn(move || {
            let outcome = run_conversion(|| producer.send_lines(stream, encoding));
            let _ = producer.sender.send(outcome.map(|()| None));
        });
        Self {
            file_name,
            quota_share,
            first_byte: None,
            receiver,
            pending_text: Vec::new(),
            unjoined_lines: Vec::new(),
            unjoined_bytes: 0,
            outcome: None,
            stop_signal,
            fills_next_block: false,
        }
    }

    /// Returns the first byte that is not white space, without consuming it.
    pub(super) fn peek_first_byte(&mut self) -> Option<u8> {
        while self.first_byte.is_none() && self.unjoined_bytes < READ_BYTES && self.outcome.is_none() {
            self.receive_lines(POLL_INTERVAL);
        }
        self.first_byte
    }

    /// Returns the lines that start within the next `byte_count` bytes, or those that a feed delivers within
    /// `FLUSH_DELAY`. The last block comes with the outcome of the stream.
    pub(super) fn read_block(&mut self, byte_count: usize) -> (Vec<u8>, Option<Result<()>>) {
        // No permit is held during the wait for the stream.
        drop(self.quota_share.as_ref().and_then(|share| share.take_permit()));
        let may_flush = !std::mem::take(&mut self.fills_next_block) && self.stop_signal.is_some();
        let mut flush_deadline: Option<Instant> = None;
        while self.pending_text.len() + self.unjoined_bytes < byte_count && self.outcome.is_none() {
            let spool_start = Instant::now();
            if let Err(error) = self.spool_lines() {
                self.outcome = Some(Err(convert_read_error(&self.file_name, error)));
                break;
            }
            // A slow disk must not shorten the sample of a CSV file.
            flush_deadline = flush_deadline.map(|deadline| deadline + spool_start.elapsed());
            if may_flush && self.pending_text.len() + self.unjoined_bytes > 0 {
                let deadline = *flush_deadline.get_or_insert_with(|| Instant::now() + FLUSH_DELAY);
                if !self.receive_lines(deadline.saturating_duration_since(Instant::now())) {
                    break;
                }
            } else {
                self.receive_lines(POLL_INTERVAL);
            }
        }
        let received_bytes = self.pending_text.len() + self.unjoined_bytes;
        let permit = self.quota_share.as_ref().map(|share| match received_bytes > UNCHARGED_BYTES_MAX {
            true => share.admit_block(received_bytes),
            false => share.admit_uncharged_block(),
        });
        self.join_lines();
        let excess = self.pending_text.get(byte_count - 1..).and_then(|excess| memchr(b'\n', excess));
        let rest = self.pending_text.split_off(excess.map_or(self.pending_text.len(), |index| byte_count + index));
        let block = std::mem::replace(&mut self.pending_text, rest);
        if let Some((share, permit)) = self.quota_share.as_ref().zip(permit) {
            share.finish_block(permit, block.len());
        }
        (block, self.outcome.take_if(|_| self.pending_text.is_empty()))
    }

    fn add_lines(&mut self, lines: Lines) {
        self.unjoined_bytes += lines.spooled_bytes + lines.text.len();
        self.first_byte = lines.first_byte;
        self.unjoined_lines.push(lines);
        if self.quota_share.is_none() {
            self.join_lines();
        }
    }

    /// Moves `unjoined_lines` into one file once they exceed `CHUNK_BYTES`, as the sample of a CSV file does. An error
    /// discards them.
    fn spool_lines(&mut self) -> io::Result<()> {
        let Some(share) = self.quota_share.as_ref().filter(|_| self.unjoined_bytes > CHUNK_BYTES) else {
            return Ok(());
        };
        let mut spooled = Lines::default();
        for lines in self.unjoined_lines.drain(..) {
            if spooled.spool.is_none() {
                (spooled.spool, spooled.spooled_bytes) = (lines.spool, lines.spooled_bytes);
            } else if let Some(mut file) = lines.spool {
                file.rewind()?;
                spooled.spool_text(file, share)?;
            }
            spooled.spool_text(lines.text.as_slice(), share)?;
        }
        self.unjoined_lines.push(spooled);
        Ok(())
    }

    fn join_lines(&mut self) {
        self.pending_text.reserve(std::mem::take(&mut self.unjoined_bytes));
        if let Err(error) = self.unjoined_lines.drain(..).try_for_each(|lines| lines.append_to(&mut self.pending_text))
        {
            self.outcome = Some(Err(convert_read_error(&self.file_name, error)));
        }
    }

    /// Returns false if nothing arrived within `timeout`.
    fn receive_lines(&mut self, timeout: Duration) -> bool {
        let was_stopped = is_stopped(&self.stop_signal);
        match self.receiver.recv_timeout(timeout) {
            Ok(Ok(Some(lines))) => self.add_lines(lines),
            Ok(outcome) => self.outcome = Some(outcome.map(drop)),
            Err(RecvTimeoutError::Timeout) if was_stopped => self.outcome = Some(Err(FormatError::Interrupted)),
            Err(RecvTimeoutError::Timeout) => return false,
            Err(RecvTimeoutError::Disconnected) => panic!("the thread that reads the stream panicked"),
        }
        true
    }
}

fn is_stopped(stop_signal: &Option<StopSignal>) -> bool {
    stop_signal.as_ref().is_some_and(|signal| *signal.borrow())
}

struct LineProducer {
    file_name: String,
    sender: SyncSender<Result<Option<Lines>>>,
    quota_share: Option<Arc<QuotaShare>>,
    stop_signal: Option<StopSignal>,
}

impl LineProducer {
    /// An error discards only the incomplete line before it.
    fn send_lines(&self, stream: Stream, encoding: Option<&'static Encoding>) -> Result<()> {
        let convert_error = |error| convert_read_error(&self.file_name, error);
        let (prefix, mut stream) = peek_prefix(stream, &BYTE_ORDER_MARKS).map_err(convert_error)?;
        let (encoding, mark_length) = Encoding::for_bom(&prefix).unwrap_or((encoding.unwrap_or(UTF_8), 0));
        let mut buffer = vec![0; if self.quota_share.is_some() { SMALL_READ_BYTES } else { READ_BYTES }];
        stream.read_exact(&mut buffer[..mark_length]).map_err(convert_error)?;
        // The parsers validate UTF-8.
        let mut decoder = (encoding != UTF_8).then(|| encoding.new_decoder_without_bom_handling());
        let (mut text, mut line_number, mut first_byte) = (Vec::new(), 1, None);
        let mut lines = Lines::default();
        loop {
            let input = match stream.read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                outcome => &buffer[..outcome.map_err(convert_error)?],
            };
            // A signal to a whole pipeline also ends the writer, possibly within a line.
            let was_stopped = is_stopped(&self.stop_signal);
            let start = text.len();
            let is_valid = append_text(input, decoder.as_mut(), &mut text);
            first_byte = first_byte.or(text[start..].trim_ascii_start().first().copied());
            let lines_end = match input.is_empty() && is_valid && !was_stopped {
                true => Some(text.len()),
                false => find_last_line_end(&text[start..], first_byte == Some(b'{')).map(|end| start + end),
            };
            if let Some(end) = lines_end {
                let rest = text.split_off(end);
                line_number += memchr_iter(b'\n', &text).count() as u64;
                lines.text = std::mem::replace(&mut text, rest);
                lines.first_byte = first_byte;
                if self.sender.send(Ok(Some(std::mem::take(&mut lines)))).is_err() {
                    return Ok(());
                }
            } else if let Some(share) = self.quota_share.as_ref().filter(|_| text.len() > UNCHARGED_BYTES_MAX) {
                lines.spool_text(text.drain(..).as_slice(), share).map_err(convert_error)?;
            }
            let message = if was_stopped {
                return Err(FormatError::Interrupted);
            } else if !is_valid {
                format!("the text is not valid {}; pass the file's encoding with --encoding", encoding.name())
            } else if lines.spooled_bytes + text.len() > LINE_BYTES_MAX {
                format!("the line is longer than {LINE_BYTES_MAX} bytes")
            } else if input.is_empty() {
                return Ok(());
            } else {
                continue;
            };
            return Err(FormatError::InvalidLine { file_name: self.file_name.clone(), line_number, message });
        }
    }
}

/// Appends `input`, which is empty at the end of the stream. Returns false at a malformed sequence.
fn append_text(input: &[u8], decoder: Option<&mut Decoder>, text: &mut Vec<u8>) -> bool {
    let Some(decoder) = decoder else {
        text.extend_from_slice(input);
        return true;
    };
    let start = text.len();
    text.resize(start + decoder.max_utf8_buffer_length_without_replacement(input.len()).expect("input is short"), 0);
    let (result, _, length) = decoder.decode_to_utf8_without_replacement(input, &mut text[start..], input.is_empty());
    text.truncate(start + length);
    result == DecoderResult::InputEmpty
}

/// A CR alone ends a line of CSV, but is white space in JSON. One at the end of `text` may be half of a CRLF.
fn find_last_line_end(text: &[u8], is_json: bool) -> Option<usize> {
    let index =
        if is_json { memrchr(b'\n', text) } else { memrchr2(b'\n', b'\r', text.strip_suffix(b"\r").unwrap_or(text)) };
    index.map(|index| index + 1)
}

//! Frames: a little-endian `u32` body length, the CRC-32 of the body, and a postcard body.
//!
//! A payload is copied once on each side, between the message and a buffer that holds many frames. Buffers are
//! borrowed from a per-thread pool while they hold data, so an idle connection owns none.

use std::cell::RefCell;
use std::future::poll_fn;
use std::mem;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

use crate::TransportError;
use crate::transfer::TransferClock;

/// The maximum length of a frame's body between a client and a node.
pub const FRAME_BYTES_MAX: usize = 64 << 20;
/// The same between two nodes. It exceeds the limit of a log record, so a leader can send every entry that it has stored.
pub(crate) const PEER_FRAME_BYTES_MAX: usize = 2 << 30;
const HEADER_BYTES: usize = 8;
/// Large enough to amortize a system call, and small enough to stay in the L2 cache.
const BUFFER_BYTES: usize = 256 << 10;
const POOLED_BUFFER_BYTES_MAX: usize = 2 << 20;
const POOLED_BUFFER_COUNT_MAX: usize = 4;

pub type ReadHalf = Box<dyn AsyncRead + Send + Unpin>;
pub type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

thread_local! {
    static BUFFER_POOL: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

fn acquire_buffer(buffer: &mut Vec<u8>) {
    if buffer.capacity() == 0 {
        *buffer = BUFFER_POOL.with_borrow_mut(Vec::pop).unwrap_or_else(|| Vec::with_capacity(BUFFER_BYTES));
    }
}

fn release_buffer(buffer: &mut Vec<u8>) {
    let mut buffer = mem::take(buffer);
    buffer.clear();
    BUFFER_POOL.with_borrow_mut(|pool| {
        if pool.len() < POOLED_BUFFER_COUNT_MAX && (1..=POOLED_BUFFER_BYTES_MAX).contains(&buffer.capacity()) {
            pool.push(buffer);
        }
    });
}

pub struct FrameReader {
    stream: ReadHalf,
    buffer: Vec<u8>,
    /// The offset in `buffer` of the first frame that is not decoded yet.
    offset: usize,
    pub(crate) length_max: usize,
}

impl FrameReader {
    pub fn new(stream: ReadHalf) -> Self {
        Self { stream, buffer: Vec::new(), offset: 0, length_max: FRAME_BYTES_MAX }
    }

    /// Waits for the next frame. Cancelling the future loses no data.
    pub async fn read<T: DeserializeOwned>(&mut self) -> Result<T, TransportError> {
        loop {
            if let Some((message, _)) = self.decode_buffered()? {
                return Ok(message);
            }
            self.fill_buffer().await?;
        }
    }

    /// Returns the next frame and its length in bytes, if it has arrived completely.
    pub fn decode_buffered<T: DeserializeOwned>(&mut self) -> Result<Option<(T, usize)>, TransportError> {
        let Some((length, expected)) = self.parse_header() else { return Ok(None) };
        if length > self.length_max {
            return Err(TransportError::FrameTooLarge { length, length_max: self.length_max });
        }
        let Some(body) = self.buffer[self.offset + HEADER_BYTES..].get(..length) else { return Ok(None) };
        let actual = crc32fast::hash(body);
        if actual != expected {
            return Err(TransportError::ChecksumMismatch { length, expected, actual });
        }
        let (message, rest) =
            postcard::take_from_bytes(body).map_err(|error| TransportError::Malformed(error.to_string()))?;
        if !rest.is_empty() {
            return Err(TransportError::Malformed(format!("{} of its {length} bytes are unused", rest.len())));
        }
        self.offset += HEADER_BYTES + length;
        if self.offset == self.buffer.len() {
            self.offset = 0;
            release_buffer(&mut self.buffer);
        }
        Ok(Some((message, HEADER_BYTES + length)))
    }

    /// Waits for more bytes. Call it when [`Self::decode_buffered`] has returned `None`.
    pub async fn fill_buffer(&mut self) -> Result<(), TransportError> {
        self.reserve_capacity();
        match poll_fn(|context| self.poll_read(context)).await? {
            0 => Err(TransportError::Closed),
            _ => Ok(()),
        }
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.buffer.len() - self.offset
    }

    fn parse_header(&self) -> Option<(usize, u32)> {
        let header = u64::from_le_bytes(*self.buffer[self.offset..].first_chunk()?);
        Some((header as u32 as usize, (header >> 32) as u32))
    }

    /// Moves a partial frame to the front. The buffer grows with the bytes that arrived, not with a claimed length.
    fn reserve_capacity(&mut self) {
        self.buffer.drain(..mem::take(&mut self.offset));
        if let Some((length, _)) = self.parse_header()
            && self.buffer.len() == self.buffer.capacity()
        {
            let missing_bytes = (HEADER_BYTES + length).saturating_sub(self.buffer.len());
            self.buffer.reserve_exact(missing_bytes.clamp(1, 7 * self.buffer.len()));
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<std::io::Result<usize>> {
        acquire_buffer(&mut self.buffer);
        let poll = pin!(self.stream.read_buf(&mut self.buffer)).poll(context);
        if self.buffer.is_empty() {
            release_buffer(&mut self.buffer);
        }
        poll
    }
}

pub struct FrameWriter {
    stream: WriteHalf,
    buffer: Vec<u8>,
    pub(crate) length_max: usize,
    /// Shared with the `ObservedSocket` below `stream`, if there is one.
    pub(crate) transfer_clock: TransferClock,
}

impl FrameWriter {
    pub fn new(stream: WriteHalf) -> Self {
        Self { stream, buffer: Vec::new(), length_max: FRAME_BYTES_MAX, transfer_clock: TransferClock::default() }
    }

    /// Buffers one frame and returns its length in bytes. After an error, the writer is unchanged and still usable.
    pub fn push<T: Serialize>(&mut self, message: &T) -> Result<usize, TransportError> {
        acquire_buffer(&mut self.buffer);
        let start = self.buffer.len();
        self.encode_frame(message).inspect_err(|_| self.buffer.truncate(start))
    }

    fn encode_frame<T: Serialize>(&mut self, message: &T) -> Result<usize, TransportError> {
        let start = self.buffer.len();
        self.buffer.extend_from_slice(&[0; HEADER_BYTES]);
        postcard::to_io(message, &mut self.buffer).map_err(|error| TransportError::Malformed(error.to_string()))?;
        let (header, body) = self.buffer[start..].split_at_mut(HEADER_BYTES);
        if body.len() > self.length_max {
            return Err(TransportError::FrameTooLarge { length: body.len(), length_max: self.length_max });
        }
        header.copy_from_slice(&(body.len() as u64 | u64::from(crc32fast::hash(body)) << 32).to_le_bytes());
        Ok(HEADER_BYTES + body.len())
    }

    /// Whether enough is buffered that [`Self::flush`] should come before the next [`Self::push`].
    pub fn is_full(&self) -> bool {
        self.buffer.len() >= BUFFER_BYTES
    }

    /// Writes the buffered frames. If the future is cancelled, the connection must be dropped.
    pub async fn flush(&mut self) -> Result<(), TransportError> {
        self.flush_with_progress(|| ()).await
    }

    /// Like [`Self::flush`], but fails once the stream has taken no bytes for `idle_timeout`.
    pub async fn flush_until_stalled(&mut self, idle_timeout: Duration) -> Result<(), TransportError> {
        let (clock, mut idle_start) = (TransferClock::default(), Instant::now());
        let mut flush = pin!(self.flush_with_progress(|| clock.record_transfer()));
        loop {
            match (timeout_at(idle_start + idle_timeout, &mut flush).await, clock.get_last_time()) {
                (Ok(outcome), _) => return outcome,
                (Err(_), Some(write_time)) if write_time > idle_start => idle_start = write_time,
                (Err(elapsed), _) => return Err(std::io::Error::from(elapsed).into()),
            }
        }
    }

    /// Like [`Self::flush`], and calls `on_partial_write` after each write that leaves bytes in the buffer.
    pub(crate) async fn flush_with_progress(&mut self, on_partial_write: impl Fn()) -> Result<(), TransportError> {
        let mut rest = &self.buffer[..];
        while !rest.is_empty() {
            if self.stream.write_buf(&mut rest).await? == 0 {
                return Err(std::io::Error::from(std::io::ErrorKind::WriteZero).into());
            } else if !rest.is_empty() {
                on_partial_write();
            }
        }
        release_buffer(&mut self.buffer);
        Ok(self.stream.flush().await?)
    }

    /// Writes one frame at once.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), TransportError> {
        self.push(message)?;
        self.flush().await
    }

    pub(crate) fn push_unframed(&mut self, bytes: &[u8]) {
        acquire_buffer(&mut self.buffer);
        self.buffer.extend_from_slice(bytes);
    }
}

#[tokio::test]
async fn only_a_write_that_leaves_bytes_reports_progress() {
    let ((stream, mut peer), write_count) = (tokio::io::duplex(100), std::cell::Cell::new(0));
    let mut writer = FrameWriter::new(Box::new(stream));
    for (length, expected) in [(100, 0), (250, 2)] {
        writer.push_unframed(&vec![0; length]);
        let mut buffer = vec![1; length];
        let flush = writer.flush_with_progress(|| write_count.set(write_count.get() + 1));
        let (outcome, _) = tokio::join!(flush, peer.read_exact(&mut buffer));
        assert_eq!((outcome.is_ok(), write_count.get(), buffer), (true, expected, vec![0; length]));
    }
}

#[tokio::test]
async fn flush_times_out_only_without_progress() {
    const IDLE_TIMEOUT: Duration = Duration::from_millis(200);
    let (stream, mut peer) = tokio::io::duplex(100);
    let mut writer = FrameWriter::new(Box::new(stream));
    writer.push_unframed(&[0; 3000]);
    let read_slowly = async {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT / 10).await;
            peer.read_exact(&mut [0; 100]).await.unwrap();
        }
    };
    // After a pause of this process, the read precedes the timeout.
    tokio::select! {
        biased;
        _ = read_slowly => {}
        outcome = writer.flush_until_stalled(IDLE_TIMEOUT) => outcome.unwrap(),
    }
    peer.read_exact(&mut [0; 100]).await.unwrap();
    writer.push_unframed(&[0; 200]);
    assert!(writer.flush_until_stalled(IDLE_TIMEOUT).await.is_err());
}

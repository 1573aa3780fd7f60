//! Finds the end of an upload's connection behind its unread bytes. A shard refuses a late batch unless its sender is alive,
//! but the sender of an upload's batches is this node. So an import that has stalled reads ahead before its next batch.
//! So does a new one: its connection may have waited for any time, in the accept queue of a paused node or in a proxy.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes};
use futures_util::stream::Fuse;
use futures_util::{FutureExt, StreamExt};
use meshvm_client::SourceCheck;
use meshvm_transport::ReadWaitClock;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::error::ApiError;

/// An import has stalled once its connection has not been polled for this long.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A wait for the client is interrupted this often, so that a longer gap shows a pause of the process.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// More than the socket buffers of both ends. Linux's defaults allow 4 MiB and 32 MiB.
const READ_AHEAD_BYTES: usize = 48 << 20;
/// The same for a new upload. Linux enlarges a receive buffer from 128 KiB only as it is read.
const INITIAL_BACKLOG_BYTES: usize = 5 << 20;
/// How long a read-ahead waits for the client in total. The time to decode its frames does not count.
const READ_AHEAD_TIMEOUT: Duration = Duration::from_secs(1);
/// Only this many stalls restart one read-ahead, so that it ends under any series of pauses.
const RESTART_COUNT_MAX: usize = 4;
/// After the first stall, the wait is extended by that time whenever it has brought this many bytes, as a backlog on a slow link does.
const EXTENSION_BYTES_MIN: usize = 64 << 10;
const EXTENDED_READ_AHEAD_TIMEOUT: Duration = Duration::from_secs(10);
/// A client is a slow feed once the wait for its next `SLOW_FEED_BYTES` exceeds this. Its first row is due within a second.
const SLOW_FEED_TIMEOUT: Duration = Duration::from_millis(500);
const SLOW_FEED_BYTES: usize = 256 << 10;
/// Lets the server see an end of the connection that follows the body.
const DISCONNECT_DELAY: Duration = Duration::from_millis(100);
/// The same before the first batch, where it delays imports that have not stalled.
const INITIAL_DISCONNECT_DELAY: Duration = Duration::from_millis(5);
const SPOOL_FRAME_BYTES: u64 = 256 << 10;
/// The spools of a node together take at most this fraction of the free space.
const FREE_SPACE_DIVISOR: u64 = 8;

pub(crate) struct SpoolQuota {
    directory: PathBuf,
    used_bytes: AtomicU64,
}

impl SpoolQuota {
    pub(crate) fn new(directory: PathBuf) -> Self {
        Self { directory, used_bytes: AtomicU64::new(0) }
    }

    fn has_room(&self) -> bool {
        rustix::fs::statvfs(&self.directory)
            .is_ok_and(|status| self.used_bytes.load(Relaxed) < status.f_bavail * status.f_frsize / FREE_SPACE_DIVISOR)
    }
}

struct Segment<'a> {
    quota: &'a SpoolQuota,
    file: Arc<File>,
    read_offset: u64,
    length: u64,
}

impl Drop for Segment<'_> {
    fn drop(&mut self) {
        self.quota.used_bytes.fetch_sub(self.length, Relaxed);
    }
}

/// A queue of bytes in unnamed files.
struct Spool<'a> {
    quota: &'a SpoolQuota,
    segments: VecDeque<Segment<'a>>,
    #[cfg(test)]
    write_count: usize,
}

impl Spool<'_> {
    async fn push_frame(&mut self, frame: Bytes) -> Result<(), ApiError> {
        #[cfg(test)]
        {
            self.write_count += 1;
        }
        // A segment that is being read gets no more frames, so that it is freed.
        if self.segments.back().is_none_or(|segment| segment.read_offset > 0) {
            let directory = self.quota.directory.clone();
            let file = Arc::new(access_file(move || tempfile::tempfile_in(directory)).await?);
            self.segments.push_back(Segment { quota: self.quota, file, read_offset: 0, length: 0 });
        }
        let segment = self.segments.back_mut().expect("`segments` is not empty");
        let (file, offset) = (segment.file.clone(), segment.length);
        segment.length += frame.len() as u64;
        self.quota.used_bytes.fetch_add(frame.len() as u64, Relaxed);
        access_file(move || file.write_all_at(&frame, offset)).await
    }

    async fn pop_frame(&mut self) -> Result<Option<Bytes>, ApiError> {
        let Some(segment) = self.segments.front_mut() else { return Ok(None) };
        let (file, offset) = (segment.file.clone(), segment.read_offset);
        let mut frame = vec![0; (segment.length - offset).min(SPOOL_FRAME_BYTES) as usize];
        segment.read_offset += frame.len() as u64;
        if segment.read_offset == segment.length {
            self.segments.pop_front();
        }
        access_file(move || file.read_exact_at(&mut frame, offset).map(|()| Some(frame.into()))).await
    }
}

async fn access_file<T: Send + 'static>(
    operation: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, ApiError> {
    let outcome = spawn_blocking(operation).await.map_err(ApiError::internal)?;
    outcome.map_err(|error| ApiError::internal(format!("cannot use the temporary file of the request body: {error}")))
}

fn describe_body_error(error: axum::Error) -> ApiError {
    ApiError::invalid(format!("cannot read the request body: {error}"))
}

/// Tells a slow feed from the backlog of a connection, which arrives at the rate of its link.
#[derive(Default)]
struct SlowFeedDetector {
    byte_count: usize,
    wait_time: Duration,
}

impl SlowFeedDetector {
    fn record_wait(&mut self, wait_time: Duration, byte_count: usize) {
        self.wait_time += wait_time;
        self.byte_count += byte_count;
        if self.byte_count >= SLOW_FEED_BYTES {
            *self = Self::default();
        }
    }

    fn is_slow(&self) -> bool {
        self.wait_time >= SLOW_FEED_TIMEOUT
    }
}

pub(crate) struct BodyForwarder<'a> {
    frames: Fuse<BodyDataStream>,
    spool: Spool<'a>,
    /// The frame that waits for the import, which precedes `spool`.
    next_frame: Option<Bytes>,
    /// When the connection was last polled.
    read_at: Instant,
    /// Whether the import has stalled since the last read-ahead.
    has_stalled: bool,
    wait_clock: ReadWaitClock,
    slow_feed_detector: SlowFeedDetector,
}

impl<'a> BodyForwarder<'a> {
    pub(crate) fn new(body: Body, wait_clock: ReadWaitClock, quota: &'a SpoolQuota) -> Self {
        Self {
            frames: body.into_data_stream().fuse(),
            spool: Spool {
                quota,
                segments: VecDeque::new(),
                #[cfg(test)]
                write_count: 0,
            },
            next_frame: None,
            read_at: Instant::now(),
            has_stalled: false,
            wait_clock,
            slow_feed_detector: SlowFeedDetector::default(),
        }
    }

    /// Sends the frames and then `None`, and answers `checks`. Returns only after a failure.
    pub(crate) async fn forward_frames(
        mut self,
        sender: mpsc::Sender<Option<Bytes>>,
        mut checks: mpsc::UnboundedReceiver<SourceCheck>,
    ) -> Result<Infallible, ApiError> {
        let (mut is_end_sent, mut is_first_check) = (false, true);
        loop {
            if self.next_frame.is_none() {
                self.take_spooled_frame().await?;
            }
            let needs_frame = self.next_frame.is_none() && !self.frames.is_done();
            let wait_start = self.wait_clock.get_wait_time();
            tokio::select! {
                outcome = timeout(POLL_INTERVAL, self.frames.next()), if needs_frame => {
                    self.next_frame = outcome.unwrap_or_default().transpose().map_err(describe_body_error)?;
                    let wait_time = self.wait_clock.get_wait_time() - wait_start;
                    self.slow_feed_detector.record_wait(wait_time, self.next_frame.as_ref().map_or(0, Bytes::len));
                    self.note_poll();
                }
                Ok(permit) = sender.reserve(), if !needs_frame && !is_end_sent => {
                    is_end_sent = self.next_frame.is_none();
                    permit.send(self.next_frame.take());
                }
                Some(check) = checks.recv() => {
                    if needs_frame {
                        self.note_poll();
                    }
                    // After the end of the body, the server itself sees the end of the connection.
                    self.has_stalled |= !self.frames.is_done() && self.read_at.elapsed() >= STALL_TIMEOUT;
                    if self.has_stalled {
                        self.read_ahead(DISCONNECT_DELAY).await?;
                    } else if is_first_check && !self.frames.is_done() {
                        self.read_ahead(INITIAL_DISCONNECT_DELAY).await?;
                    }
                    is_first_check = false;
                    let _ = check.send(());
                }
                else => return std::future::pending().await,
            }
        }
    }

    fn note_poll(&mut self) {
        self.has_stalled |= self.read_at.elapsed() >= STALL_TIMEOUT;
        self.read_at = Instant::now();
    }

    /// Also reads the connection, whose frames are smaller, so the spool shrinks. An empty spool is not refilled.
    async fn take_spooled_frame(&mut self) -> Result<(), ApiError> {
        self.next_frame = self.spool.pop_frame().await?;
        if !self.spool.segments.is_empty() {
            if let Some(Some(frame)) = self.frames.next().now_or_never() {
                self.spool.push_frame(frame.map_err(describe_body_error)?).await?;
            }
            self.note_poll();
        }
        Ok(())
    }

    /// Reads all that a dead client can have left in the connection. Without a stall, a slow feed has left nothing.
    async fn read_ahead(&mut self, disconnect_delay: Duration) -> Result<(), ApiError> {
        // With a write for each small frame, the next frame would always be ready, and `wait_time` would not grow.
        const WRITE_BYTES_MIN: usize = 64 << 10;
        let (mut byte_count, mut wait_time, mut buffer) = (0, Duration::ZERO, Vec::new());
        let (mut started_at, mut stall_count) = (Instant::now(), 0);
        let (mut wait_time_max, mut extension_offset) = (READ_AHEAD_TIMEOUT, 0);
        loop {
            self.note_poll();
            if std::mem::take(&mut self.has_stalled) && stall_count < RESTART_COUNT_MAX {
                stall_count += 1;
                (byte_count, wait_time, started_at) = (0, Duration::ZERO, Instant::now());
                (wait_time_max, extension_offset) = (READ_AHEAD_TIMEOUT, 0);
            }
            if stall_count == 1 && wait_time >= wait_time_max && byte_count - extension_offset >= EXTENSION_BYTES_MIN {
                wait_time_max = EXTENDED_READ_AHEAD_TIMEOUT.min(wait_time + READ_AHEAD_TIMEOUT);
                extension_offset = byte_count;
            }
            // A live client that sends faster than this node decodes causes no wait.
            let has_passed_backlog = byte_count >= INITIAL_BACKLOG_BYTES && started_at.elapsed() >= READ_AHEAD_TIMEOUT;
            if (stall_count != 1 && has_passed_backlog) || (stall_count == 0 && self.slow_feed_detector.is_slow()) {
                break;
            }
            if byte_count >= READ_AHEAD_BYTES || wait_time >= wait_time_max || !self.spool.quota.has_room() {
                break;
            }
            let wait_start = self.wait_clock.get_wait_time();
            let outcome = timeout(POLL_INTERVAL, self.frames.next()).await;
            let frame_wait_time = self.wait_clock.get_wait_time() - wait_start;
            wait_time += frame_wait_time;
            self.slow_feed_detector.record_wait(frame_wait_time, 0);
            let Ok(frame) = outcome else { continue };
            let Some(frame) = frame.transpose().map_err(describe_body_error)? else {
                sleep(disconnect_delay).await;
                break;
            };
            byte_count += frame.len();
            self.slow_feed_detector.record_wait(Duration::ZERO, frame.len());
            buffer.extend_from_slice(&frame);
            if buffer.len() >= WRITE_BYTES_MIN {
                self.spool.push_frame(std::mem::take(&mut buffer).into()).await?;
            }
        }
        if buffer.is_empty() { Ok(()) } else { self.spool.push_frame(buffer.into()).await }
    }
}

#[tokio::test]
async fn check_reads_ahead_after_a_pause_of_the_process() {
    let directory = tempfile::tempdir().unwrap();
    let quota = SpoolQuota::new(directory.path().to_owned());
    let (body_sender, mut body_frames) = mpsc::unbounded_channel::<io::Result<Bytes>>();
    let body = Body::from_stream(futures_util::stream::poll_fn(move |context| body_frames.poll_recv(context)));
    let ((frame_sender, _frames), (check_sender, checks)) = (mpsc::channel(1), mpsc::unbounded_channel());
    let send_check = async {
        std::thread::sleep(STALL_TIMEOUT);
        for frame in [Ok("a".into()), Ok("b".into()), Ok("c".into()), Err(io::ErrorKind::UnexpectedEof.into())] {
            body_sender.send(frame).unwrap();
        }
        let (check, answer) = tokio::sync::oneshot::channel();
        check_sender.send(check).unwrap();
        answer.await
    };
    tokio::select! {
        biased;
        Err(_) = BodyForwarder::new(body, ReadWaitClock::default(), &quota).forward_frames(frame_sender, checks) => {}
        _ = send_check => panic!("the check was answered although the connection had ended"),
    }
}

#[tokio::test]
async fn read_ahead_writes_small_frames_together() {
    let directory = tempfile::tempdir().unwrap();
    let quota = SpoolQuota::new(directory.path().to_owned());
    let rows = Vec::from_iter((0..10_000).map(|index| Bytes::from(format!("{index:039}\n"))));
    let body = Body::from_stream(futures_util::stream::iter(rows.clone()).map(io::Result::Ok));
    let mut forwarder = BodyForwarder::new(body, ReadWaitClock::default(), &quota);
    assert!(forwarder.read_ahead(Duration::ZERO).await.is_ok());
    assert!(forwarder.spool.write_count < 10, "{} writes", forwarder.spool.write_count);
    let mut spooled = Vec::new();
    while let Ok(Some(frame)) = forwarder.spool.pop_frame().await {
        spooled.extend_from_slice(&frame);
    }
    assert!(spooled == rows.concat());
}

/// Returns how many frames a new upload has read when it answers its first check. The body has no end, and its frames of
/// `frame_bytes` arrive 50 ms apart.
#[cfg(test)]
async fn count_frames_before_first_answer(frame_bytes: usize) -> u64 {
    let directory = tempfile::tempdir().unwrap();
    let (quota, frame_count) = (SpoolQuota::new(directory.path().to_owned()), Arc::new(AtomicU64::new(0)));
    let body =
        Body::from_stream(futures_util::stream::repeat(frame_count.clone()).then(move |frame_count| async move {
            sleep(Duration::from_millis(50)).await;
            frame_count.fetch_add(1, Relaxed);
            io::Result::Ok(vec![b'\n'; frame_bytes])
        }));
    let ((frame_sender, _frames), (check_sender, checks)) = (mpsc::channel(1), mpsc::unbounded_channel());
    let (check, answer) = tokio::sync::oneshot::channel();
    check_sender.send(check).unwrap();
    tokio::select! {
        _ = BodyForwarder::new(body, ReadWaitClock::default(), &quota).forward_frames(frame_sender, checks) => panic!("the body has failed"),
        _ = answer => frame_count.load(Relaxed),
    }
}

#[tokio::test]
async fn first_read_ahead_is_short_only_for_a_slow_feed() {
    // A pause of this process counts as a stall, and shifts the frames, so one undisturbed attempt suffices.
    for (frame_bytes, expected) in [(40, 1..=11), (SLOW_FEED_BYTES, 13..=u64::MAX)] {
        let mut frame_counts = Vec::new();
        while !frame_counts.last().is_some_and(|count| expected.contains(count)) {
            assert!(frame_counts.len() < 10, "{frame_counts:?} frames of {frame_bytes} bytes");
            frame_counts.push(count_frames_before_first_answer(frame_bytes).await);
        }
    }
}

#[tokio::test]
async fn read_ahead_after_a_stall_follows_a_backlog_on_a_slow_link() {
    let directory = tempfile::tempdir().unwrap();
    let quota = SpoolQuota::new(directory.path().to_owned());
    for (frame_bytes, frame_count, expected) in [(EXTENSION_BYTES_MIN, 40, true), (40, 160, false)] {
        let frames = futures_util::stream::iter(0..frame_count).then(move |_| async move {
            sleep(Duration::from_millis(50)).await;
            io::Result::Ok(vec![b'\n'; frame_bytes])
        });
        let mut forwarder = BodyForwarder::new(Body::from_stream(frames), ReadWaitClock::default(), &quota);
        forwarder.has_stalled = true;
        assert!(forwarder.read_ahead(Duration::ZERO).await.is_ok());
        assert_eq!(forwarder.frames.is_done(), expected, "frames of {frame_bytes} bytes");
    }
}

#[tokio::test]
async fn read_ahead_ends_despite_repeated_pauses() {
    const PAUSE_COUNT_MAX: u64 = 10;
    let directory = tempfile::tempdir().unwrap();
    let (quota, pause_count) = (SpoolQuota::new(directory.path().to_owned()), Arc::new(AtomicU64::new(0)));
    let frames = futures_util::stream::repeat(pause_count.clone()).map(|pause_count| {
        assert!(pause_count.fetch_add(1, Relaxed) < PAUSE_COUNT_MAX, "each pause restarts the read-ahead");
        std::thread::sleep(STALL_TIMEOUT);
        io::Result::Ok(vec![b'\n'; EXTENSION_BYTES_MIN])
    });
    let mut forwarder = BodyForwarder::new(Body::from_stream(frames), ReadWaitClock::default(), &quota);
    assert!(forwarder.read_ahead(Duration::ZERO).await.is_ok());
    assert!(pause_count.load(Relaxed) > 2, "a second pause must restart the read-ahead");
}

#[tokio::test]
async fn spool_empties_although_a_frame_is_always_ready() {
    let directory = tempfile::tempdir().unwrap();
    let quota = SpoolQuota::new(directory.path().to_owned());
    let body = Body::from_stream(futures_util::stream::repeat("row\n").map(io::Result::Ok));
    let mut forwarder = BodyForwarder::new(body, ReadWaitClock::default(), &quota);
    assert!(forwarder.spool.push_frame(vec![b'\n'; 3 * SPOOL_FRAME_BYTES as usize].into()).await.is_ok());
    for _ in 0..4 {
        assert!(forwarder.take_spooled_frame().await.is_ok());
    }
    assert_eq!(forwarder.spool.segments.len(), 0);
}

/// Otherwise repeated pauses would starve a live feed.
#[tokio::test]
async fn read_ahead_after_a_second_stall_ends_before_a_backlog_on_a_slow_link() {
    let directory = tempfile::tempdir().unwrap();
    let quota = SpoolQuota::new(directory.path().to_owned());
    let frames = futures_util::stream::iter(0..60).then(|index| async move {
        if index == 1 {
            std::thread::sleep(STALL_TIMEOUT);
        }
        sleep(Duration::from_millis(50)).await;
        io::Result::Ok(vec![b'\n'; EXTENSION_BYTES_MIN])
    });
    let mut forwarder = BodyForwarder::new(Body::from_stream(frames), ReadWaitClock::default(), &quota);
    forwarder.has_stalled = true;
    assert!(forwarder.read_ahead(Duration::ZERO).await.is_ok());
    assert!(!forwarder.frames.is_done());
}

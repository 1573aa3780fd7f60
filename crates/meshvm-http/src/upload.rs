//! The body of an import. It counts as one of the node's few concurrent uploads only while it needs their memory, so
//! slow feeds delay nothing. Fast ones take turns.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, BodyDataStream, Bytes};
use futures_util::{Stream, TryStreamExt, stream};
use meshvm_client::ImportProgress;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, timeout_at};

/// A body needs a permit once it has delivered this much since an interval in which its rows were stored.
const UNADMITTED_BYTES_MAX: usize = 256 << 10;
const INTERVAL: Duration = Duration::from_secs(1);

struct Upload {
    body: BodyDataStream,
    uploads: Arc<Semaphore>,
    progress: ImportProgress,
    permit: PermitSlot,
    interval_end: Instant,
    record_count: u64,
    byte_count: usize,
}

/// The handler keeps it until the last row is stored, which is after the end of the body.
pub(crate) type PermitSlot = Arc<tokio::sync::Mutex<Option<OwnedSemaphorePermit>>>;

pub(crate) fn admit_body(
    body: Body,
    uploads: Arc<Semaphore>,
    progress: ImportProgress,
    permit: PermitSlot,
) -> impl Stream<Item = io::Result<Bytes>> + Send + Unpin {
    let (body, interval_end) = (body.into_data_stream(), Instant::now() + INTERVAL);
    let upload = Upload { body, uploads, progress, permit, interval_end, record_count: 0, byte_count: 0 };
    Box::pin(stream::try_unfold(upload, async |mut upload| Ok(upload.read_frame().await?.map(|frame| (frame, upload)))))
}

impl Upload {
    async fn read_frame(&mut self) -> io::Result<Option<Bytes>> {
        let mut permit = self.permit.lock().await;
        let frame = loop {
            if Instant::now() >= self.interval_end {
                self.interval_end = Instant::now() + INTERVAL;
                *permit = None;
                if std::mem::replace(&mut self.record_count, self.progress.record_count()) < self.record_count {
                    self.byte_count = 0;
                }
            }
            if let Ok(frame) = timeout_at(self.interval_end, self.body.try_next()).await {
                break frame.map_err(io::Error::other)?;
            }
        };
        self.byte_count += frame.as_ref().map_or(0, Bytes::len);
        if self.byte_count > UNADMITTED_BYTES_MAX && permit.is_none() {
            *permit = Some(self.uploads.clone().acquire_owned().await.expect("the semaphore is never closed"));
        }
        Ok(frame)
    }
}

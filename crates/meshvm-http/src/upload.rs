//! The body of an import. Each import has two threads, so their number is limited. Lasting imports, such as feeds, have a
//! limit of their own, and so delay no other.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use axum::body::Bytes;
use futures_util::{Stream, StreamExt, stream};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use tokio::time::sleep;

const NEW_IMPORT_COUNT_MAX: usize = 64;
pub(crate) const LASTING_IMPORT_COUNT_MAX: usize = 256;
/// An import that is older is lasting.
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// Beyond `LASTING_IMPORT_COUNT_MAX`, an import is refused once so many checks have found it waiting for its client.
const IDLE_CHECK_COUNT_MAX: usize = 20;

pub(crate) struct ImportSlots {
    new_imports: Semaphore,
    lasting_imports: Semaphore,
}

impl ImportSlots {
    pub(crate) fn new() -> Self {
        Self {
            new_imports: Semaphore::new(NEW_IMPORT_COUNT_MAX),
            lasting_imports: Semaphore::new(LASTING_IMPORT_COUNT_MAX),
        }
    }

    pub(crate) async fn acquire_slot(&self) -> SemaphorePermit<'_> {
        self.new_imports.acquire().await.expect("the semaphore is never closed")
    }

    /// Exchanges `slot` for that of a lasting import. Returns only if there is none, and the client is slow.
    pub(crate) async fn wait_for_refusal<'a>(&'a self, slot: &mut SemaphorePermit<'a>, body: &BodyState) {
        let mut idle_count = 0;
        while idle_count < IDLE_CHECK_COUNT_MAX {
            sleep(CHECK_INTERVAL).await;
            if let Ok(lasting_slot) = self.lasting_imports.try_acquire() {
                *slot = lasting_slot;
                return std::future::pending().await;
            }
            idle_count += usize::from(body.is_waiting_for_client.load(Relaxed));
        }
    }
}

#[derive(Default)]
pub(crate) struct BodyState {
    is_waiting_for_client: AtomicBool,
    has_text: AtomicBool,
    /// A line break, or a byte that only a binary format has.
    has_control_byte: AtomicBool,
}

impl BodyState {
    /// The frames end with `None`. They fail if the sender is dropped earlier, so a silent client keeps no thread after
    /// its response.
    pub(crate) fn observe_body(
        self: Arc<Self>,
        mut frames: mpsc::Receiver<Option<Bytes>>,
    ) -> impl Stream<Item = io::Result<Bytes>> + Send + Unpin {
        stream::poll_fn(move |context| {
            let frame = frames
                .poll_recv(context)
                .map(|frame| frame.ok_or_else(|| io::Error::from(io::ErrorKind::ConnectionAborted)).transpose());
            self.is_waiting_for_client.store(frame.is_pending(), Relaxed);
            if let Poll::Ready(Some(Ok(bytes))) = &frame
                && !self.has_control_byte.load(Relaxed)
            {
                self.has_text.fetch_or(!bytes.trim_ascii().is_empty(), Relaxed);
                self.has_control_byte.store(bytes.iter().any(|&byte| byte < b' ' && byte != b'\t'), Relaxed);
            }
            frame
        })
        .fuse()
    }

    pub(crate) fn is_unterminated_line(&self) -> bool {
        self.has_text.load(Relaxed) && !self.has_control_byte.load(Relaxed)
    }
}

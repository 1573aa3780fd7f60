//! Serves the caller's HTTP routes, and limits the connections whose clients have stopped reading.

use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::{Arc, LazyLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use meshvm_transport::{HttpStream, ReadWaitClock, TransportError, WriteHalf};
use tokio::io::AsyncWrite;
use tokio::runtime::Runtime;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinSet;
use tokio::time::{Sleep, sleep};

use crate::connection_slots::Slot;
use crate::http_disconnect::{SharedReader, observe_body_end};

/// A connection is stalled once a write has waited for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// What a connection buffers in each direction.
const BUFFER_BYTES_MAX: usize = 128 << 10;
/// A stalled response holds its buffers and a temporary file, or one record or result.
const BUDGET_BYTES_PER_STALL: usize = 8 << 20;

/// Keeps HTTP off the threads that carry the node's own traffic. Started by the first connection.
static RUNTIME: LazyLock<io::Result<Runtime>> = LazyLock::new(|| {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).thread_name("http").enable_all().build()
});

#[derive(Clone)]
pub(crate) struct HttpServer {
    router: Router,
    stall_permits: Arc<Semaphore>,
}

impl HttpServer {
    pub(crate) fn new(router: Router, memory_budget_bytes: usize, connection_count_max: usize) -> Self {
        let stall_count = (memory_budget_bytes / BUDGET_BYTES_PER_STALL).min(connection_count_max / 2);
        Self { router, stall_permits: Arc::new(Semaphore::new(stall_count)) }
    }

    pub(crate) async fn serve(&self, stream: HttpStream, slot: Slot) -> Result<(), TransportError> {
        let runtime = RUNTIME.as_ref().map_err(io::Error::other)?;
        // Dropping the set closes the connection when the node stops.
        let (server, mut tasks) = (self.clone(), JoinSet::new());
        tasks.spawn_on(async move { server.serve_requests(stream, &slot).await }, runtime.handle());
        tasks.join_next().await.expect("a task was spawned").map_err(io::Error::from)?
    }

    async fn serve_requests(&self, stream: HttpStream, slot: &Slot) -> Result<(), TransportError> {
        let (reader, writer) = stream.into_inner();
        let writer = StallLimiter { writer, permits: self.stall_permits.clone(), timeout: STALL_TIMEOUT, stall: None };
        let wait_clock = ReadWaitClock::default();
        let (reader, router) =
            (SharedReader::new(reader, wait_clock.clone()), TowerToHyperService::new(self.router.clone()));
        let stream = TokioIo::new(tokio::io::join(reader.clone(), writer));
        let service = service_fn(move |request| {
            let (mut request, body_end) = observe_body_end(request);
            request.extensions_mut().insert(wait_clock.clone());
            reader.clone().respond_until_disconnect(router.call(request), body_end)
        });
        // The timer enables hyper's timeout for request headers.
        let mut connection = pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .max_buf_size(BUFFER_BYTES_MAX)
                .serve_connection(stream, service)
        );
        let result = tokio::select! {
            biased;
            result = &mut connection => result,
            () = slot.wait_for_eviction() => {
                connection.as_mut().graceful_shutdown();
                connection.await
            }
        };
        result.map_err(|error| match error.is_parse() {
            true => TransportError::Refused(format!("malformed HTTP request: {error}")),
            false => io::Error::other(error).into(),
        })
    }
}

/// Fails a write that has waited for `timeout`, unless it gets one of the `permits`.
struct StallLimiter {
    writer: WriteHalf,
    permits: Arc<Semaphore>,
    timeout: Duration,
    stall: Option<(Pin<Box<Sleep>>, Option<OwnedSemaphorePermit>)>,
}

impl StallLimiter {
    fn poll_writer<T>(
        &mut self,
        context: &mut Context<'_>,
        poll: impl FnOnce(Pin<&mut WriteHalf>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        if let Poll::Ready(result) = poll(Pin::new(&mut self.writer), context) {
            self.stall = None;
            return Poll::Ready(result);
        }
        let (timer, permit) = self.stall.get_or_insert_with(|| (Box::pin(sleep(self.timeout)), None));
        if permit.is_none() {
            ready!(timer.as_mut().poll(context));
            let describe = |_| io::Error::new(io::ErrorKind::TimedOut, "too many HTTP clients have stopped reading");
            *permit = Some(self.permits.clone().try_acquire_owned().map_err(describe)?);
        }
        Poll::Pending
    }
}

impl AsyncWrite for StallLimiter {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_writer(context, |writer, context| writer.poll_write(context, bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_writer(context, |writer, context| writer.poll_write_vectored(context, slices))
    }

    fn is_write_vectored(&self) -> bool {
        self.writer.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_writer(context, |writer, context| writer.poll_flush(context))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_writer(context, |writer, context| writer.poll_shutdown(context))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn only_a_stalled_write_with_a_permit_continues() {
        let permits = Arc::new(Semaphore::new(1));
        let [(mut first, mut first_reader), (mut second, _second_reader)] = [(); 2].map(|()| {
            let (writer, reader) = tokio::io::duplex(1);
            (
                StallLimiter {
                    writer: Box::new(writer),
                    permits: permits.clone(),
                    timeout: Duration::ZERO,
                    stall: None,
                },
                reader,
            )
        });
        let (first_result, ()) = tokio::join!(first.write_all(b"ab"), async {
            while permits.available_permits() > 0 {
                tokio::task::yield_now().await;
            }
            assert_eq!(second.write_all(b"ab").await.unwrap_err().kind(), io::ErrorKind::TimedOut);
            first_reader.read_u16().await.unwrap();
        });
        assert_eq!((first_result.is_ok(), permits.available_permits()), (true, 1));
    }
}

//! Ends an HTTP request whose client disconnects after the body. hyper does so only while its read buffer is empty, so a
//! trailing CRLF or a pipelined request would keep the request of a dead client running.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use axum::extract::Request;
use axum::http::HeaderValue;
use axum::http::header::CONNECTION;
use axum::response::Response;
use bytes::{Bytes, BytesMut};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use meshvm_transport::{ReadHalf, ReadWaitClock};
use tokio::io::{AsyncRead, ReadBuf};
use tokio::sync::oneshot;

/// More bytes after a body are discarded, and the response closes the connection.
const PENDING_BYTES_MAX: usize = 128 << 10;
const READ_BYTES: usize = 8 << 10;

/// The read half of a connection. All clones belong to one task.
#[derive(Clone)]
pub(crate) struct SharedReader(Arc<Mutex<ReaderState>>);

struct ReaderState {
    reader: ReadHalf,
    /// What `poll_disconnect` has read for hyper.
    pending_bytes: BytesMut,
    has_discarded_bytes: bool,
    wait_clock: ReadWaitClock,
}

impl SharedReader {
    pub(crate) fn new(reader: ReadHalf, wait_clock: ReadWaitClock) -> Self {
        Self(Arc::new(Mutex::new(ReaderState {
            reader,
            pending_bytes: BytesMut::new(),
            has_discarded_bytes: false,
            wait_clock,
        })))
    }

    /// Awaits `response`, but drops it if the connection ends after `body_end`.
    pub(crate) async fn respond_until_disconnect(
        self,
        response: impl Future<Output = Result<Response, Infallible>>,
        body_end: oneshot::Receiver<()>,
    ) -> io::Result<Response> {
        let disconnect = async {
            body_end.await.ok()?;
            Some(poll_fn(|context| self.poll_disconnect(context)).await)
        };
        let mut response = tokio::select! {
            biased;
            Ok(response) = response => response,
            Some(error) = disconnect => return Err(error),
        };
        if self.0.lock().unwrap().has_discarded_bytes {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        Ok(response)
    }

    fn poll_disconnect(&self, context: &mut Context<'_>) -> Poll<io::Error> {
        let (mut state, mut bytes) = (self.0.lock().unwrap(), [0; READ_BYTES]);
        let mut buffer = ReadBuf::new(&mut bytes);
        match ready!(Pin::new(&mut state.reader).poll_read(context, &mut buffer)) {
            Err(error) => return Poll::Ready(error),
            Ok(()) if buffer.filled().is_empty() => return Poll::Ready(io::ErrorKind::UnexpectedEof.into()),
            Ok(()) if state.pending_bytes.len() >= PENDING_BYTES_MAX => state.has_discarded_bytes = true,
            Ok(()) => state.pending_bytes.extend_from_slice(buffer.filled()),
        }
        // This also wakes hyper, which may wait for these bytes.
        context.waker().wake_by_ref();
        Poll::Pending
    }
}

impl AsyncRead for SharedReader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let mut state = self.0.lock().unwrap();
        if state.pending_bytes.is_empty() {
            let outcome = Pin::new(&mut state.reader).poll_read(context, buffer);
            state.wait_clock.record_read(outcome.is_pending());
            return outcome;
        }
        state.wait_clock.record_read(false);
        let byte_count = state.pending_bytes.len().min(buffer.remaining());
        buffer.put_slice(&state.pending_bytes.split_to(byte_count));
        Poll::Ready(Ok(()))
    }
}

pub(crate) struct ObservedBody {
    body: Incoming,
    end_sender: Option<oneshot::Sender<()>>,
}

/// The receiver gets a value once the whole body of `request` is read.
pub(crate) fn observe_body_end(request: Request<Incoming>) -> (Request<ObservedBody>, oneshot::Receiver<()>) {
    let (sender, receiver) = oneshot::channel();
    (request.map(|body| ObservedBody { body, end_sender: Some(sender) }), receiver)
}

impl Body for ObservedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if matches!(frame, Some(Err(_))) {
            // The handler reports the incomplete body.
            self.end_sender = None;
        } else if (frame.is_none() || self.body.is_end_stream())
            && let Some(sender) = self.end_sender.take()
        {
            let _ = sender.send(());
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

//! One connection between two nodes. Both use it, so that TCP's acknowledgements travel with data.

use meshvm_core::PeerMessage;
use meshvm_protocol::NodeId;
use meshvm_transport::{FrameReader, FrameWriter, TransportError};
use tokio::sync::oneshot;

use super::LinkContext;
use super::frame::PeerFrame;
use crate::inbox::{Event, Inbox};
use crate::quota::InboundQuota;

/// Dropping it stops the task that reads, and closes the socket.
pub(super) struct Connection {
    pub(super) writer: FrameWriter,
    read_error: oneshot::Receiver<TransportError>,
}

impl Connection {
    pub(super) fn start(peer: NodeId, lane: u8, halves: (FrameReader, FrameWriter), context: &LinkContext) -> Self {
        let ((reader, writer), (mut error_sender, read_error)) = (halves, oneshot::channel());
        let (quota, inbox) = (context.inbound_quotas[usize::from(lane)].clone(), context.inbox.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                Err(error) = receive_messages(peer, reader, &quota, &inbox) => drop(error_sender.send(error)),
                () = error_sender.closed() => {}
            }
        });
        Self { writer, read_error }
    }

    /// Waits until the connection in `slot` has failed, and removes it. Cancel-safe.
    pub(super) async fn remove_on_failure(slot: &mut Option<Self>) -> TransportError {
        let Some(connection) = slot else { return std::future::pending().await };
        let error = (&mut connection.read_error).await.unwrap_or(TransportError::Closed);
        *slot = None;
        error
    }
}

async fn receive_messages(
    sender: NodeId,
    mut reader: FrameReader,
    quota: &InboundQuota,
    inbox: &Inbox,
) -> Result<(), TransportError> {
    loop {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while let Some((frame, length)) = reader.decode_buffered::<PeerFrame>()? {
            let first_index = messages.len();
            frame.append_to(&mut messages)?;
            let decoded = &messages[first_index..];
            bytes += length.max(decoded.iter().map(PeerMessage::estimate_bytes).sum()) + size_of_val(decoded);
        }
        if !messages.is_empty() {
            inbox.push(Event::Messages { sender, messages, _permit: quota.acquire(bytes).await });
        }
        reader.fill_buffer().await?;
    }
}

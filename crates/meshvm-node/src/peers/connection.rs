//! One connection between two nodes. Both use it, so that TCP's acknowledgements travel with data.

use std::time::{Duration, Instant};

use meshvm_core::PeerMessage;
use meshvm_protocol::NodeId;
use meshvm_transport::{FrameReader, FrameWriter, TransportError};
use tokio::sync::oneshot;

use super::frame::PeerFrame;
use super::{ChannelContext, TRANSFER_LANE};
use crate::inbox::{Event, Inbox};
use crate::quota::InboundQuota;

/// The size of a full append of small entries. A leader whose network path only trickles is still replaced.
const PROGRESS_BYTES: usize = 256 << 10;
const TRANSFER_PROGRESS_BYTES: usize = 64 << 10;
/// A longer wait for the next bytes of a frame is a pause or a cut, which says nothing about the network's rate.
const READ_DURATION_MAX: Duration = Duration::from_millis(50);

/// Dropping it stops the task that reads, and closes the socket.
pub(super) struct Connection {
    pub(super) writer: FrameWriter,
    read_error: oneshot::Receiver<TransportError>,
}

impl Connection {
    pub(super) fn start(peer: NodeId, lane: u8, halves: (FrameReader, FrameWriter), context: &ChannelContext) -> Self {
        let ((reader, writer), (mut error_sender, read_error)) = (halves, oneshot::channel());
        let (quota, inbox) = (context.inbound_quotas[usize::from(lane)].clone(), context.inbox.clone());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                Err(error) = receive_messages(peer, lane, reader, &quota, &inbox) => drop(error_sender.send(error)),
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
    lane: u8,
    mut reader: FrameReader,
    quota: &InboundQuota,
    inbox: &Inbox,
) -> Result<(), TransportError> {
    let mut frame_duration = Duration::ZERO;
    loop {
        let (mut messages, mut bytes) = (Vec::new(), 0);
        while let Some((frame, length)) = reader.decode_buffered::<PeerFrame>()? {
            let first_index = messages.len();
            frame.append_to(&mut messages)?;
            let decoded = &messages[first_index..];
            bytes += length.max(decoded.iter().map(PeerMessage::estimate_bytes).sum()) + size_of_val(decoded);
        }
        if !messages.is_empty() {
            frame_duration = Duration::ZERO;
            inbox.push(Event::Messages { sender, messages, _permit: quota.acquire(bytes).await });
        }
        let (earlier_bytes, start_time) = (reader.count_buffered_bytes(), Instant::now());
        reader.fill_buffer().await?;
        frame_duration += start_time.elapsed().min(READ_DURATION_MAX) * u32::from(earlier_bytes > 0);
        let has_new_part = |part_bytes| reader.count_buffered_bytes() / part_bytes > earlier_bytes / part_bytes;
        if lane != TRANSFER_LANE && has_new_part(PROGRESS_BYTES) {
            inbox.push(Event::ConsensusProgress(sender, reader.count_buffered_bytes()));
        } else if lane == TRANSFER_LANE && has_new_part(TRANSFER_PROGRESS_BYTES) {
            inbox.push(Event::TransferProgress(sender, frame_duration));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn parts_of_a_long_frame_on_the_transfer_lane_are_reported() {
        for (byte_count, expected) in [(TRANSFER_PROGRESS_BYTES, true), (TRANSFER_PROGRESS_BYTES - 1, false)] {
            let reader = FrameReader::new(Box::new(std::io::Cursor::new(vec![1; byte_count])));
            let (inbox, mut events) = Inbox::new();
            receive_messages(NodeId(2), TRANSFER_LANE, reader, &InboundQuota::new(1), &inbox).await.unwrap_err();
            assert_eq!(matches!(events.try_recv(), Ok(Event::TransferProgress(NodeId(2), _))), expected);
        }
    }

    #[tokio::test]
    async fn parts_of_a_long_frame_are_reported_only_on_the_lane_of_the_heartbeats() {
        for (lane, byte_count, expected) in
            [(0, PROGRESS_BYTES, true), (0, PROGRESS_BYTES - 1, false), (TRANSFER_LANE, PROGRESS_BYTES, false)]
        {
            let reader = FrameReader::new(Box::new(std::io::Cursor::new(vec![1; byte_count])));
            let (inbox, mut events) = Inbox::new();
            let result = receive_messages(NodeId(2), lane, reader, &InboundQuota::new(1), &inbox).await;
            assert!(matches!(result, Err(TransportError::Closed)), "{result:?}");
            let has_progress = matches!(events.try_recv(), Ok(Event::ConsensusProgress(NodeId(2), PROGRESS_BYTES)));
            assert_eq!(has_progress, expected, "{byte_count} bytes on lane {lane}");
        }
    }
}

//! What a connection between two nodes carries, and the compression of large messages.

use bytes::Bytes;
use meshvm_core::{Lane, PeerMessage};
use meshvm_protocol::{pack_quickly, unpack};
use meshvm_transport::{FRAME_BYTES_MAX, TransportError};
use serde::{Deserialize, Serialize};

/// Below this size, a message costs its packet and not its bytes.
const COMPRESSIBLE_BYTES_MIN: usize = 4 << 10;
/// Messages share a frame up to this size, so that a frame is decoded while it is in the cache.
const SHARED_FRAME_BYTES_MAX: usize = 32 << 10;

/// The sender borrows its `Messages`.
#[derive(Serialize, Deserialize)]
pub(crate) enum PeerFrame<Messages = Vec<PeerMessage>> {
    Plain(Messages),
    /// An encoded message of the transfer lane.
    Packed(Bytes),
}

fn is_compressible(message: &PeerMessage) -> bool {
    message.lane() == Lane::Transfer && !message.is_packed() && message.estimate_bytes() >= COMPRESSIBLE_BYTES_MIN
}

/// Returns `None` if `message` does not shrink.
fn compress_message(message: &PeerMessage) -> Option<Bytes> {
    let buffer = Vec::with_capacity(message.estimate_bytes() + COMPRESSIBLE_BYTES_MIN);
    let encoded = postcard::to_io(message, buffer).ok().filter(|encoded| encoded.len() <= FRAME_BYTES_MAX)?;
    Some(pack_quickly(&encoded)).filter(|packed| packed.len() < encoded.len())
}

impl<'a> PeerFrame<&'a [PeerMessage]> {
    /// Returns the next frame of `messages` and advances past it, unless `messages` is empty.
    pub(crate) fn take_next(messages: &mut &'a [PeerMessage], compresses: bool) -> Option<Self> {
        let (first, rest) = messages.split_first()?;
        if compresses
            && is_compressible(first)
            && let Some(packed) = compress_message(first)
        {
            *messages = rest;
            return Some(Self::Packed(packed));
        }
        let mut frame_bytes = first.estimate_bytes();
        let others = rest.iter().take_while(|message| {
            frame_bytes += message.estimate_bytes();
            frame_bytes <= SHARED_FRAME_BYTES_MAX && !(compresses && is_compressible(message))
        });
        messages.split_off(..1 + others.count()).map(Self::Plain)
    }
}

impl PeerFrame {
    pub(crate) fn append_to(self, messages: &mut Vec<PeerMessage>) -> Result<(), TransportError> {
        match self {
            Self::Plain(decoded) if messages.is_empty() => *messages = decoded,
            Self::Plain(mut decoded) => messages.append(&mut decoded),
            Self::Packed(packed) => {
                let encoded =
                    unpack(&packed, FRAME_BYTES_MAX).map_err(|error| TransportError::Malformed(error.to_string()))?;
                let message = postcard::from_bytes(&encoded);
                messages.push(message.map_err(|error| TransportError::Malformed(error.to_string()))?);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn messages_share_frames_and_only_a_large_one_that_shrinks_is_compressed() {
        let mut random_bytes = vec![0; 20_000];
        StdRng::seed_from_u64(1).fill_bytes(&mut random_bytes);
        let repeated = random_bytes[..100].repeat(200);
        let small = &repeated[..1000];
        let payloads = [small, small, &random_bytes, &random_bytes, small, &repeated, small];
        let messages = payloads.map(|data| PeerMessage::wrap_test_data(data.to_vec().into()));
        // The message count of each frame, and its size in thousands of bytes.
        for (compresses, expected) in
            [(true, &[(2, 2), (1, 20), (2, 21), (1, 0), (1, 1)][..]), (false, &[(3, 22), (2, 21), (2, 21)])]
        {
            let (mut unsent, mut received, mut frames) = (&messages[..], Vec::new(), Vec::new());
            while let Some(frame) = PeerFrame::take_next(&mut unsent, compresses) {
                let (encoded, earlier_count) = (postcard::to_stdvec(&frame).unwrap(), received.len());
                postcard::from_bytes::<PeerFrame>(&encoded).unwrap().append_to(&mut received).unwrap();
                frames.push((received.len() - earlier_count, encoded.len() / 1000));
            }
            assert_eq!(frames, expected);
            assert_eq!(postcard::to_stdvec(&received), postcard::to_stdvec(&messages[..]));
        }
    }

    #[test]
    fn a_damaged_or_oversized_compressed_message_is_an_error() {
        let (truncated, oversized) =
            (pack_quickly(&[7; 5000]).slice(..10), pack_quickly(&vec![0; FRAME_BYTES_MAX + 1]));
        for data in [vec![1, 2, 3].into(), truncated, pack_quickly(&[0xff; 100]), oversized] {
            assert!(PeerFrame::Packed(data).append_to(&mut Vec::new()).is_err());
        }
    }
}

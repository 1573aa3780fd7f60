//! What a connection between two nodes carries, and the compression of large messages.

use bytes::Bytes;
use meshvm_core::{Lane, PeerMessage};
use meshvm_protocol::{pack_quickly, unpack};
use meshvm_transport::{FRAME_BYTES_MAX, TransportError};
use serde::{Deserialize, Serialize};

/// Below this size, a message costs its packet and not its bytes.
const COMPRESSIBLE_BYTES_MIN: usize = 4 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerFrame {
    Plain(PeerMessage),
    /// An encoded message of the transfer lane.
    Packed(Bytes),
}

impl PeerFrame {
    /// Leaves the message as it is if it is small or does not shrink.
    pub(crate) fn compress(message: PeerMessage) -> Self {
        let estimated_bytes = message.estimate_bytes();
        if estimated_bytes >= COMPRESSIBLE_BYTES_MIN
            && message.lane() == Lane::Transfer
            && !message.is_packed()
            && let Ok(encoded) = postcard::to_io(&message, Vec::with_capacity(estimated_bytes + COMPRESSIBLE_BYTES_MIN))
            && encoded.len() <= FRAME_BYTES_MAX
            && let packed = pack_quickly(&encoded)
            && packed.len() < encoded.len()
        {
            return Self::Packed(packed);
        }
        Self::Plain(message)
    }

    pub(crate) fn into_message(self) -> Result<PeerMessage, TransportError> {
        let packed = match self {
            Self::Plain(message) => return Ok(message),
            Self::Packed(packed) => packed,
        };
        let encoded = unpack(&packed, FRAME_BYTES_MAX).map_err(|error| TransportError::Malformed(error.to_string()))?;
        postcard::from_bytes(&encoded).map_err(|error| TransportError::Malformed(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    #[test]
    fn only_a_large_message_that_shrinks_is_compressed_and_it_round_trips() {
        let mut random_bytes = vec![0; 20_000];
        StdRng::seed_from_u64(1).fill_bytes(&mut random_bytes);
        let repeated = random_bytes[..100].repeat(200);
        for (data, is_compressed) in [(repeated[..1000].to_vec(), false), (random_bytes, false), (repeated, true)] {
            let message = PeerMessage::wrap_test_data(data.into());
            let expected = postcard::to_stdvec(&message).unwrap();
            let frame = PeerFrame::compress(message);
            assert_eq!(postcard::to_stdvec(&frame).unwrap().len() < expected.len() / 2, is_compressed);
            assert_eq!(postcard::to_stdvec(&frame.into_message().unwrap()).unwrap(), expected);
        }
    }

    #[test]
    fn a_damaged_or_oversized_compressed_message_is_an_error() {
        let (truncated, oversized) =
            (pack_quickly(&[7; 5000]).slice(..10), pack_quickly(&vec![0; FRAME_BYTES_MAX + 1]));
        for data in [vec![1, 2, 3].into(), truncated, pack_quickly(&[0xff; 100]), oversized] {
            assert!(PeerFrame::Packed(data).into_message().is_err());
        }
    }
}

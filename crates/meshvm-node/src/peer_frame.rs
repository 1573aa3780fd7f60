//! What a connection between two nodes carries, and the compression of relayed messages.

use std::cell::RefCell;

use bytes::Bytes;
use meshvm_core::{Lane, PeerMessage};
use meshvm_protocol::{NodeId, decompress_frame};
use meshvm_transport::{FRAME_BYTES_MAX, TransportError};
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;
use zstd::zstd_safe::CParameter;

/// Below this size, a message costs its packet and not its bytes.
const COMPRESSIBLE_BYTES_MIN: usize = 4 << 10;
/// Short matches in high-entropy text save few bytes, and slow the search down.
const MATCH_BYTES_MIN: u32 = 7;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(create_compressor());

}

fn create_compressor() -> Compressor<'static> {
    let mut compressor = Compressor::new(1).expect("level 1 is valid");
    compressor.set_parameter(CParameter::MinMatch(MATCH_BYTES_MIN)).expect("zstd allows 3 to 7");
    compressor
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Payload {
    Plain(PeerMessage),
    /// A zstd frame with an encoded message of the transfer lane. A relay passes it on as it is.
    Compressed(Bytes),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerFrame {
    Message(Payload),
    /// The first leg of a relayed message.
    Forward {
        destination: NodeId,
        payload: Payload,
    },
    /// The second leg.
    Forwarded {
        source: NodeId,
        payload: Payload,
    },
    Ping,
    Pong,
    /// The sender's hop latency in milliseconds. It accompanies other frames, so that senders avoid a slow relay.
    Latency(u32),
}

impl Payload {
    /// Leaves the payload as it is if it is small or does not shrink.
    fn compress(&mut self) {
        let Self::Plain(message) = self else { return };
        let estimated_bytes = message.estimate_bytes();
        if estimated_bytes >= COMPRESSIBLE_BYTES_MIN
            && message.lane() == Lane::Transfer
            && let Ok(encoded) = postcard::to_io(message, Vec::with_capacity(estimated_bytes + COMPRESSIBLE_BYTES_MIN))
            && encoded.len() <= FRAME_BYTES_MAX
            && let Ok(compressed) = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(&encoded))
            && compressed.len() < encoded.len()
        {
            *self = Self::Compressed(compressed.into());
        }
    }

    pub(crate) fn into_message(self) -> Result<PeerMessage, TransportError> {
        let compressed = match self {
            Self::Plain(message) => return Ok(message),
            Self::Compressed(compressed) => compressed,
        };
        let encoded = decompress_frame(&compressed, FRAME_BYTES_MAX).ok_or_else(|| {
            TransportError::Malformed(format!("a compressed message is damaged or above {FRAME_BYTES_MAX} bytes"))
        })?;
        postcard::from_bytes(&encoded).map_err(|error| TransportError::Malformed(error.to_string()))
    }
}

impl PeerFrame {
    fn get_payload(&self) -> Option<&Payload> {
        match self {
            Self::Message(payload) | Self::Forward { payload, .. } | Self::Forwarded { payload, .. } => Some(payload),
            Self::Ping | Self::Pong | Self::Latency(_) => None,
        }
    }

    pub(crate) fn get_lane(&self) -> Lane {
        if let Some(Payload::Plain(message)) = self.get_payload() { message.lane() } else { Lane::Transfer }
    }

    pub(crate) fn get_kind(&self) -> &'static str {
        match self.get_payload() {
            Some(Payload::Plain(message)) => message.kind(),
            Some(Payload::Compressed(_)) => "a compressed message",
            None => "ping",
        }
    }

    pub(crate) fn estimate_bytes(&self) -> usize {
        size_of::<Self>()
            + match self.get_payload() {
                Some(Payload::Plain(message)) => message.estimate_bytes(),
                Some(Payload::Compressed(compressed)) => compressed.len(),
                None => 0,
            }
    }

    /// Whether the frame may wait for another one on its connection. A pair that is not relayed has enough traffic.
    pub(crate) fn is_deferrable(&self) -> bool {
        match self {
            Self::Forward { payload, .. } | Self::Forwarded { payload, .. } => {
                matches!(payload, Payload::Plain(message) if message.is_deferrable())
            }
            Self::Pong | Self::Latency(_) => true,
            Self::Message(_) | Self::Ping => false,
        }
    }

    /// Compresses a relayed message, which crosses the network twice. For one crossing it does not pay.
    pub(crate) fn compress(&mut self) {
        if let Self::Forward { payload, .. } | Self::Forwarded { payload, .. } = self {
            payload.compress();
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngCore, SeedableRng};

    use super::*;

    fn encode(payload: &Payload) -> Vec<u8> {
        postcard::to_stdvec(payload).unwrap()
    }

    #[test]
    fn only_a_large_message_that_shrinks_is_compressed_and_it_round_trips() {
        let mut random_bytes = vec![0; 20_000];
        StdRng::seed_from_u64(1).fill_bytes(&mut random_bytes);
        let digits: Vec<_> = random_bytes.iter().map(|byte| b'0' + byte % 10).collect();
        for (data, is_compressed) in [(digits[..1000].to_vec(), false), (random_bytes, false), (digits, true)] {
            let mut payload = Payload::Plain(PeerMessage::wrap_test_data(data.into()));
            let expected = encode(&payload);
            payload.compress();
            assert_eq!(encode(&payload).len() < expected.len() / 2, is_compressed);
            assert_eq!(encode(&Payload::Plain(payload.into_message().unwrap())), expected);
        }
    }

    #[test]
    fn a_damaged_or_oversized_compressed_message_is_an_error() {
        let compress = |data: &[u8]| create_compressor().compress(data).unwrap();
        let truncated = compress(&[7; 5000])[..10].to_vec();
        for data in [vec![1, 2, 3], truncated, compress(&[0xff; 100]), compress(&vec![0; FRAME_BYTES_MAX + 1])] {
            assert!(Payload::Compressed(data.into()).into_message().is_err());
        }
    }
}

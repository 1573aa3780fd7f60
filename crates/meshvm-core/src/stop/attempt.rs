//! What an attempt of an atomic program carries besides its VM state.
//!
//! It is a trailer behind the image or the packed outcome, so it is hashed, logged and rebuilt like the image.

use bytes::Bytes;
use meshvm_protocol::ShardId;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{decode, encode_into};
use crate::error::{FatalError, Result};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The shards on which the attempt has a footprint. It comes first, because it changes only at its end.
    pub participants: SmallVec<[ShardId; 4]>,
    /// Counts from 1.
    pub number: u32,
    /// The same for all attempts of the program, so it becomes the oldest eventually.
    pub priority: u64,
    /// The gas of the earlier attempts. Behind an outcome, it includes this attempt.
    pub total_gas: u64,
    pub footprint_bytes: usize,
    pub has_waited: bool,
}

impl Attempt {
    pub(crate) fn append_to(&self, image: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(image.len() + size_of::<Self>() + size_of_val(&self.participants[..]));
        bytes.extend_from_slice(image);
        encode_into(self, &mut bytes);
        bytes.extend_from_slice(&(image.len() as u32).to_le_bytes());
        bytes
    }

    /// Inverts [`Attempt::append_to`].
    pub(crate) fn split(bytes: &Bytes) -> Result<(Bytes, Self)> {
        let parts =
            bytes.split_last_chunk().and_then(|(rest, length)| rest.split_at_checked(u32::from_le_bytes(*length) as _));
        let (image, trailer) =
            parts.ok_or_else(|| FatalError::ViolatedInvariant("an atomic state has no trailer".to_owned()))?;
        Ok((bytes.slice_ref(image), decode(trailer)?))
    }
}

//! The link that a stop logs: its whole state.

use bytes::Bytes;
use meshvm_protocol::ShardId;
use meshvm_vm::State;

use crate::error::{decode, encode};

pub(crate) fn build_full_link(state: &State) -> Bytes {
    encode(state).into()
}

pub(crate) fn read_full_link(link: &[u8]) -> Option<State> {
    decode(link).ok()
}

/// A full state has no predecessor.
pub(crate) fn get_previous_shard(_: &[u8]) -> Option<ShardId> {
    None
}

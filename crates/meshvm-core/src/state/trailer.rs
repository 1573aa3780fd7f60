//! The last trailer of every image and outcome that travels: the program's trace, then its length.
//!
//! It is hashed and rebuilt with the state. A link logs only the entry that its stop appended.

use bytes::Bytes;

type Length = u16;

/// Returns what precedes the trace, and the trace. Both are empty for the empty image of a launch.
pub(crate) fn split_trace(bytes: &[u8]) -> (&[u8], &[u8]) {
    let Some((rest, length)) = bytes.split_last_chunk() else { return (&[], &[]) };
    rest.split_at(rest.len().saturating_sub(Length::from_le_bytes(*length).into()))
}

pub(crate) fn strip_trace(bytes: &Bytes) -> Bytes {
    bytes.slice(..split_trace(bytes).0.len())
}

/// Ends the trace that is `buffer[start..]`.
pub(crate) fn close_trace(buffer: &mut Vec<u8>, start: usize) {
    buffer.extend_from_slice(&((buffer.len() - start) as Length).to_le_bytes());
}

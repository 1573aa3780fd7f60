//! Ranges of record keys within one partition. A record key is UTF-8, so it has no byte 0xff.

use std::ops::Range;

use super::{Key, keys};

pub(crate) type KeyRange = Range<Key>;

pub(crate) fn get_key_range(key: &[u8]) -> KeyRange {
    Key::from_slice(key)..keys::get_successor(key)
}

pub(crate) fn get_prefix_range(prefix: &[u8]) -> KeyRange {
    Key::from_slice(prefix)..keys::extend(prefix, &[0xff])
}

/// Ends after every range that a stop can read, so it differs from the range of a scan of all keys.
pub(crate) fn get_whole_range() -> KeyRange {
    Key::new()..Key::from_slice(&[0xff; 2])
}

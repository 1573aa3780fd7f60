//! Decodes checkpoints of earlier format versions into the current types.
//!
//! postcard is positional, so a decoder must know which fields the writer had. A field that a later version added
//! names that version, and has its default value in an older checkpoint:
//!
//! ```
//! #[derive(serde::Deserialize)]
//! struct Counts {
//!     #[serde(deserialize_with = "meshvm_protocol::format::deserialize_since::<2, _, _>")]
//!     added_count: u64,
//!     original_count: u64,
//! }
//!
//! let counts: Counts = meshvm_protocol::format::decode_as_version(1, || postcard::from_bytes(&[7]).unwrap());
//! assert_eq!((counts.added_count, counts.original_count), (0, 7));
//! let counts: Counts = postcard::from_bytes(&[3, 7]).unwrap();
//! assert_eq!((counts.added_count, counts.original_count), (3, 7));
//! ```
//!
//! Log records, commands and stored values carry no version, so their types change only by appended variants.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local! {
    /// Derived `Deserialize` implementations cannot pass a parameter to their fields.
    static DECODED_VERSION: Cell<u32> = const { Cell::new(u32::MAX) };
}

/// Calls `decode`, during which [`deserialize_since`] skips the fields that are newer than `version`.
pub fn decode_as_version<T>(version: u32, decode: impl FnOnce() -> T) -> T {
    let previous_version = DECODED_VERSION.replace(version);
    let result = decode();
    DECODED_VERSION.set(previous_version);
    result
}

/// Deserializes a field that exists from format version `VERSION` on.
pub fn deserialize_since<'de, const VERSION: u32, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Default + Deserialize<'de>,
{
    if DECODED_VERSION.get() < VERSION { Ok(T::default()) } else { T::deserialize(deserializer) }
}

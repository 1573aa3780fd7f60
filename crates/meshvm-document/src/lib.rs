//! Documents: the stored form of records, launch inputs and return values.
//!
//! A document is one MessagePack value restricted to nil, bool, `i64`, `f64`, UTF-8 string, array, and map with unique
//! string keys in insertion order. Containers nest at most [`NESTING_DEPTH_MAX`] deep and every item has its smallest
//! encoding (floats are always 64-bit), so each value has exactly one document. Every element of a container is itself
//! a document, which lets callers slice fields out without copying.
//!
//! ```
//! let mut document = Vec::new();
//! meshvm_document::encode_json(br#"{"id": "a", "input": [1, 2.0]}"#, &mut document)?;
//! let input = meshvm_document::find_field(&document, "input")?.unwrap();
//! let mut json = Vec::new();
//! meshvm_document::write_json(input, &mut json)?;
//! assert_eq!(json, b"[1,2.0]");
//! # Ok::<(), meshvm_document::DocumentError>(())
//! ```

mod error;
mod fields;
mod from_json;
mod merge;
pub mod panics;
mod reader;
mod to_json;
mod validate;
mod writer;

pub use error::DocumentError;
pub use fields::{KeyOffsets, find_key_offsets, hash_bytes, locate_field, measure_with_wide_ints};
pub use from_json::{encode_json, encode_json_fields, encode_json_scalar_fields};
pub use merge::merge_maps;
pub use reader::{
    Item, ItemCounts, MapEntries, Reader, are_bytes_equal, find_field, read_int, read_item, read_map, read_str,
};
pub use to_json::{write_json, write_json_string};
pub use validate::validate;
pub use writer::{
    write_array_header, write_bool, write_float, write_int, write_map_header, write_nil, write_short_ascii_str,
    write_str,
};

/// The largest number of containers that may enclose one another.
pub const NESTING_DEPTH_MAX: usize = 128;

/// The document of `None`.
pub const NIL: &[u8] = &[0xc0];

//! The binary encoding of everything that the core stores.

use serde::{Deserialize, Serialize};

use crate::error::{FatalError, Result};

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

pub(crate) fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::to_io(value, output).expect("writing to a vector cannot fail");
}

/// Decodes one value from the start of `bytes` and advances past it.
pub(crate) fn decode_next<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(|error| {
        FatalError::ViolatedInvariant(format!("cannot decode {}: {error}", std::any::type_name::<T>()))
    })?;
    *bytes = rest;
    Ok(value)
}

pub(crate) fn decode<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> Result<T> {
    decode_next(&mut bytes)
}

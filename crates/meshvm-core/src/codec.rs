//! The binary encoding of everything that the core stores.

use postcard::ser_flavors::Flavor;
use serde::{Deserialize, Serialize};

use crate::error::{FatalError, Result};

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

pub(crate) fn encode_into(value: &impl Serialize, output: &mut Vec<u8>) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("writing to a vector cannot fail");
}

struct Appender<'a>(&'a mut Vec<u8>);

impl Flavor for Appender<'_> {
    type Output = ();

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    /// Most calls append a short varint, which needs no call of `memcpy`.
    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [first] => self.0.push(first),
            [first, second] => self.0.extend_from_slice(&[first, second]),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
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

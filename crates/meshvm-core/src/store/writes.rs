//! The encoding of a sequence of writes, as log entries and the messages of delegates carry it.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use super::{Memtable, ValueRef};
use crate::codec::{decode_next, encode_into};
use crate::error::Result;

/// A borrowed byte string that serializes with one copy, not byte by byte.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Slice<'a>(pub &'a [u8]);

impl Serialize for Slice<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// Replaces the content of `buffer` with the encoding of `writes`.
pub(crate) fn encode_writes<'a>(writes: &Memtable, buffer: &'a mut Vec<u8>) -> Slice<'a> {
    buffer.clear();
    for (key, value) in writes.iter_from(&[]) {
        encode_write(key, value.map(ValueRef::expect_inline), buffer);
    }
    Slice(buffer)
}

/// Appends one write. `None` deletes the key.
pub(crate) fn encode_write(key: &[u8], value: Option<&[u8]>, buffer: &mut Vec<u8>) {
    encode_into(&(Slice(key), value.map(Slice)), buffer);
}

pub(crate) fn visit_writes<'a>(mut writes: &'a [u8], mut visit: impl FnMut(&'a [u8], Option<&'a [u8]>)) -> Result<()> {
    while !writes.is_empty() {
        let (key, value) = decode_next(&mut writes)?;
        visit(key, value);
    }
    Ok(())
}

/// Returns the last write of each key, in key order. Unlike `decode_writes`, it copies no key or value.
pub(super) fn sort_writes(writes: &[u8]) -> Result<impl Iterator<Item = (&[u8], Option<ValueRef<'_>>)>> {
    let mut sorted = Vec::new();
    visit_writes(writes, |key, value| sorted.push((key, value)))?;
    // A later write has a higher address.
    sorted.sort_unstable_by_key(|&(key, _)| (key, Reverse(key.as_ptr())));
    sorted.dedup_by_key(|(key, _)| *key);
    Ok(sorted.into_iter().map(|(key, value)| (key, value.map(ValueRef::Inline))))
}

pub(crate) fn decode_writes(writes: &[u8]) -> Result<Memtable> {
    let mut memtable = Memtable::default();
    visit_writes(writes, |key, value| memtable.write(key, value))?;
    Ok(memtable)
}

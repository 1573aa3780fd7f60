//! The encoding of a sequence of writes, as log entries and the messages of delegates carry it.

use serde::{Deserialize, Serialize};

use super::{Key, Memtable, ValueRef};
use crate::codec::{decode_next, encode_into};
use crate::error::Result;

const CHUNK_BYTES: usize = 256 << 10;

/// A borrowed byte string that serializes with one copy, not byte by byte.
#[derive(Clone, Copy, Debug, Deserialize)]
pub(crate) struct Slice<'a>(pub &'a [u8]);

impl Serialize for Slice<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

/// The first two variants have the encoding of an `Option`, which format version 1 stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum WrittenValue<'a> {
    Deleted,
    Put(#[serde(borrow)] Slice<'a>),
    /// Its writer has changed the record only with `add`.
    Sum(Slice<'a>),
}

impl<'a> WrittenValue<'a> {
    pub(crate) fn new(document: Option<&'a [u8]>, is_sum: bool) -> Self {
        document.map(Slice).map_or(Self::Deleted, if is_sum { Self::Sum } else { Self::Put })
    }

    pub(crate) fn get_document(self) -> Option<&'a [u8]> {
        match self {
            Self::Deleted => None,
            Self::Put(Slice(document)) | Self::Sum(Slice(document)) => Some(document),
        }
    }

    pub(crate) fn is_sum(self) -> bool {
        matches!(self, Self::Sum(_))
    }

    /// Appends the write of this value to `key`.
    pub(crate) fn encode(self, key: &[u8], buffer: &mut Vec<u8>) {
        encode_into(&(Slice(key), self), buffer);
    }
}

/// Replaces the content of `buffer` with the encoding of `writes`.
pub(crate) fn encode_writes<'a>(writes: &Memtable, buffer: &'a mut Vec<u8>) -> Slice<'a> {
    buffer.clear();
    writes.iter_written_values().for_each(|(key, value)| value.encode(key, buffer));
    Slice(buffer)
}

/// Appends one write. `None` deletes the key.
pub(crate) fn encode_write(key: &[u8], value: Option<&[u8]>, buffer: &mut Vec<u8>) {
    WrittenValue::new(value, false).encode(key, buffer);
}

pub(crate) fn visit_writes<'a>(mut writes: &'a [u8], mut visit: impl FnMut(&'a [u8], Option<&'a [u8]>)) -> Result<()> {
    while !writes.is_empty() {
        let (key, value): (_, WrittenValue<'_>) = decode_next(&mut writes)?;
        visit(key, value.get_document());
    }
    Ok(())
}

/// Encoded writes in the order of their entries. They are in chunks, because one buffer would take up to three times
/// their size while it grows.
#[derive(Clone, Default)]
pub(super) struct DeferredWrites {
    full_chunks: Vec<Box<[u8]>>,
    open_chunk: Vec<u8>,
    pub byte_count: usize,
}

impl DeferredWrites {
    /// `encode` must append whole writes.
    pub(super) fn append_writes(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        let old_length = self.open_chunk.len();
        encode(&mut self.open_chunk);
        self.byte_count += self.open_chunk.len() - old_length;
        if self.open_chunk.len() >= CHUNK_BYTES {
            // The allocator would not shrink the buffer in place.
            self.full_chunks.push(std::mem::take(&mut self.open_chunk)[..].into());
        }
    }

    pub(super) fn visit_writes<'a>(&'a self, mut visit: impl FnMut(&'a [u8], Option<&'a [u8]>)) -> Result<()> {
        self.full_chunks.iter().try_for_each(|chunk| visit_writes(chunk, &mut visit))?;
        visit_writes(&self.open_chunk, visit)
    }

    /// Returns the last write of each key, in key order. Unlike `decode_writes`, it copies no key or value.
    pub(super) fn sort_writes(&self) -> Result<impl Iterator<Item = (&[u8], Option<ValueRef<'_>>)>> {
        let mut sorted = Vec::new();
        self.visit_writes(|key, value| sorted.push((key, value)))?;
        sorted.reverse();
        sorted.sort_by_key(|&(key, _)| key);
        sorted.dedup_by_key(|(key, _)| *key);
        Ok(sorted.into_iter().map(|(key, value)| (key, value.map(ValueRef::Inline))))
    }
}

pub(crate) fn decode_writes(mut writes: &[u8]) -> Result<Memtable> {
    let mut memtable = Memtable::default();
    while !writes.is_empty() {
        match decode_next(&mut writes)? {
            (key, WrittenValue::Sum(Slice(document))) => memtable.put_sum(Key::from_slice(key), document.into()),
            (key, value) => memtable.write(key, value.get_document()),
        }
    }
    Ok(memtable)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deferred_writes_have_little_spare_capacity_and_the_last_one_counts() {
        let mut writes = DeferredWrites::default();
        for version in 0..=u8::MAX {
            writes.append_writes(|buffer| encode_write(&[version % 2], Some(&[version; 10_000]), buffer));
            assert!(writes.open_chunk.capacity() <= 2 * CHUNK_BYTES, "after version {version}");
        }
        let versions = writes.sort_writes().unwrap().map(|(key, value)| (key[0], value.unwrap().expect_inline()[0]));
        assert_eq!(Vec::from_iter(versions), [(0, 254), (1, 255)]);
    }
}

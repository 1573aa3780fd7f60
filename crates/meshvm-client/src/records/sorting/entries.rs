//! The encoding of rows in the temporary files of an import.

use meshvm_protocol::append_record_key;

/// The lengths of the key and of the value, and the index of the split.
const HEADER_BYTES: usize = 3 * size_of::<u32>();

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: &'a [u8],
    pub split_index: u32,
    /// The whole encoding.
    pub bytes: &'a [u8],
}

pub fn encode_entry(partition: &str, key: &str, value: &[u8], split_index: u32) -> Vec<u8> {
    let mut entry = Vec::with_capacity(2 * HEADER_BYTES + partition.len() + key.len() + value.len());
    append_entry(&[], partition, key, value, split_index, &mut entry);
    entry
}

/// The entry's key starts with `key_prefix`.
pub(crate) fn append_entry(
    key_prefix: &[u8],
    partition: &str,
    key: &str,
    value: &[u8],
    split_index: u32,
    output: &mut Vec<u8>,
) {
    let key_start = output.len() + HEADER_BYTES;
    output.resize(key_start, 0);
    output.extend_from_slice(key_prefix);
    append_record_key(partition, key, output);
    let header = [(output.len() - key_start) as u32, value.len() as u32, split_index].map(u32::to_le_bytes);
    output[key_start - HEADER_BYTES..key_start].copy_from_slice(header.as_flattened());
    output.extend_from_slice(value);
}

impl<'a> Entry<'a> {
    /// `bytes` must start with an entry. Checksums protect it on disks and connections.
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Self {
        let (header, _) = bytes[..HEADER_BYTES].as_chunks();
        let [key_length, value_length, split_index] = [0, 1, 2].map(|index| u32::from_le_bytes(header[index]));
        let bytes = &bytes[..HEADER_BYTES + key_length as usize + value_length as usize];
        let (key, value) = bytes[HEADER_BYTES..].split_at(key_length as usize);
        Self { key, value, split_index, bytes }
    }

    pub(crate) fn iter_block(mut block: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let entry = (!block.is_empty()).then(|| Self::decode(block))?;
            block = &block[entry.bytes.len()..];
            Some(entry)
        })
    }

    /// The rows of one split are read in their order, so a stable sort by this puts equal keys into file order.
    #[inline]
    pub fn get_sort_key(self) -> (&'a [u8], u32) {
        (self.key, self.split_index)
    }
}

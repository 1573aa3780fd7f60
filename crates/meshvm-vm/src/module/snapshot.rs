//! The state of a program after its top level has run, which may follow the program in a module's bytes.
//!
//! It is stored, not rebuilt by each node, because images refer to its offsets and must survive an upgrade of the VM.

use serde::{Deserialize, Serialize};

use crate::heap::WORD_BYTES;
use crate::value::Value;

/// The maximum size of the objects and the stack of a snapshot.
pub(crate) const SNAPSHOT_BYTES_MAX: usize = 16 << 20;

#[derive(Debug)]
pub(crate) struct Snapshot {
    pub gas_used: u64,
    /// Where the entry point continues.
    pub address: usize,
    pub stack: Vec<Value>,
}

#[derive(Serialize, Deserialize)]
struct EncodedSnapshot<'a> {
    gas_used: u64,
    address: usize,
    /// The heap offset of the first object.
    objects_start: usize,
    stack_length: usize,
    word_count: usize,
    /// The stack and the objects: byte 0 of every word, then byte 1, and so on, compressed with zstd.
    compressed_words: &'a [u8],
}

impl Snapshot {
    pub(crate) fn encode(&self, objects_start: usize, objects: &[Value]) -> Option<Vec<u8>> {
        let words = [&self.stack, objects].concat();
        let bytes: &[u8] = bytemuck::cast_slice(&words);
        let planes: Vec<u8> =
            (0..WORD_BYTES).flat_map(|index| bytes.iter().skip(index).step_by(WORD_BYTES)).copied().collect();
        let encoded = EncodedSnapshot {
            gas_used: self.gas_used,
            address: self.address,
            objects_start,
            stack_length: self.stack.len(),
            word_count: words.len(),
            compressed_words: &zstd::bulk::compress(&planes, zstd::DEFAULT_COMPRESSION_LEVEL).ok()?,
        };
        postcard::to_extend(&encoded, Vec::new()).ok().filter(|_| bytes.len() <= SNAPSHOT_BYTES_MAX)
    }

    /// Decodes `bytes`, and appends the objects to `shared_words`, which holds the module's constants.
    pub(super) fn decode(bytes: &[u8], shared_words: &mut Vec<Value>) -> Option<Self> {
        let (encoded, []) = postcard::take_from_bytes::<EncodedSnapshot<'_>>(bytes).ok()? else { return None };
        let EncodedSnapshot { gas_used, address, word_count, .. } = encoded;
        let byte_count = word_count.checked_mul(WORD_BYTES).filter(|count| *count <= SNAPSHOT_BYTES_MAX)?;
        let planes = zstd::bulk::decompress(encoded.compressed_words, byte_count).ok()?;
        if planes.len() != byte_count || encoded.objects_start != shared_words.len() {
            return None;
        }
        let read_word = |index| std::array::from_fn::<u8, WORD_BYTES, _>(|plane| planes[plane * word_count + index]);
        let mut words = (0..word_count).map(read_word).map(bytemuck::cast::<_, Value>);
        let stack = words.by_ref().take(encoded.stack_length).collect();
        shared_words.extend(words);
        Some(Self { gas_used, address, stack })
    }
}

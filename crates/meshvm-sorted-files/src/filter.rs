//! A Bloom filter whose probes for one hash are in one word.

use twox_hash::XxHash3_64;

/// Gives about 1% of false positives.
const BITS_PER_HASH: usize = 12;
const PROBE_COUNT: u32 = 5;

#[inline]
pub(crate) fn hash_key(key: &[u8]) -> u64 {
    XxHash3_64::oneshot(key)
}

fn compute_probe(hash: u64, word_count: usize) -> (usize, u64) {
    let mask = (0..PROBE_COUNT).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
    ((((hash >> 32) * word_count as u64) >> 32) as usize, mask)
}

pub(crate) fn build_filter(hashes: &[u64]) -> Vec<[u8; 8]> {
    let mut words = vec![0u64; (hashes.len() * BITS_PER_HASH).div_ceil(64).max(1)];
    for &hash in hashes {
        let (index, mask) = compute_probe(hash, words.len());
        words[index] |= mask;
    }
    words.into_iter().map(u64::to_le_bytes).collect()
}

/// An empty `filter` may contain everything.
pub(crate) fn may_contain(filter: &[[u8; 8]], hash: u64) -> bool {
    let (index, mask) = compute_probe(hash, filter.len());
    filter.get(index).is_none_or(|&word| u64::from_le_bytes(word) & mask == mask)
}

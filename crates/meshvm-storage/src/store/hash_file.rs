//! Keeps the page hashes of the last commit in a file, so that a start need not read the whole tree.
//!
//! The file is only a cache. It has a header of little-endian words, and then the chunks of the table. Its checksum
//! covers the commit's meta page too, so a file that is torn, damaged or of another commit is ignored.

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use twox_hash::XxHash3_64;

use super::data_file::Commit;
use super::page_hashes::{CHUNK_LENGTH, HashTable, PageHashes};

/// The checksum, `checksum_sum` and `summary_position`.
const HEADER_BYTES: usize = 3 * size_of::<u64>();
const CHUNK_BYTES: usize = CHUNK_LENGTH * size_of::<u32>();

fn compute_checksum(hashes: &PageHashes) -> u64 {
    let mut hasher = XxHash3_64::with_seed(hashes.commit.map_or(0, |commit| commit.meta_hash));
    hasher.write(&hashes.checksum_sum.to_le_bytes());
    hasher.write(&hashes.summary_position.unwrap_or(0).to_le_bytes());
    hashes.table.0.iter().for_each(|chunk| hasher.write(chunk.map(u32::to_le_bytes).as_flattened()));
    hasher.finish()
}

/// Writes the chunks of `hashes` that differ from those of `saved`, which `file` holds.
pub(super) fn write_hashes(file: &File, hashes: &PageHashes, saved: &HashTable) -> io::Result<()> {
    for (index, chunk) in hashes.table.0.iter().enumerate() {
        if saved.0.get(index).is_none_or(|saved_chunk| !Arc::ptr_eq(chunk, saved_chunk)) {
            file.write_all_at(chunk.map(u32::to_le_bytes).as_flattened(), (HEADER_BYTES + index * CHUNK_BYTES) as u64)?;
        }
    }
    let header = [compute_checksum(hashes), hashes.checksum_sum, hashes.summary_position.unwrap_or(0)];
    file.write_all_at(header.map(u64::to_le_bytes).as_flattened(), 0)?;
    file.set_len((HEADER_BYTES + hashes.table.0.len() * CHUNK_BYTES) as u64)?;
    file.sync_data()
}

/// Returns `None` unless `file` has the hashes of `commit`.
pub(super) fn read_hashes(file: &File, commit: Commit) -> Option<PageHashes> {
    let mut input = BufReader::with_capacity(64 * CHUNK_BYTES, file);
    let (mut header, mut chunk, mut table) = ([[0; 8]; 3], [[0; 4]; CHUNK_LENGTH], HashTable::default());
    input.read_exact(header.as_flattened_mut()).ok()?;
    while input.read_exact(chunk.as_flattened_mut()).is_ok() {
        table.0.push(Arc::new(chunk.map(u32::from_le_bytes)));
    }
    let [checksum, checksum_sum, summary_position] = header.map(u64::from_le_bytes);
    let hashes = PageHashes {
        table,
        commit: Some(commit),
        checksum_sum,
        summary_position: Some(summary_position),
        written_bytes: 0,
    };
    (compute_checksum(&hashes) == checksum).then_some(hashes)
}

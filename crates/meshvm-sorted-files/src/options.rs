/// Sizes and thresholds. Files that were written with any options can be read with any others.
#[derive(Clone, Debug)]
pub struct Options {
    /// A block ends at the first partition boundary after 2/3 of this many bytes of keys and values, or after 4/3.
    pub block_bytes: usize,
    /// A file ends after this many stored bytes.
    pub file_bytes: usize,
    /// A value of this size has its own block, which is read only if the value is returned.
    pub large_value_bytes: usize,
    /// The blocks from which a file's codec is chosen have this many bytes. A smaller file has no dictionary.
    pub sample_bytes: usize,
    /// The size of a scan's first read of a file. Each further read is twice as large, up to 16 times this size.
    pub read_ahead_bytes: usize,
    /// The limit of the cache of decoded blocks.
    pub cache_bytes: usize,
    /// Deltas beyond this number are merged. Those that are being merged into the base do not count.
    pub delta_count_max: usize,
    /// This many consecutive tombstones are compared with the older records, and become a range if none is between.
    pub tombstone_batch_length: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            block_bytes: 4 << 10,
            file_bytes: 16 << 20,
            large_value_bytes: 8 << 10,
            sample_bytes: 128 << 10,
            read_ahead_bytes: 32 << 10,
            cache_bytes: 8 << 20,
            delta_count_max: 4,
            tombstone_batch_length: 32,
        }
    }
}

impl Options {
    /// Options with which a few hundred records have many blocks, files and ranges. For simulations.
    pub fn create_small() -> Self {
        Self {
            block_bytes: 192,
            file_bytes: 1 << 10,
            large_value_bytes: 512,
            sample_bytes: 512,
            read_ahead_bytes: 256,
            cache_bytes: 4 << 10,
            delta_count_max: 2,
            tombstone_batch_length: 4,
        }
    }
}

//! Cuts sorted entries into blocks and files.

use std::mem;
use std::sync::Arc;

use twox_hash::{XxHash3_64, XxHash3_128};

use crate::block::{BlockBuilder, ENTRY_COUNT_MAX, Kind, VALUE_BYTES_MAX};
use crate::codec::{Compressor, Sample};
use crate::error::{Error, Result};
use crate::file::{FileReference, SortedFile};
use crate::file_store::{FileStore, TemporaryFile};
use crate::filter::{build_filter, hash_key};
use crate::footer::Footer;
use crate::keys::{KEY_BYTES_MAX, assign_successor, count_shared_bytes, get_partition_prefix};
use crate::options::Options;
use crate::run::Run;

const WRITE_BYTES: usize = 256 << 10;
/// A file of very compressible records ends at this multiple of `file_bytes`, which bounds the time to rewrite it.
const COMPRESSION_RATIO_MAX: usize = 8;

#[derive(Default)]
struct FileBuilder {
    footer: Footer,
    last_separator: Vec<u8>,
    filter_hashes: Vec<u64>,
    /// The blocks that are not compressed yet.
    sample: Sample,
    compressor: Option<Compressor>,
    previous_compressor: Option<Compressor>,
    unwritten_bytes: Vec<u8>,
    output: Option<TemporaryFile>,
    stored_bytes: usize,
    record_bytes: usize,
}

impl FileBuilder {
    fn new(is_delta: bool) -> Self {
        Self { compressor: is_delta.then(Compressor::create_lz4), ..Self::default() }
    }

    fn compress_blocks(&mut self, options: &Options) -> Result<()> {
        let compressor = match &mut self.compressor {
            Some(compressor) => compressor,
            empty => {
                let is_sample_full = self.sample.bytes.len() >= options.sample_bytes;
                empty.insert(Compressor::choose(&self.sample, is_sample_full, self.previous_compressor.take())?)
            }
        };
        for block in self.sample.iter_blocks() {
            let start = self.unwritten_bytes.len();
            compressor.compress_block(block, &mut self.unwritten_bytes)?;
            let stored = &self.unwritten_bytes[start..];
            self.footer.block_lengths.push(stored.len() as u32);
            self.footer.block_hashes.push(XxHash3_64::oneshot(stored).to_le_bytes());
            self.stored_bytes += stored.len();
        }
        self.sample.bytes.clear();
        self.sample.lengths.clear();
        Ok(())
    }

    fn write_bytes(&mut self, store: &FileStore) -> Result<TemporaryFile> {
        let mut output = self.output.take().map_or_else(|| store.create_temporary_file(), Ok)?;
        output.append(&self.unwritten_bytes)?;
        self.unwritten_bytes.clear();
        Ok(output)
    }

    /// Publishes the file, and starts the next one.
    fn finish(&mut self, store: &FileStore, is_delta: bool) -> Result<Arc<SortedFile>> {
        self.compress_blocks(store.get_options())?;
        if let Some(dictionary) = self.compressor.as_ref().and_then(|compressor| compressor.dictionary.as_ref()) {
            self.footer.dictionary.clone_from(&dictionary.bytes);
        }
        if is_delta {
            self.footer.filter = build_filter(&self.filter_hashes);
        }
        let footer = self.footer.encode();
        self.unwritten_bytes.extend_from_slice(&footer);
        let output = self.write_bytes(store)?;
        let reference = FileReference { hash: XxHash3_128::oneshot(&footer), byte_count: output.byte_count };
        *self = Self { previous_compressor: self.compressor.take(), ..Self::new(is_delta) };
        output.publish(reference)
    }
}

pub(crate) fn check_lengths(key: &[u8], value: &[u8]) -> Result<()> {
    if key.len() > KEY_BYTES_MAX || value.len() > VALUE_BYTES_MAX {
        return Err(Error::InvalidInput(format!(
            "a key of {} bytes with a value of {} bytes exceeds the limits of {KEY_BYTES_MAX} and {VALUE_BYTES_MAX}",
            key.len(),
            value.len()
        )));
    }
    Ok(())
}

pub(crate) fn create_order_error(key: &[u8]) -> Error {
    Error::InvalidInput(format!("key \"{}\" is not greater than the previous key", key.escape_ascii()))
}

pub(crate) fn create_reuse_error() -> Error {
    Error::InvalidInput("a writer or cursor was used after an error".into())
}

/// Writes a [`Run`] that is independent of any other files, so that it can be added to any [`crate::FileSet`].
pub struct RunWriter {
    store: FileStore,
    is_delta: bool,
    pub(crate) files: Vec<Arc<SortedFile>>,
    file: FileBuilder,
    block: BlockBuilder,
    has_large_value: bool,
    last_key: Vec<u8>,
    /// The least key after the last entry.
    end_key: Vec<u8>,
    has_failed: bool,
}

impl RunWriter {
    /// `is_delta` is for a run that is small beside its base. It then has filters, which take 1.5 to 3 bytes of memory per
    /// record, and always uses LZ4, because it is soon rewritten, and a read needs few records of each block.
    pub fn new(store: &FileStore, is_delta: bool) -> Self {
        Self {
            store: store.clone(),
            is_delta,
            files: Vec::new(),
            file: FileBuilder::new(is_delta),
            block: BlockBuilder::default(),
            has_large_value: false,
            last_key: Vec::new(),
            end_key: Vec::new(),
            has_failed: false,
        }
    }

    /// Keys must ascend. A `value` of `None` deletes the key. After an error, every call fails.
    pub fn push(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<()> {
        check_lengths(key, value.unwrap_or_default()).inspect_err(|_| self.has_failed = true)?;
        self.push_entry(key, if value.is_some() { Kind::Put } else { Kind::Delete }, value.unwrap_or_default())
    }

    pub(crate) fn push_entry(&mut self, key: &[u8], kind: Kind, value: &[u8]) -> Result<()> {
        if mem::replace(&mut self.has_failed, true) {
            return Err(create_reuse_error());
        }
        if key < &self.end_key[..] {
            return Err(create_order_error(key));
        }
        let options = self.store.get_options();
        let partition = get_partition_prefix(key);
        let starts_partition = partition.is_none_or(|partition| !self.last_key.starts_with(partition));
        let is_large = kind == Kind::Put && value.len() >= options.large_value_bytes;
        let is_block_full = 3 * self.block.record_bytes >= options.block_bytes * if starts_partition { 2 } else { 4 }
            || self.block.entry_count == ENTRY_COUNT_MAX;
        if self.block.entry_count > 0 && (is_block_full || is_large || self.has_large_value) {
            self.finish_block(Some(key))?;
        }

        let footer = &mut self.file.footer;
        let block_index = footer.separator_lengths.len() as u32;
        let starts_file = block_index == 0 && self.block.entry_count == 0;
        if starts_file {
            footer.first_key = key.to_vec();
        }
        if is_large {
            footer.large_blocks.push((block_index, key.to_vec()));
        }
        *if kind == Kind::Put { &mut footer.put_count } else { &mut footer.tombstone_count } += 1;
        if kind == Kind::DeleteRange {
            footer.range_blocks.pop_if(|last| *last == block_index);
            footer.range_blocks.push(block_index);
            value.clone_into(&mut self.end_key);
        } else {
            assign_successor(&mut self.end_key, key);
        }
        if self.is_delta {
            self.file.filter_hashes.push(hash_key(key));
            self.file.filter_hashes.extend(partition.filter(|_| starts_partition || starts_file).map(hash_key));
        }
        self.block.push(&self.last_key, key, kind, value);
        key.clone_into(&mut self.last_key);
        (self.has_large_value, self.has_failed) = (is_large, false);
        Ok(())
    }

    fn finish_block(&mut self, next_key: Option<&[u8]>) -> Result<()> {
        let (file, options) = (&mut self.file, self.store.get_options());
        file.record_bytes += self.block.record_bytes;
        file.footer.largest_entry_shares.push(self.block.compute_largest_entry_share());
        let start = file.sample.bytes.len();
        self.block.finish(&mut file.sample.bytes);
        file.sample.lengths.push(file.sample.bytes.len() - start);
        if file.compressor.is_some() || file.sample.bytes.len() >= options.sample_bytes {
            file.compress_blocks(options)?;
        }
        let is_file_full = file.stored_bytes >= options.file_bytes
            || file.record_bytes >= COMPRESSION_RATIO_MAX * options.file_bytes
            || size_of_val(&file.filter_hashes[..]) >= options.file_bytes;
        let next_key = next_key.filter(|_| !is_file_full);
        // At a partition boundary, the shortest separator is above every possible key of one partition, and not above
        // any of the other. So a read of either partition does not load the other's block.
        let separator = next_key.map_or(&self.end_key[..], |key| {
            &key[..self.end_key.len().min(count_shared_bytes(&self.end_key, key) + 1)]
        });
        file.footer.push_separator(&file.last_separator, separator);
        separator.clone_into(&mut file.last_separator);
        if next_key.is_none() {
            self.files.push(file.finish(&self.store, self.is_delta)?);
        } else if file.unwritten_bytes.len() >= WRITE_BYTES.min(options.file_bytes / 4) {
            file.output = Some(file.write_bytes(&self.store)?);
        }
        Ok(())
    }

    /// Makes the files durable.
    pub fn finish(mut self) -> Result<Run> {
        if self.has_failed {
            return Err(create_reuse_error());
        }
        if self.block.entry_count > 0 {
            self.finish_block(None)?;
            self.store.shared.directory.sync()?;
        }
        Run::from_files(self.files)
    }
}

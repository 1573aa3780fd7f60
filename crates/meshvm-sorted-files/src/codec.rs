//! The stored form of a block: a codec's tag, the uncompressed size and the compressed bytes.

use std::cell::RefCell;
use std::io;
use std::sync::Arc;

use zstd::zstd_safe::{self, CCtx, CParameter, DCtx, DDict};

use crate::block::{VALUE_BYTES_MAX, read_varint, write_varint};

const UNCOMPRESSED_TAG: u8 = 0;
const LZ4_TAG: u8 = 1;
const ZSTD_TAG: u8 = 2;
const ZSTD_LEVEL: i32 = 1;
const DICTIONARY_BYTES: usize = 16 << 10;
/// The training needs a sample of several times the dictionary's size.
const SAMPLE_BYTES_MIN: usize = 8 * DICTIONARY_BYTES;
const BLOCK_BYTES_MAX: usize = 2 * VALUE_BYTES_MAX;

thread_local! {
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

pub(crate) struct Dictionary {
    pub bytes: Vec<u8>,
    tables: DDict<'static>,
}

impl Dictionary {
    pub(crate) fn load(bytes: Vec<u8>) -> Option<Self> {
        Some(Self { tables: DDict::try_create(&bytes)?, bytes })
    }

    pub(crate) fn get_heap_bytes(&self) -> usize {
        self.bytes.len() + self.tables.sizeof()
    }
}

pub(crate) fn decompress_block(mut stored: &[u8], dictionary: Option<&Dictionary>) -> Option<Vec<u8>> {
    let tag = *stored.split_off_first()?;
    let length = read_varint(&mut stored).filter(|&length| length <= BLOCK_BYTES_MAX)?;
    let block = match tag {
        UNCOMPRESSED_TAG => stored.to_vec(),
        LZ4_TAG => lz4_flex::block::decompress(stored, length).ok()?,
        ZSTD_TAG => DECOMPRESSOR.with_borrow_mut(|context| {
            let mut block = Vec::with_capacity(length);
            let result = match dictionary {
                Some(dictionary) => context.decompress_using_ddict(&mut block, stored, &dictionary.tables),
                None => context.decompress(&mut block, stored),
            };
            result.ok().map(|_| block)
        })?,
        _ => return None,
    };
    (block.len() == length).then_some(block)
}

/// Uncompressed blocks.
#[derive(Default)]
pub(crate) struct Sample {
    pub bytes: Vec<u8>,
    pub lengths: Vec<usize>,
}

impl Sample {
    pub(crate) fn iter_blocks(&self) -> impl Iterator<Item = &[u8]> {
        let mut rest = &self.bytes[..];
        self.lengths.iter().map_while(move |&length| rest.split_off(..length))
    }
}

pub(crate) struct Compressor {
    /// `None` selects LZ4.
    zstd: Option<CCtx<'static>>,
    pub dictionary: Option<Arc<Dictionary>>,
    buffer: Vec<u8>,
}

fn convert_zstd_error(code: usize) -> io::Error {
    io::Error::other(format!("zstd failed: {}", zstd_safe::get_error_name(code)))
}

impl Compressor {
    fn create_zstd(dictionary: Option<Arc<Dictionary>>) -> io::Result<Self> {
        let mut context = CCtx::create();
        for parameter in [CParameter::CompressionLevel(ZSTD_LEVEL), CParameter::DictIdFlag(false)] {
            context.set_parameter(parameter).map_err(convert_zstd_error)?;
        }
        if let Some(dictionary) = &dictionary {
            context.load_dictionary(&dictionary.bytes).map_err(convert_zstd_error)?;
        }
        Ok(Self { zstd: Some(context), dictionary, buffer: Vec::new() })
    }

    /// Chooses LZ4, which decodes several times faster, unless zstd saves a third of its bytes.
    pub(crate) fn choose(sample: &Sample, is_sample_full: bool) -> io::Result<Self> {
        let mut lz4 = Self { zstd: None, dictionary: None, buffer: Vec::new() };
        // The training fails for too few or too uniform blocks, which need no dictionary.
        let dictionary = (is_sample_full && sample.bytes.len() >= SAMPLE_BYTES_MIN)
            .then(|| zstd::dict::from_continuous(&sample.bytes, &sample.lengths, DICTIONARY_BYTES).ok())
            .flatten();
        let mut zstd = Self::create_zstd(dictionary.and_then(Dictionary::load).map(Arc::new))?;
        Ok(if 3 * zstd.measure_sample(sample)? <= 2 * lz4.measure_sample(sample)? { zstd } else { lz4 })
    }

    fn measure_sample(&mut self, sample: &Sample) -> io::Result<usize> {
        let mut output = Vec::new();
        let mut blocks = sample.iter_blocks().step_by(sample.lengths.len().div_ceil(16).max(1));
        blocks.try_for_each(|block| self.compress_block(block, &mut output))?;
        Ok(output.len())
    }

    /// Appends the stored form of `block` to `output`.
    pub(crate) fn compress_block(&mut self, block: &[u8], output: &mut Vec<u8>) -> io::Result<()> {
        let bound = lz4_flex::block::get_maximum_output_size(block.len()).max(zstd_safe::compress_bound(block.len()));
        self.buffer.resize(self.buffer.len().max(bound), 0);
        let (tag, length) = match &mut self.zstd {
            Some(context) => (ZSTD_TAG, context.compress2(&mut self.buffer[..], block).map_err(convert_zstd_error)?),
            None => (LZ4_TAG, lz4_flex::block::compress_into(block, &mut self.buffer).map_err(io::Error::other)?),
        };
        let (tag, payload) =
            if length < block.len() { (tag, &self.buffer[..length]) } else { (UNCOMPRESSED_TAG, block) };
        output.push(tag);
        write_varint(output, block.len());
        output.extend_from_slice(payload);
        Ok(())
    }
}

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
const DICTIONARY_BYTES: usize = 4 << 10;
/// The training needs a sample of several times the dictionary's size.
const SAMPLE_BYTES_MIN: usize = 16 * DICTIONARY_BYTES;
const MEASURED_BLOCK_COUNT: usize = 32;
/// A dictionary fits its own sample better than similar records.
const REUSE_TOLERANCE: f64 = 1.15;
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
    /// The result of `measure_sample` for the sample that trained the dictionary.
    sample_ratio: f64,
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
        Ok(Self { zstd: Some(context), dictionary, sample_ratio: 0.0, buffer: Vec::new() })
    }

    pub(crate) fn create_lz4() -> Self {
        Self { zstd: None, dictionary: None, sample_ratio: 0.0, buffer: Vec::new() }
    }

    /// Keeps `previous`, the compressor of the run's last file, if its dictionary fits `sample` too. Otherwise chooses
    /// LZ4, which decodes several times faster, unless zstd saves a third of its bytes.
    pub(crate) fn choose(sample: &Sample, is_sample_full: bool, previous: Option<Self>) -> io::Result<Self> {
        let has_dictionary = is_sample_full && sample.bytes.len() >= SAMPLE_BYTES_MIN;
        if let Some(mut previous) = previous.filter(|previous| has_dictionary && previous.dictionary.is_some())
            && previous.measure_sample(sample)? <= previous.sample_ratio * REUSE_TOLERANCE
        {
            return Ok(previous);
        }
        // The training fails for too few or too uniform blocks, which need no dictionary.
        let train = || zstd::dict::from_continuous(&sample.bytes, &sample.lengths, DICTIONARY_BYTES).ok();
        let dictionary = has_dictionary.then(train).flatten().and_then(Dictionary::load);
        let (mut zstd, mut lz4) = (Self::create_zstd(dictionary.map(Arc::new))?, Self::create_lz4());
        zstd.sample_ratio = zstd.measure_sample(sample)?;
        Ok(if 3.0 * zstd.sample_ratio <= 2.0 * lz4.measure_sample(sample)? { zstd } else { lz4 })
    }

    /// Returns the ratio of stored to uncompressed bytes.
    fn measure_sample(&mut self, sample: &Sample) -> io::Result<f64> {
        let (mut output, mut input_bytes) = (Vec::new(), 0);
        for block in sample.iter_blocks().step_by(sample.lengths.len().div_ceil(MEASURED_BLOCK_COUNT).max(1)) {
            self.compress_block(block, &mut output)?;
            input_bytes += block.len();
        }
        Ok(output.len() as f64 / input_bytes.max(1) as f64)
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

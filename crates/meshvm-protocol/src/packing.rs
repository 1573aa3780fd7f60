//! Compression of launch inputs, log entries and results, which are written to three disks each.

use std::cell::RefCell;

use bytes::Bytes;
use lz4_flex::block::{compress_into, get_maximum_output_size};
use zstd::bulk::{Compressor, Decompressor};

const RAW: u8 = 0;
const ZSTD: u8 = 1;
const LZ4: u8 = 2;
/// Below this length, compression costs more time than it saves.
const COMPRESSIBLE_BYTES_MIN: usize = 256;
/// The format byte and the unpacked length.
const LZ4_HEADER_BYTES: usize = 1 + size_of::<u32>();
const LZ4_BUFFER_BYTES_MAX: usize = 128 << 10;

thread_local! {
    static LZ4_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

#[derive(Debug, thiserror::Error)]
#[error("packed data of {packed_length} bytes is corrupt or unpacks to more than {length_max} bytes")]
pub struct UnpackError {
    packed_length: usize,
    length_max: usize,
}

/// Like [`pack`], without compression.
pub fn pack_raw(data: &[u8]) -> Bytes {
    [&[RAW], data].concat().into()
}

/// Returns a format byte followed by `data`, compressed if that is shorter.
pub fn pack(data: &[u8]) -> Bytes {
    if data.len() >= COMPRESSIBLE_BYTES_MIN
        && let Ok(compressed) = COMPRESSOR.with_borrow_mut(|compressor| compressor.compress(data))
        && compressed.len() < data.len()
    {
        return [&[ZSTD], &compressed[..]].concat().into();
    }
    pack_raw(data)
}

/// Like [`pack`], with a fraction of its CPU time and working memory, but without entropy coding.
pub fn pack_quickly(data: &[u8]) -> Bytes {
    if data.len() < COMPRESSIBLE_BYTES_MIN {
        return pack_raw(data);
    }
    LZ4_BUFFER.with_borrow_mut(|buffer| {
        let (capacity, mut large_buffer) = (LZ4_HEADER_BYTES + get_maximum_output_size(data.len()), Vec::new());
        let buffer = if capacity <= LZ4_BUFFER_BYTES_MAX { buffer } else { &mut large_buffer };
        if buffer.len() < capacity {
            *buffer = vec![0; capacity];
        }
        match compress_into(data, &mut buffer[LZ4_HEADER_BYTES..]).map(|length| LZ4_HEADER_BYTES + length) {
            Ok(length) if length <= data.len() => {
                buffer[0] = LZ4;
                buffer[1..LZ4_HEADER_BYTES].copy_from_slice(&(data.len() as u32).to_le_bytes());
                Bytes::copy_from_slice(&buffer[..length])
            }
            _ => pack_raw(data),
        }
    })
}

/// Inverts [`pack`] and [`pack_quickly`].
pub fn unpack(packed: &[u8], length_max: usize) -> Result<Bytes, UnpackError> {
    let data = match packed.split_first() {
        Some((&RAW, data)) if data.len() <= length_max => Some(data.to_vec()),
        Some((&ZSTD, frame)) => decompress_frame(frame, length_max),
        Some((&LZ4, block)) => lz4_flex::block::uncompressed_size(block)
            .ok()
            .filter(|(length, _)| *length <= length_max)
            .and_then(|_| lz4_flex::block::decompress_size_prepended(block).ok()),
        _ => None,
    };
    data.map(Bytes::from).ok_or(UnpackError { packed_length: packed.len(), length_max })
}

/// Returns `None` unless `frame` is an intact zstd frame that states a length of at most `length_max`.
pub fn decompress_frame(frame: &[u8], length_max: usize) -> Option<Vec<u8>> {
    let length = usize::try_from(zstd::zstd_safe::get_frame_content_size(frame).ok()??).ok()?;
    (length <= length_max).then(|| DECOMPRESSOR.with_borrow_mut(|context| context.decompress(frame, length).ok()))?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_and_enforces_the_length_limit() {
        for data in [b"short".to_vec(), b"parcel ".repeat(1000)] {
            for packed in [pack(&data), pack_quickly(&data)] {
                assert_eq!(unpack(&packed, data.len()).unwrap(), data);
                assert!(unpack(&packed, data.len() - 1).is_err());
            }
        }
    }
}

//! The words of a heap as they travel: a sequence of segments, each of which has the changes of one stop.
//!
//! A hop appends a segment, so it encodes only what its stop has changed, and consecutive images share all earlier
//! bytes. Once much of those is overwritten, one new segment replaces them (journal/decisions/vm-packed-images.md).
//!
//! A *log* of opaque bytes travels in the same way: each segment is preceded by the bytes that its stop has appended.

mod segment;
mod table;
mod word_codes;

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;

use self::segment::{SegmentEncoder, apply_segment};
use crate::value::Value;

/// The segments are replaced when they have overwritten this fraction of the words, plus the minimum.
const OVERWRITTEN_DIVISOR: usize = 4;
const OVERWRITTEN_COUNT_MIN: usize = 64;

/// The bytes that must follow the last segment, because an operand is loaded as a whole word.
const PADDING_BYTES: usize = 8;

/// Follows the segments and the suffix.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Footer {
    segment_bytes: u32,
    overwritten_count: u32,
}

const _: () = assert!(size_of::<Footer>() >= PADDING_BYTES);

pub(crate) struct PackedWords<'a> {
    /// The segments, and everything that follows them.
    bytes: &'a [u8],
    footer: Footer,
    has_log: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct AppendedLog<'a> {
    pub bytes: &'a [u8],
    /// How many of `bytes` the previous segments have. `None` if those have other bytes.
    pub previous_length: Option<usize>,
}

impl<'a> PackedWords<'a> {
    /// Splits what [`Packer::pack`] wrote after its prefix into the words and the suffix.
    pub(crate) fn parse(bytes: &'a [u8], has_log: bool) -> Option<(Self, &'a [u8])> {
        let (rest, footer) = bytes.split_last_chunk::<{ size_of::<Footer>() }>()?;
        let footer: Footer = bytemuck::pod_read_unaligned(footer);
        let suffix = rest.get(footer.segment_bytes as usize..)?;
        Some((Self { bytes, footer, has_log }, suffix))
    }

    /// Returns what [`Packer::pack`] would have written with another `prefix` and `suffix`.
    pub(crate) fn repack(&self, prefix: &[u8], suffix: &[u8]) -> Bytes {
        let segments = &self.bytes[..self.footer.segment_bytes as usize];
        [prefix, segments, suffix, bytemuck::bytes_of(&self.footer)].concat().into()
    }

    /// `words` must be zero. `None` if a segment is corrupt.
    pub(crate) fn unpack_into(&self, words: &mut [Value], log: &mut Vec<u8>) -> Option<()> {
        let mut rest = self.bytes;
        while self.bytes.len() - rest.len() < self.footer.segment_bytes as usize {
            if self.has_log {
                let length = take_varint(&mut rest)? as usize;
                log.extend_from_slice(rest.split_off(..length)?);
            }
            rest = apply_segment(rest, bytemuck::cast_slice_mut(words))?;
        }
        // A segment that read beyond its end would decode differently once another is appended.
        (self.bytes.len() - rest.len() == self.footer.segment_bytes as usize).then_some(())
    }
}

#[derive(Debug, Default)]
pub(crate) struct Packer {
    /// The segments from which the stop started, and the words that they yield.
    previous_segments: Bytes,
    previous_words: Vec<u64>,
    overwritten_count: usize,
    encoder: SegmentEncoder,
}

impl Packer {
    pub(crate) fn get_buffer_bytes(&self) -> usize {
        self.previous_words.capacity() * size_of::<u64>() + self.encoder.get_buffer_bytes()
    }

    /// Makes the next image start with a new first segment.
    pub(crate) fn reset(&mut self) {
        (self.previous_segments, self.overwritten_count) = (Bytes::new(), 0);
        self.previous_words.clear();
    }

    /// `packed` is a part of `image`, and unpacks to `words`.
    pub(crate) fn set_previous(&mut self, image: &Bytes, packed: &PackedWords<'_>, words: &[Value]) {
        self.previous_segments = image.slice_ref(&packed.bytes[..packed.footer.segment_bytes as usize]);
        self.overwritten_count = packed.footer.overwritten_count as usize;
        bytemuck::cast_slice(words).clone_into(&mut self.previous_words);
    }

    /// Returns `prefix`, the segments of `words` and `log`, `suffix` and the footer.
    pub(crate) fn pack(&mut self, prefix: &[u8], words: &[Value], log: AppendedLog<'_>, suffix: &[u8]) -> Bytes {
        let words = bytemuck::cast_slice(words);
        let added_count = (words.len() / OVERWRITTEN_DIVISOR + OVERWRITTEN_COUNT_MIN)
            .checked_sub(self.overwritten_count)
            .filter(|_| words.len() >= self.previous_words.len() && log.previous_length.is_some())
            .and_then(|added_count_max| self.encoder.encode(&self.previous_words, words, added_count_max));
        if added_count.is_none() {
            self.reset();
            self.encoder.encode(&[], words, 0);
        }
        let log_start = log.previous_length.filter(|_| !self.previous_segments.is_empty()).unwrap_or(0);
        let log = &log.bytes[log_start..];
        let body_bytes = self.previous_segments.len() + size_of::<u32>() + log.len() + self.encoder.measure_segment();
        let mut image = Vec::with_capacity(prefix.len() + body_bytes + suffix.len() + size_of::<Footer>());
        image.extend_from_slice(prefix);
        image.extend_from_slice(&self.previous_segments);
        append_varint(log.len() as u64, &mut image);
        image.extend_from_slice(log);
        self.encoder.append_segment(&mut image);
        let footer = Footer {
            segment_bytes: (image.len() - prefix.len()) as u32,
            // The segment itself counts, so that there is a limit to their number.
            overwritten_count: (self.overwritten_count + added_count.unwrap_or(0) + 1) as u32,
        };
        image.extend_from_slice(suffix);
        image.extend_from_slice(bytemuck::bytes_of(&footer));
        image.into()
    }
}

/// Appends the encoding that postcard has for `value`, without its buffer and its calls.
#[inline(always)]
pub(crate) fn append_varint(mut value: u64, output: &mut Vec<u8>) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Inverts [`append_varint`]. Up to eight bytes are decoded without a loop.
#[inline(always)]
pub(crate) fn take_varint(bytes: &mut &[u8]) -> Option<u64> {
    let value;
    (value, *bytes) = match **bytes {
        [low @ ..0x80, ref rest @ ..] => (low.into(), rest),
        [low, high @ ..0x80, ref rest @ ..] => (u64::from(high) << 7 | u64::from(low & 0x7f), rest),
        _ if let Some(word) = bytes.first_chunk().copied().map(u64::from_le_bytes)
            && let last_bytes @ 1.. = !word & 0x8080_8080_8080_8080 =>
        {
            let word = word & (last_bytes ^ (last_bytes - 1));
            let pairs = word & 0x007f_007f_007f_007f | (word & 0x7f00_7f00_7f00_7f00) >> 1;
            let quads = pairs & 0x0000_3fff_0000_3fff | (pairs & 0x3fff_0000_3fff_0000) >> 2;
            (quads & 0x0fff_ffff | quads >> 32 << 28, &bytes[last_bytes.trailing_zeros() as usize / 8 + 1..])
        }
        _ => postcard::take_from_bytes(bytes).ok()?,
    };
    Some(value)
}

#[inline(always)]
fn hash_word(word: u64, bit_count: u32) -> usize {
    (word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - bit_count)) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn varints_are_those_of_postcard() {
        let check_decoding = |bytes: &[u8]| {
            let mut rest = bytes;
            assert_eq!(take_varint(&mut rest).map(|value| (value, rest)), postcard::take_from_bytes(bytes).ok());
        };
        for prefix in 0..=u16::MAX {
            let [low, high] = prefix.to_le_bytes();
            (0..=3).for_each(|length| check_decoding(&[low, high, 1][..length]));
            let long_value = u64::from(prefix).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (prefix % 64);
            for value in [prefix.into(), long_value] {
                let mut output = Vec::new();
                append_varint(value, &mut output);
                assert_eq!(output, postcard::to_stdvec(&value).unwrap());
                output.extend_from_slice(&[low; 8]);
                check_decoding(&output);
            }
        }
    }
}

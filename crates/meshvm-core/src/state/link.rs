//! The links of a custody chain.
//!
//! A stop logs a link, not its whole state. A checkpoint link holds the image. A delta link holds the bytes that
//! the stop changed and names the previous link. The launch input is in no link: the home shard
//! has it. So the state at any hop can be rebuilt from replicated data without running bytecode.

use bytes::Bytes;
use meshvm_protocol::{pack_quickly, unpack};
use serde::{Deserialize, Serialize};

use super::trailer::{close_trace, split_trace};
use crate::codec::{decode_next, encode_into};
use crate::store::Slice;
use crate::token::{ChainSize, LinkLocation};

const WORD_BYTES: usize = 8;
/// Unchanged regions are skipped in blocks of this length.
const BLOCK_BYTES: usize = 256;
/// Bounds the round trips of a rebuild.
const DELTA_COUNT_MAX: u8 = 48;
/// Deltas may always add up to this, however small the state is.
const DELTA_ALLOWANCE_BYTES: usize = 8 << 10;
/// Shorter links compress better together, in their entry.
const PACKED_BYTES_MIN: usize = 1024;
/// Above the VM's limits on a state and on an outcome.
pub(crate) const IMAGE_BYTES_MAX: usize = 128 << 20;

#[derive(Serialize, Deserialize)]
struct Header<'a> {
    /// `None` for a checkpoint.
    previous: Option<LinkLocation>,
    is_packed: bool,
    #[serde(borrow)]
    trace: TraceChange<'a>,
}

/// The number of bytes of the previous trace that remain, and the bytes that follow them.
type TraceChange<'a> = (usize, Slice<'a>);

/// The image from which a stop started, and the end of its chain.
pub(crate) struct Predecessor<'a> {
    pub link: LinkLocation,
    pub image: &'a [u8],
    pub chain: ChainSize,
}

/// Returns the link that leads to `image`, and the size of the chain with it. `state_bytes` includes the input.
pub(crate) fn build_link(predecessor: Option<Predecessor<'_>>, image: &[u8], state_bytes: usize) -> (Bytes, ChainSize) {
    let (image, trace) = split_trace(image);
    if let Some(Predecessor { link, image: previous_image, chain }) = predecessor
        && chain.delta_count < DELTA_COUNT_MAX
    {
        let (previous_image, previous_trace) = split_trace(previous_image);
        let delta = encode_delta(previous_image, image);
        let delta_bytes = chain.delta_bytes as usize + delta.len();
        let kept_bytes = if trace.starts_with(previous_trace) { previous_trace.len() } else { 0 };
        if delta.len() < image.len() + kept_bytes && delta_bytes <= state_bytes.max(DELTA_ALLOWANCE_BYTES) {
            let chain = ChainSize { delta_count: chain.delta_count + 1, delta_bytes: delta_bytes as u32 };
            return (encode_link(Some(link), &delta, (kept_bytes, Slice(&trace[kept_bytes..]))), chain);
        }
    }
    (encode_link(None, image, (0, Slice(trace))), ChainSize::default())
}

fn encode_link(previous: Option<LinkLocation>, data: &[u8], trace: TraceChange<'_>) -> Bytes {
    let packed = (data.len() >= PACKED_BYTES_MIN).then(|| pack_quickly(data));
    let data = packed.as_deref().unwrap_or(data);
    let mut link = Vec::with_capacity(size_of::<Header>() + trace.1.0.len() + data.len());
    encode_into(&Header { previous, is_packed: packed.is_some(), trace }, &mut link);
    link.extend_from_slice(data);
    link.into()
}

/// Returns the location of the link before `link`, or `None` if `link` is a checkpoint.
pub(crate) fn get_previous_link(mut link: &[u8]) -> Option<LinkLocation> {
    decode_next::<Header>(&mut link).ok()?.previous
}

/// Returns the number of bytes of the previous trace that `link` keeps, and the bytes that it appends.
pub(crate) fn read_trace_change(mut link: &[u8]) -> Option<(usize, &[u8])> {
    let (kept_bytes, Slice(suffix)) = decode_next::<Header>(&mut link).ok()?.trace;
    Some((kept_bytes, suffix))
}

/// Turns the image before `link` into the image after it. Returns `None` if `link` is malformed.
pub(crate) fn apply_link(mut link: &[u8], image: &mut Vec<u8>) -> Option<()> {
    let header: Header = decode_next(&mut link).ok()?;
    let unpacked = if header.is_packed { Some(unpack(link, IMAGE_BYTES_MAX).ok()?) } else { None };
    let data = unpacked.as_deref().unwrap_or(link);
    let ((body, trace), (kept_bytes, Slice(suffix))) = (split_trace(image), header.trace);
    let (body_length, trace) = (body.len(), [trace.get(..kept_bytes)?, suffix].concat());
    image.truncate(body_length);
    if header.previous.is_some() {
        apply_delta(data, image)?;
    } else {
        data.clone_into(image);
    }
    let trace_start = image.len();
    image.extend_from_slice(&trace);
    close_trace(image, trace_start);
    Some(())
}

/// A delta is the new length, then runs: the count of unchanged bytes, the count of changed bytes, and those bytes.
fn encode_delta(before: &[u8], after: &[u8]) -> Vec<u8> {
    let mut delta = Vec::with_capacity(512);
    encode_into(&after.len(), &mut delta);
    let comparable_end = before.len().min(after.len()) / WORD_BYTES * WORD_BYTES;
    let is_equal = |offset: usize, length: usize| {
        offset + length <= comparable_end && before[offset..offset + length] == after[offset..offset + length]
    };
    let (mut offset, mut previous_end) = (0, 0);
    while offset < after.len() {
        if offset % BLOCK_BYTES == 0 && is_equal(offset, BLOCK_BYTES) {
            offset += BLOCK_BYTES;
        } else if is_equal(offset, WORD_BYTES) {
            offset += WORD_BYTES;
        } else {
            let start = offset;
            while offset < after.len() && !is_equal(offset, WORD_BYTES) {
                offset = (offset + WORD_BYTES).min(after.len());
            }
            encode_into(&(start - previous_end, offset - start), &mut delta);
            delta.extend_from_slice(&after[start..offset]);
            previous_end = offset;
        }
    }
    delta
}

fn apply_delta(mut delta: &[u8], image: &mut Vec<u8>) -> Option<()> {
    let length = decode_next(&mut delta).ok().filter(|&length: &usize| length <= image.len() + delta.len())?;
    image.resize(length, 0);
    let mut rest = &mut image[..];
    while !delta.is_empty() {
        let (unchanged_count, changed_count): (usize, usize) = decode_next(&mut delta).ok()?;
        rest.split_off_mut(..unchanged_count)?;
        rest.split_off_mut(..changed_count)?.copy_from_slice(delta.split_off(..changed_count)?);
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    const PREVIOUS: LinkLocation = LinkLocation { shard: meshvm_protocol::ShardId(3), index: 9 };

    fn follow(image: &[u8], chain: ChainSize) -> Option<Predecessor<'_>> {
        Some(Predecessor { link: PREVIOUS, image, chain })
    }

    fn add_trace(image: &mut Vec<u8>, trace: &[u8]) {
        let trace_start = image.len();
        image.extend_from_slice(trace);
        close_trace(image, trace_start);
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn link_rebuilds_the_image(
            mut before in vec(0..3u8, 0..4000),
            length in 0..4000usize,
            edits in vec(any::<(usize, u8)>(), 0..300),
            traces in [vec(0..2u8, 0..4), vec(0..2u8, 0..8)],
        ) {
            let mut after = before.clone();
            after.resize(length + 1, 0);
            edits.into_iter().for_each(|(offset, byte)| after[offset % (length + 1)] = byte);
            add_trace(&mut before, &traces[0]);
            add_trace(&mut after, &traces[1]);
            let (link, _) = build_link(follow(&before, ChainSize::default()), &after, after.len());
            let mut image = before;
            apply_link(&link, &mut image).unwrap();
            prop_assert_eq!(image, after);
        }

        #[test]
        fn arbitrary_link_grows_the_image_by_at_most_its_length(data in vec(0..40u8, 0..64)) {
            let mut image = vec![0; 100];
            apply_link(&encode_link(Some(PREVIOUS), &data, (0, Slice(&[]))), &mut image);
            prop_assert!(image.len() <= 100 + data.len());
        }
    }

    #[test]
    fn small_change_is_a_small_delta_until_the_chain_is_long() {
        let mut before = vec![7; 60_000];
        let mut after = before.clone();
        after[30_000] = 8;
        add_trace(&mut before, &[1; 500]);
        add_trace(&mut after, &[1; 502]);
        let (link, chain) = build_link(follow(&before, ChainSize::default()), &after, after.len());
        assert!(link.len() < 30, "{} bytes", link.len());
        assert_eq!((get_previous_link(&link), chain.delta_count), (Some(PREVIOUS), 1));

        let long_chain = ChainSize { delta_count: DELTA_COUNT_MAX, delta_bytes: 0 };
        let (link, chain) = build_link(follow(&before, long_chain), &after, after.len());
        assert_eq!((get_previous_link(&link), chain), (None, ChainSize::default()));
    }
}

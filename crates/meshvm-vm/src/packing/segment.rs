//! A compact encoding of the change from one array of heap words to the next (journal/vm-packed-images.md).
//!
//! A segment is the length of its codes, those codes, and their operands. Nearly every code produces one word, by
//! adding an operand of 0 to 8 bytes to the word that is `lag` words earlier. With a lag of 0, that is the word's own
//! previous value, which is zero in a new part of the heap. Similar objects have similar references, so most operands
//! are short. Decoding a word takes no branch that depends on the data.

use std::cell::Cell;

use crate::value::Value;

/// The bytes that must follow the last segment, because each operand is loaded as a whole word.
pub(super) const PADDING_BYTES: usize = 8;

/// A code below `PLAIN` is a form times `LAG_COUNT`, plus its lag. The last lag is extended by a byte of the operand.
const LAG_COUNT: usize = 32;
const EXTENDED_LAG: usize = LAG_COUNT - 1;
const LAG_MAX: usize = EXTENDED_LAG + u8::MAX as usize;
/// The shift and the byte count of the signed difference of each form. They fit the offsets of blocks and of spans.
const FORMS: [(u32, usize); 7] = [(0, 0), (0, 0), (8, 1), (13, 1), (8, 2), (13, 2), (0, 2)];
const EQUAL_FORM: usize = 0;
/// The difference is that of two blocks that are as far apart as their references.
const RELATIVE_FORM: usize = 1;
/// Followed by the codes that add an unsigned operand of 1 to 8 bytes to the previous value.
const PLAIN: usize = FORMS.len() * LAG_COUNT;
const WHOLE_WORD: usize = PLAIN + 8;
/// Like `PLAIN`, for a negative operand of 1 to 7 bytes.
const NEGATIVE: usize = WHOLE_WORD;
/// The operand is a lag of two bytes.
const DISTANT_COPY: usize = NEGATIVE + 8;
/// The last two codes are followed by a count of two bytes: of unchanged words, or of whole words in the operands.
const SKIP: u8 = 254;
const LITERALS: u8 = 255;
/// Shorter runs decode faster with one code per word.
const RUN_LENGTH_MIN: usize = 6;
const RUN_LENGTH_MAX: usize = u16::MAX as usize;
const GROUP_LENGTH: usize = 16;
const HASH_BITS: u32 = 9;

/// By code. Its word is `words[index - lag - (operand & lag_mask)] + (operand & mask) * factor + addend`.
struct Rules {
    lags: [usize; 256],
    lag_masks: [u64; 256],
    masks: [u64; 256],
    factors: [u64; 256],
    addends: [i64; 256],
    operand_lengths: [usize; 256],
}

impl Rules {
    const fn set_rule(&mut self, code: usize, lag_bytes: usize, (shift, byte_count): (u32, usize), addend: i64) {
        self.lag_masks[code] = (1 << (8 * lag_bytes)) - 1;
        self.masks[code] = (((1_u128 << (8 * byte_count)) - 1) as u64) << (8 * lag_bytes);
        self.factors[code] = 1 << shift >> (8 * lag_bytes);
        self.addends[code] = addend;
        self.operand_lengths[code] = lag_bytes + byte_count;
    }
}

static RULES: Rules = {
    let mut rules: Rules = Rules {
        lags: [0; _],
        lag_masks: [0; _],
        masks: [0; _],
        factors: [0; _],
        addends: [0; _],
        operand_lengths: [0; _],
    };
    let mut code = 0;
    while code < DISTANT_COPY {
        if code < PLAIN {
            let (form, lag) = (code / LAG_COUNT, code % LAG_COUNT);
            let addend = if form == RELATIVE_FORM { lag as i64 * 256 } else { -get_bias(FORMS[form]) };
            rules.set_rule(code, (lag == EXTENDED_LAG) as usize, FORMS[form], addend);
            rules.lags[code] = lag;
        } else if code <= WHOLE_WORD {
            rules.set_rule(code, 0, (0, code - PLAIN), 0);
        } else {
            rules.set_rule(code, 0, (0, code - NEGATIVE), -1 << (8 * (code - NEGATIVE)));
        }
        code += 1;
    }
    rules.set_rule(DISTANT_COPY, 2, (0, 0), 0);
    rules
};

/// What makes a signed difference of `byte_count` bytes non-negative.
const fn get_bias((shift, byte_count): (u32, usize)) -> i64 {
    ((1 << (8 * byte_count)) / 2) << shift
}

/// Applies the segment at the start of `bytes` to `words`, and returns the bytes after it. `None` if it is corrupt.
pub(super) fn apply_segment<'a>(bytes: &'a [u8], words: &mut [u64]) -> Option<&'a [u8]> {
    let (code_count, rest) = postcard::take_from_bytes(bytes).ok()?;
    let (mut codes, mut operands) = rest.split_at_checked(code_count)?;
    let mut index = 0;
    loop {
        let word_count;
        (word_count, operands) = apply_word_codes(codes, operands, words, index)?;
        let Some((&[code, low, high], rest)) = codes[word_count..].split_first_chunk() else { return Some(operands) };
        let count = usize::from(u16::from_le_bytes([low, high]));
        (codes, index) = (rest, index + word_count + count);
        if code == LITERALS {
            let literals = operands.split_off(..8 * count)?.as_chunks().0;
            for (word, literal) in words.get_mut(index - count..index)?.iter_mut().zip(literals) {
                *word = word.wrapping_add(u64::from_le_bytes(*literal));
            }
        }
    }
}

/// Applies `codes` to `words[start..]`, up to the first run. Returns their number, and the remaining operands.
#[inline(always)]
fn apply_word_codes<'a>(
    codes: &[u8],
    operands: &'a [u8],
    words: &mut [u64],
    start: usize,
) -> Option<(usize, &'a [u8])> {
    let words = Cell::from_mut(words).as_slice_of_cells();
    let (mut index, mut offset, last_offset) = (start, 0, operands.len().checked_sub(PADDING_BYTES)?);
    for (&code, word) in codes.iter().zip(words.get(start..)?) {
        if code >= SKIP {
            break;
        }
        let code = usize::from(code);
        let operand = u64::from_le_bytes(*operands.get(offset..)?.first_chunk().filter(|_| offset <= last_offset)?);
        let base = words.get(index.wrapping_sub(RULES.lags[code] + (operand & RULES.lag_masks[code]) as usize))?;
        let difference = (operand & RULES.masks[code]).wrapping_mul(RULES.factors[code]);
        word.set(base.get().wrapping_add(difference).wrapping_add_signed(RULES.addends[code]));
        (index, offset) = (index + 1, offset + RULES.operand_lengths[code]);
    }
    Some((index - start, operands.get(offset..)?))
}

#[derive(Debug, Default)]
pub(super) struct SegmentEncoder {
    codes: Vec<u8>,
    operands: Vec<u8>,
}

/// The last index of each hash of a word, and of each hash of the bits that similar words share.
struct History {
    equal_indexes: [u32; 1 << HASH_BITS],
    similar_indexes: [u32; 1 << HASH_BITS],
}

impl SegmentEncoder {
    pub(super) fn get_buffer_bytes(&self) -> usize {
        self.codes.capacity() + self.operands.capacity()
    }

    /// Encodes the segment that turns `before`, padded with zeros, into `after`, and returns the number of non-zero
    /// words that it overwrites. Gives up and returns `None` if that exceeds `overwritten_count_max`.
    pub(super) fn encode(&mut self, before: &[u64], after: &[u64], overwritten_count_max: usize) -> Option<usize> {
        self.codes.clear();
        self.operands.clear();
        let mut history = History { equal_indexes: [0; _], similar_indexes: [0; _] };
        let (mut end, mut overwritten_count, mut literal_count) = (0, 0, 0);
        while let Some(start) = find_change(before, after, end) {
            if start > end {
                self.push_run(LITERALS, WHOLE_WORD, std::mem::take(&mut literal_count));
                self.push_run(SKIP, PLAIN, start - end);
            }
            // A group is encoded whole, unchanged words too, because a branch for each would be unpredictable.
            end = after.len().min(start + if start < before.len() { 1 } else { GROUP_LENGTH });
            let previous = before.get(start).copied().unwrap_or(0);
            overwritten_count += usize::from(previous != 0);
            (overwritten_count <= overwritten_count_max).then_some(())?;
            let (mut codes, mut operands, mut operand_bytes) = ([0; GROUP_LENGTH], [0; 8 * GROUP_LENGTH], 0);
            for (index, group_code) in (start..end).zip(&mut codes) {
                let (code, operand) = history.choose_code(after, index, previous);
                *group_code = code as u8;
                operands[operand_bytes..][..8].copy_from_slice(&operand.to_le_bytes());
                operand_bytes += RULES.operand_lengths[code & 0xff];
            }
            if operand_bytes == 8 * (end - start) {
                literal_count += end - start;
            } else {
                self.push_run(LITERALS, WHOLE_WORD, std::mem::take(&mut literal_count));
                append_prefix(&mut self.codes, &codes, end - start);
            }
            append_prefix(&mut self.operands, &operands, operand_bytes);
        }
        self.push_run(LITERALS, WHOLE_WORD, literal_count);
        Some(overwritten_count)
    }

    /// The parts of the segment that was encoded last.
    pub(super) fn get_parts<'a>(&'a self, length_buffer: &'a mut [u8; 10]) -> [&'a [u8]; 3] {
        let length = postcard::to_slice(&self.codes.len(), length_buffer).expect("a varint has at most 10 bytes");
        [length, &self.codes, &self.operands]
    }

    /// Appends the equivalent of `count` times `word_code`.
    #[inline(always)]
    fn push_run(&mut self, run_code: u8, word_code: usize, mut count: usize) {
        while count >= RUN_LENGTH_MIN {
            let [low, high] = (count.min(RUN_LENGTH_MAX) as u16).to_le_bytes();
            self.codes.extend_from_slice(&[run_code, low, high]);
            count = count.saturating_sub(RUN_LENGTH_MAX);
        }
        append_prefix(&mut self.codes, &[word_code as u8; RUN_LENGTH_MIN], count);
    }
}

/// Appends `bytes[..length]`. A copy of constant length needs no call of `memcpy`.
#[inline(always)]
fn append_prefix<const N: usize>(output: &mut Vec<u8>, bytes: &[u8; N], length: usize) {
    output.extend_from_slice(bytes);
    output.truncate(output.len() - N + length);
}

/// The first index from `start` on at which `after` differs from `before`, padded with zeros.
#[inline(always)]
fn find_change(before: &[u64], after: &[u64], mut start: usize) -> Option<usize> {
    const BLOCK_LENGTH: usize = 16;
    while *after.get(start)? == before.get(start).copied().unwrap_or(0) {
        start += 1;
        if start.is_multiple_of(BLOCK_LENGTH) && start < before.len() {
            let [before, after] = [before, after].map(|words| words[start..].as_chunks::<BLOCK_LENGTH>().0);
            let is_equal = |(before, after): &(&[u64; BLOCK_LENGTH], &[u64; BLOCK_LENGTH])| {
                before.iter().zip(*after).fold(0, |bits, (before, after)| bits | before ^ after) == 0
            };
            start += BLOCK_LENGTH * before.iter().zip(after).take_while(is_equal).count();
        }
    }
    Some(start)
}

impl History {
    /// Returns a short code and operand for `words[index]`, which was `previous`.
    #[inline(always)]
    fn choose_code(&mut self, words: &[u64], index: usize, previous: u64) -> (usize, u64) {
        let word = words[index];
        let change = word.wrapping_sub(previous);
        let count_bytes = |bits: u64| 8 - bits.leading_zeros() as usize / 8;
        if change < 1 << 16 {
            return (PLAIN + count_bytes(change), change);
        }
        let replace_index = |indexes: &mut [u32; 1 << HASH_BITS], key: u64| {
            let slot = &mut indexes[(key.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (u64::BITS - HASH_BITS)) as usize];
            index - std::mem::replace(slot, index as u32) as usize
        };
        let get_key = |word: u64| bytemuck::cast::<u64, Value>(word).get_similarity_key();
        let equal_lag = replace_index(&mut self.equal_indexes, word);
        let lag = replace_index(&mut self.similar_indexes, get_key(word));
        let is_copy = (words[index - equal_lag] == word) & (equal_lag > 0);
        if is_copy && equal_lag <= LAG_MAX {
            return encode_form(EQUAL_FORM, equal_lag, 0);
        }
        let similar = words[index - lag];
        if get_key(similar) == get_key(word)
            && (1..=LAG_MAX).contains(&lag)
            && let Some(code) = encode_difference(word.wrapping_sub(similar), lag)
        {
            return code;
        }
        if is_copy && equal_lag <= usize::from(u16::MAX) {
            return (DISTANT_COPY, equal_lag as u64);
        }
        let (plain_bytes, negative_bytes) = (count_bytes(change), count_bytes(!change).max(1));
        (if negative_bytes < plain_bytes { NEGATIVE + negative_bytes } else { PLAIN + plain_bytes }, change)
    }
}

#[inline(always)]
fn encode_difference(difference: u64, lag: usize) -> Option<(usize, u64)> {
    if difference == (lag as u64) << 8 && lag < EXTENDED_LAG {
        return Some(encode_form(RELATIVE_FORM, lag, 0));
    }
    (RELATIVE_FORM + 1..FORMS.len()).find_map(|form| {
        let (shift, byte_count) = FORMS[form];
        let operand = difference.wrapping_add_signed(get_bias(FORMS[form])).rotate_right(shift);
        // The byte of an extended lag shifts the difference by 8 bits, which a factor cannot undo.
        (operand < 1 << (8 * byte_count) && (shift >= 8 || lag < EXTENDED_LAG)).then(|| encode_form(form, lag, operand))
    })
}

#[inline(always)]
fn encode_form(form: usize, lag: usize, operand: u64) -> (usize, u64) {
    match lag.checked_sub(EXTENDED_LAG) {
        Some(extension) => (form * LAG_COUNT + EXTENDED_LAG, operand << 8 | extension as u64),
        None => (form * LAG_COUNT + lag, operand),
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Checks that the segment yields `after`, and returns its codes and its length.
    fn check_round_trip(before: &[u64], after: &[u64]) -> (Vec<u8>, usize) {
        let mut encoder = SegmentEncoder::default();
        encoder.encode(before, after, usize::MAX).unwrap();
        let segment = encoder.get_parts(&mut [0; _]).concat();
        let (bytes, mut words) = ([&segment[..], &[0xff; PADDING_BYTES]].concat(), before.to_vec());
        words.resize(after.len(), 0);
        assert_eq!(apply_segment(&bytes, &mut words).unwrap().len(), PADDING_BYTES);
        assert!(words == after);
        (encoder.codes, segment.len())
    }

    #[test]
    fn every_code_round_trips() {
        let (mut random, mut is_used) = (StdRng::seed_from_u64(1), [false; 256]);
        for _ in 0..1000 {
            let mut words: Vec<u64> = Vec::new();
            let mut before = Vec::new();
            for _ in 0..3 {
                words.resize(words.len() + random.random_range(0..400), 0);
                let change_share = random.random::<f64>();
                for index in 0..words.len() {
                    let lag = random.random_range(0..=index.min([35, 400][index % 2]));
                    let noise = (random.random::<i64>() >> random.random_range(0..64)) as u64;
                    words[index] = match random.random_range(0..6) {
                        _ if !random.random_bool(change_share) => words[index],
                        0 => noise,
                        1 => words[index - lag],
                        2 => words[index - lag].wrapping_add((lag as u64) << 8),
                        3 => random.random::<u64>() | 0xff,
                        _ => words[index - lag].wrapping_add((noise as i16 as u64) << [0, 8, 13][index % 3]),
                    };
                }
                check_round_trip(&before, &words).0.into_iter().for_each(|code| is_used[usize::from(code)] = true);
                before.clone_from(&words);
            }
        }
        let is_needed = |code: usize| match code % LAG_COUNT {
            _ if code >= PLAIN => true,
            0 => false,
            EXTENDED_LAG => code / LAG_COUNT != RELATIVE_FORM && code < PLAIN - 1,
            _ => true,
        };
        assert_eq!((0..=DISTANT_COPY).filter(|&code| is_needed(code) && !is_used[code]).collect::<Vec<_>>(), []);
    }

    #[test]
    fn long_runs_cost_nearly_nothing() {
        let mut random = StdRng::seed_from_u64(1);
        let mut words: Vec<u64> = (0..200_000).map(|_| random.random::<u64>() & !(1 << 63) | 1 << 62).collect();
        assert!(check_round_trip(&[], &words).1 < 8 * words.len() + 100);
        let before = words.clone();
        words[150_000] += 2;
        words.resize(400_000, 0);
        assert!(check_round_trip(&before, &words).1 < 20);
    }
}

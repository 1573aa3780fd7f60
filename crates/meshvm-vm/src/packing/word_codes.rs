//! The encoding of single words: a code of one byte, and an operand of 0 to 8 bytes.
//!
//! A code adds its operand to the word that is `lag` words earlier. With a lag of 0, that is the word's own previous
//! value, which is zero in a new part of the heap. Similar objects have similar references, so most operands are short.
//! Decoding takes no branch that depends on the data.

use std::cell::Cell;

use super::{PADDING_BYTES, hash_word};
use crate::value::Value;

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
pub(super) const UNCHANGED: u8 = PLAIN as u8;
const WHOLE_WORD: usize = PLAIN + 8;
/// Like `PLAIN`, for a negative operand of 1 to 7 bytes.
const NEGATIVE: usize = WHOLE_WORD;
/// The operand is a lag of two bytes.
const DISTANT_COPY: usize = NEGATIVE + 8;
/// The codes from here on are not those of words.
const CODE_COUNT: u8 = DISTANT_COPY as u8 + 1;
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

#[inline(always)]
pub(super) fn get_operand_length(code: u8) -> usize {
    RULES.operand_lengths[usize::from(code)]
}

/// Applies `codes` to `words[start..]`, up to the first that is not of a word. Returns their number, and the remaining operands.
#[inline(always)]
pub(super) fn apply_word_codes<'a>(
    codes: &[u8],
    operands: &'a [u8],
    words: &mut [u64],
    start: usize,
) -> Option<(usize, &'a [u8])> {
    let words = Cell::from_mut(words).as_slice_of_cells();
    let (mut index, mut offset, last_offset) = (start, 0, operands.len().checked_sub(PADDING_BYTES)?);
    for (&code, word) in codes.iter().zip(words.get(start..)?) {
        if code >= CODE_COUNT {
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

/// The last index of each hash of a word, and of each hash of the bits that similar words share.
pub(super) struct History {
    equal_indexes: [u32; 1 << HASH_BITS],
    similar_indexes: [u32; 1 << HASH_BITS],
}

impl History {
    pub(super) fn new() -> Self {
        Self { equal_indexes: [0; _], similar_indexes: [0; _] }
    }

    /// Returns a short code and operand for `words[index]`, which was `previous`.
    #[inline(always)]
    pub(super) fn choose_code(&mut self, words: &[u64], index: usize, previous: u64) -> (usize, u64) {
        let word = words[index];
        let change = word.wrapping_sub(previous);
        let count_bytes = |bits: u64| 8 - bits.leading_zeros() as usize / 8;
        if change < 1 << 16 {
            return (PLAIN + count_bytes(change), change);
        }
        let replace_index = |indexes: &mut [u32; 1 << HASH_BITS], key: u64| {
            let slot = &mut indexes[hash_word(key, HASH_BITS)];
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

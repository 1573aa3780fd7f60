//! The encoding of a run of similar objects, column by column.
//!
//! A table is its shape, and then a [`Column`] and its operands for each word of a row. Most columns are constant or
//! grow at a constant rate, and have no operands. Decoding a word takes about a quarter of the instructions of a code.

use serde::{Deserialize, Serialize};

use super::{append_varint, take_varint};
use crate::value::Value;

const COLUMN_COUNT_MAX: usize = 32;
/// A table fits in the first-level cache, and an outlier widens only this many operands.
const ROW_COUNT_MAX: usize = 255;
/// Smaller tables are longer than the codes of their words.
const ROW_COUNT_MIN: usize = 6;
const WORD_COUNT_MIN: usize = 16;
/// A row is an outlier if it differs from its neighbour by this many bits more than other rows do.
const OUTLIER_BITS: u32 = 16;
/// If this many differences are no narrower than the words of their column, the others are not measured.
const SAMPLE_LENGTH: usize = 6;
const DICTIONARY_LENGTH_MAX: usize = 32;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Shape {
    column_count: u8,
    row_count: u8,
}

/// Each operand has `width` bytes, and stands for `minimum + (operand << shift)`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Scale {
    minimum: i64,
    shift: u8,
    width: u8,
}

/// Its encoding is that of postcard, whose calls would cost more than a short column does.
#[derive(Clone, Copy, Serialize, Deserialize)]
enum Column {
    Words(Scale),
    /// The operands are the differences between the consecutive words after `first`.
    Differences {
        first: u64,
        scale: Scale,
    },
    /// Followed by this many distinct words, and one byte for each row that selects one.
    Dictionary(u8),
}

impl Column {
    #[inline(always)]
    fn append_to(self, output: &mut Vec<u8>) {
        let Scale { minimum, shift, width } = match self {
            Self::Words(scale) => {
                output.push(0);
                scale
            }
            Self::Differences { first, scale } => {
                output.push(1);
                append_varint(first, output);
                scale
            }
            Self::Dictionary(length) => return output.extend_from_slice(&[2, length]),
        };
        append_varint((minimum << 1 ^ minimum >> 63) as u64, output);
        output.extend_from_slice(&[shift, width]);
    }

    #[inline(always)]
    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let first = match bytes.split_off_first()? {
            0 => None,
            1 => Some(take_varint(bytes)?),
            2 => return Some(Self::Dictionary(*bytes.split_off_first()?)),
            _ => return None,
        };
        let (zigzag, [shift, width]) = (take_varint(bytes)?, *bytes.split_off(..2)?.first_chunk()?);
        let scale = Scale { minimum: (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64), shift, width };
        Some(first.map_or(Self::Words(scale), |first| Self::Differences { first, scale }))
    }
}

/// The class of a word that is neither a reference to a non-empty object nor `WIDE`. That of a reference is its tag.
const NARROW: u8 = 0;
/// Text, hashes and most floats.
const WIDE: u8 = 1;

#[inline(always)]
fn classify(word: u64) -> u8 {
    static CLASSES_BY_TAG: [u8; 256] = {
        let (mut classes, mut tag) = ([NARROW; 256], 0);
        while tag < classes.len() {
            classes[tag] = if Value::is_reference_tag(tag as u8) { tag as u8 } else { NARROW };
            tag += 1;
        }
        classes
    };
    let narrow_class = CLASSES_BY_TAG[usize::from(if word >> 32 != 0 { word as u8 } else { 0 })];
    if word.wrapping_add(1 << 55) >> 56 == 0 { narrow_class } else { WIDE }
}

impl Shape {
    pub(super) fn count_words(self) -> usize {
        usize::from(self.column_count) * usize::from(self.row_count)
    }

    /// Finds a table that starts within the first `window_length` of `words`, and returns its index.
    #[inline]
    pub(super) fn find(words: &[u64], window_length: usize) -> Option<(usize, Self)> {
        let start = words[..window_length].iter().position(|word| classify(*word) > WIDE).unwrap_or(0);
        let (words, class) = (&words[start..], classify(words[start]));
        let column_count = (1..=COLUMN_COUNT_MAX.min(words.len() / ROW_COUNT_MIN))
            .find(|&column_count| classify(words[column_count]) == class && is_period(words, column_count))?;
        let rows = words.chunks_exact(column_count).take(ROW_COUNT_MAX);
        // The class depends only on these bits, which most rows share.
        let mask = if words[0] >> 32 == 0 { u64::MAX << 32 } else { u64::MAX << 32 | 0xff };
        let mut row_count = rows.take_while(|row| (row[0] ^ words[0]) & mask == 0 || classify(row[0]) == class).count();
        // A row at either end may belong to other objects, or be unused capacity.
        let get_row = |index: usize| &words[index * column_count..][..column_count];
        let measure_step = |index: usize| measure_difference(get_row(index), get_row(index + 1));
        let step_bits_max = measure_step(2).max(measure_step(3)) + OUTLIER_BITS;
        (measure_step(0).max(measure_step(1)) <= step_bits_max).then_some(())?;
        let is_last_outlier = |count: usize| get_row(count - 1) == [0] || measure_step(count - 2) > step_bits_max;
        while row_count >= ROW_COUNT_MIN && is_last_outlier(row_count) {
            row_count -= 1;
        }
        let shape = Self { column_count: column_count as u8, row_count: row_count as u8 };
        (row_count >= ROW_COUNT_MIN && shape.count_words() >= WORD_COUNT_MIN).then_some((start, shape))
    }
}

/// Whether `words` start with enough rows of `column_count` whose first words have one class, and the classes of the
/// first two rows mostly agree.
#[inline(always)]
fn is_period(words: &[u64], column_count: usize) -> bool {
    let is_mismatch = |index: usize, other_index: usize| classify(words[index]) != classify(words[other_index]);
    !(2..ROW_COUNT_MIN).any(|row_index| is_mismatch(0, row_index * column_count))
        && (1..column_count).filter(|&index| is_mismatch(index, index + column_count)).count() <= column_count / 4
}

/// The sum of the lengths in bits of the ranges in which the words of two rows differ.
#[inline(always)]
fn measure_difference(row: &[u64], other_row: &[u64]) -> u32 {
    let count_bits = |bits: u64| u64::BITS.saturating_sub(bits.leading_zeros() + bits.trailing_zeros());
    row.iter().zip(other_row).map(|(word, other)| count_bits(word ^ other)).sum()
}

impl Scale {
    #[inline(always)]
    fn fit(values: impl Iterator<Item = u64> + Clone) -> Self {
        let first = values.clone().next().unwrap_or_default();
        let (mut minimum, mut maximum, mut varying_bits) = (i64::MAX, i64::MIN, 0);
        for value in values {
            (minimum, maximum) = (minimum.min(value as i64), maximum.max(value as i64));
            varying_bits |= value ^ first;
        }
        let shift = varying_bits.trailing_zeros() % u64::BITS;
        let width = (u64::BITS - (maximum.abs_diff(minimum) >> shift).leading_zeros()).div_ceil(8);
        // Unchanged text can still be compressed.
        if width == 8 {
            Self { minimum: 0, shift: 0, width: 8 }
        } else {
            Self { minimum, shift: shift as u8, width: width as u8 }
        }
    }

    #[inline(always)]
    fn append_operands(self, values: impl ExactSizeIterator<Item = u64>, output: &mut Vec<u8>) {
        let (start, width, count) = (output.len(), usize::from(self.width), values.len());
        if width > 0 {
            output.resize(start + count * width + 8, 0);
            let operands = &mut output[start..];
            for (index, value) in values.enumerate() {
                let operand = value.wrapping_sub(self.minimum as u64) >> self.shift;
                operands[index * width..][..8].copy_from_slice(&operand.to_le_bytes());
            }
            output.truncate(start + count * width);
        }
    }

    /// Stores `convert` of the value of each operand in `words`.
    #[inline(always)]
    fn decode_operands<'a>(
        self,
        operands: &mut &[u8],
        words: impl ExactSizeIterator<Item = &'a mut u64>,
        mut convert: impl FnMut(u64) -> u64,
    ) -> Option<()> {
        let (width, factor) = (usize::from(self.width), 1_u64.checked_shl(self.shift.into())?);
        let (padded, exact) = (*operands, operands.split_off(..words.len() * width)?);
        let mut scale = |operand: u64| convert(operand.wrapping_mul(factor).wrapping_add_signed(self.minimum));
        match width {
            0 => fill_words(words, std::iter::repeat(0), scale),
            1 => fill_words(words, exact.iter().map(|operand| (*operand).into()), scale),
            2 => fill_words(words, exact.as_chunks().0.iter().map(|bytes| u16::from_le_bytes(*bytes).into()), scale),
            8 if self.minimum == 0 && factor == 1 => {
                fill_words(words, exact.as_chunks().0.iter().copied().map(u64::from_le_bytes), convert)
            }
            _ => {
                let mask = u64::MAX >> 64_usize.checked_sub(8 * width)?;
                for (index, word) in words.enumerate() {
                    *word = scale(u64::from_le_bytes(*padded.get(index * width..)?.first_chunk()?) & mask);
                }
            }
        }
        Some(())
    }
}

/// Unlike `for_each`, this loop is always inlined, so the state of `convert` stays in registers.
#[inline(always)]
fn fill_words<'a>(
    words: impl Iterator<Item = &'a mut u64>,
    operands: impl Iterator<Item = u64>,
    mut convert: impl FnMut(u64) -> u64,
) {
    for (word, operand) in words.zip(operands) {
        *word = convert(operand);
    }
}

/// Appends the table of `shape` that `words` start with.
#[inline(never)]
pub(super) fn encode_table(shape: Shape, words: &[u64], output: &mut Vec<u8>) {
    output.extend_from_slice(&[shape.column_count, shape.row_count]);
    let (column_count, row_count) = (usize::from(shape.column_count), usize::from(shape.row_count));
    if column_count == 1 {
        return encode_column(&words[..row_count], output);
    }
    let column = &mut [0; ROW_COUNT_MAX][..row_count];
    for column_index in 0..column_count {
        column.iter_mut().zip(words.chunks_exact(column_count)).for_each(|(word, row)| *word = row[column_index]);
        encode_column(column, output);
    }
}

fn encode_column(words: &[u64], output: &mut Vec<u8>) {
    let differences = words[1..].iter().zip(words).map(|(word, previous)| word.wrapping_sub(*previous));
    let scale = Scale::fit(words.iter().copied());
    let fit_differences =
        |count| Some(Scale::fit(differences.clone().take(count))).filter(|fit| fit.width < scale.width);
    let difference_scale = fit_differences(SAMPLE_LENGTH).and_then(|_| fit_differences(words.len()));
    if try_append_dictionary(words, words.len() * usize::from(difference_scale.unwrap_or(scale).width), output) {
        return;
    }
    if let Some(scale) = difference_scale {
        Column::Differences { first: words[0], scale }.append_to(output);
        scale.append_operands(differences, output);
    } else {
        Column::Words(scale).append_to(output);
        scale.append_operands(words.iter().copied(), output);
    }
}

/// Appends a dictionary column if that is shorter than `byte_count`.
fn try_append_dictionary(words: &[u64], byte_count: usize, output: &mut Vec<u8>) -> bool {
    let length_max = DICTIONARY_LENGTH_MAX.min(byte_count.saturating_sub(words.len()) / 8);
    if length_max < 2 {
        return false;
    }
    let (mut dictionary, mut length, mut indexes) = ([0; DICTIONARY_LENGTH_MAX], 0, [0; ROW_COUNT_MAX]);
    let mut indexes_by_hash = [u8::MAX; 256];
    for (word, index) in words.iter().zip(&mut indexes) {
        let cached_index = &mut indexes_by_hash[super::hash_word(*word, u8::BITS)];
        let cached_word = dictionary.get(usize::from(*cached_index));
        if cached_word != Some(word) {
            // The first word with a hash is not in the dictionary.
            let position = cached_word.and_then(|_| dictionary[..length].iter().position(|other| other == word));
            let position = position.unwrap_or(length);
            if position == length_max {
                return false;
            }
            (dictionary[position], length, *cached_index) = (*word, length.max(position + 1), position as u8);
        }
        *index = *cached_index;
    }
    Column::Dictionary(length as u8).append_to(output);
    output.extend_from_slice(bytemuck::cast_slice(&dictionary[..length]));
    output.extend_from_slice(&indexes[..words.len()]);
    true
}

/// Decodes the table at the start of `operands` into the start of `words`, and returns its number of words.
#[inline(never)]
pub(super) fn decode_table(operands: &mut &[u8], words: &mut [u64]) -> Option<usize> {
    let [column_count, row_count] = *operands.split_off(..2)?.first_chunk()?;
    let shape = Shape { column_count, row_count };
    let (words, column_count) = (words.get_mut(..shape.count_words())?, usize::from(shape.column_count));
    if column_count == 1 {
        // Consecutive words, such as those of a str or of a list of numbers, are decoded with vector instructions.
        decode_column(operands, words.iter_mut())?;
    } else {
        for column_index in 0..column_count {
            decode_column(operands, words.chunks_exact_mut(column_count).map(|row| &mut row[column_index]))?;
        }
    }
    Some(words.len())
}

#[inline(always)]
fn decode_column<'a>(operands: &mut &[u8], mut column: impl ExactSizeIterator<Item = &'a mut u64>) -> Option<()> {
    match Column::take(operands)? {
        Column::Words(scale) => scale.decode_operands(operands, column, |word| word)?,
        Column::Differences { mut first, scale } => {
            *column.next()? = first;
            scale.decode_operands(operands, column, |difference| {
                first = first.wrapping_add(difference);
                first
            })?;
        }
        Column::Dictionary(length) => {
            let dictionary = operands.split_off(..8 * usize::from(length))?.as_chunks().0;
            let indexes = operands.split_off(..column.len())?;
            for (word, index) in column.zip(indexes) {
                *word = u64::from_le_bytes(*dictionary.get(usize::from(*index))?);
            }
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn columns_have_the_encoding_of_postcard() {
        for value in (0..64).flat_map(|shift| [i64::MIN >> shift, i64::MAX >> shift]) {
            let scale = Scale { minimum: value, shift: 200, width: 3 };
            let columns =
                [Column::Words(scale), Column::Differences { first: !value as u64, scale }, Column::Dictionary(200)];
            for column in columns {
                let (mut bytes, expected) = (Vec::new(), postcard::to_stdvec(&column).unwrap());
                column.append_to(&mut bytes);
                let mut rest = &bytes[..];
                let decoded = postcard::to_stdvec(&Column::take(&mut rest).unwrap()).unwrap();
                assert_eq!((&bytes, &decoded, rest.len()), (&expected, &expected, 0));
            }
        }
    }
}

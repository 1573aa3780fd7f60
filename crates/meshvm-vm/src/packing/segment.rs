//! The change from one array of words to the next: the number of codes, those codes, and their operands.

use super::table::{Shape, decode_table, encode_table};
use super::word_codes::{History, UNCHANGED, apply_word_codes, get_operand_length};
use super::{append_varint, take_varint};

/// Its operand is a table.
const TABLE: u8 = 254;
/// Followed by a number of unchanged words, in two more codes.
const SKIP: u8 = 255;
/// Fewer unchanged words decode faster with one code each.
const SKIPPED_COUNT_MIN: usize = 6;
/// The number of new words after which the next table is sought.
const GROUP_LENGTH: usize = 8;

/// Applies the segment at the start of `bytes` to `words`, and returns the bytes after it. `None` if it is corrupt.
pub(super) fn apply_segment<'a>(mut bytes: &'a [u8], words: &mut [u64]) -> Option<&'a [u8]> {
    let code_count = take_varint(&mut bytes)? as usize;
    let (mut codes, mut operands) = bytes.split_at_checked(code_count)?;
    let mut index = 0;
    loop {
        let word_count;
        (word_count, operands) = apply_word_codes(codes, operands, words, index)?;
        (codes, index) = (&codes[word_count..], index + word_count);
        index += match codes.split_off_first() {
            None => return Some(operands),
            Some(&TABLE) => decode_table(&mut operands, &mut words[index..])?,
            Some(&SKIP) => u16::from_le_bytes(*codes.split_off(..2)?.first_chunk()?).into(),
            Some(_) => return None,
        };
    }
}

#[derive(Debug, Default)]
pub(super) struct SegmentEncoder {
    codes: Vec<u8>,
    operands: Vec<u8>,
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
        let (mut history, mut end, mut overwritten_count) = (History::new(), 0, 0);
        while let Some(index) = find_change(before, after, end) {
            overwritten_count += usize::from(before[index] != 0);
            (overwritten_count <= overwritten_count_max).then_some(())?;
            self.skip_words(index - end);
            self.append_word(history.choose_code(after, index, before[index]));
            end = index + 1;
        }
        let mut start = before.len();
        while let Some(zero_count) = after[start..].iter().position(|word| *word != 0) {
            start += zero_count;
            self.skip_words(start - end);
            let group_length = GROUP_LENGTH.min(after.len() - start);
            let table = Shape::find(&after[start..], group_length);
            end = start + table.map_or(group_length, |(index, _)| index);
            (start..end).for_each(|index| self.append_word(history.choose_code(after, index, 0)));
            if let Some((_, shape)) = table {
                self.codes.push(TABLE);
                encode_table(shape, &after[end..], &mut self.operands);
                end += shape.count_words();
            }
            start = end;
        }
        Some(overwritten_count)
    }

    /// An upper bound of what [`Self::append_segment`] appends.
    pub(super) fn measure_segment(&self) -> usize {
        size_of::<u32>() + self.codes.len() + self.operands.len()
    }

    /// Appends the segment that was encoded last.
    pub(super) fn append_segment(&self, output: &mut Vec<u8>) {
        append_varint(self.codes.len() as u64, output);
        output.extend_from_slice(&self.codes);
        output.extend_from_slice(&self.operands);
    }

    #[inline(always)]
    fn skip_words(&mut self, mut count: usize) {
        while count >= SKIPPED_COUNT_MIN {
            let [low, high] = u16::try_from(count).unwrap_or(u16::MAX).to_le_bytes();
            self.codes.extend_from_slice(&[SKIP, low, high]);
            count = count.saturating_sub(u16::MAX.into());
        }
        append_prefix(&mut self.codes, &[UNCHANGED; SKIPPED_COUNT_MIN], count);
    }

    #[inline(always)]
    fn append_word(&mut self, (code, operand): (usize, u64)) {
        self.codes.push(code as u8);
        append_prefix(&mut self.operands, &operand.to_le_bytes(), get_operand_length(code as u8));
    }
}

/// Appends `bytes[..length]`. A copy of constant length needs no call of `memcpy`.
#[inline(always)]
fn append_prefix<const N: usize>(output: &mut Vec<u8>, bytes: &[u8; N], length: usize) {
    output.extend_from_slice(bytes);
    output.truncate(output.len() - N + length);
}

/// The first index from `start` on at which `after` differs from `before`, which must not be longer.
#[inline(always)]
fn find_change(before: &[u64], after: &[u64], start: usize) -> Option<usize> {
    const BLOCK_LENGTH: usize = 16;
    let find_in = |start: usize, length: usize| {
        let mut pairs = before[start..].iter().zip(&after[start..]).take(length);
        pairs.position(|(before, after)| before != after).map(|index| start + index)
    };
    find_in(start, 4).or_else(|| {
        let blocks = before[start..].as_chunks::<BLOCK_LENGTH>().0.iter().zip(after[start..].as_chunks().0);
        let is_equal = |(before, after): &(&[u64; BLOCK_LENGTH], &[u64; BLOCK_LENGTH])| {
            (0..BLOCK_LENGTH).fold(0, |bits, index| bits | before[index] ^ after[index]) == 0
        };
        find_in(start + BLOCK_LENGTH * blocks.take_while(is_equal).count(), BLOCK_LENGTH)
    })
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::super::PADDING_BYTES;
    use super::*;

    /// Checks that the segment yields `after`, and that a mutation of it causes no panic. Returns its codes and its length.
    fn check_round_trip(before: &[u64], after: &[u64], random: &mut StdRng) -> (Vec<u8>, usize) {
        let (mut encoder, mut bytes, mut words) = (SegmentEncoder::default(), Vec::new(), before.to_vec());
        encoder.encode(before, after, usize::MAX).unwrap();
        encoder.append_segment(&mut bytes);
        let length = bytes.len();
        bytes.extend([0xff; PADDING_BYTES]);
        words.resize(after.len(), 0);
        assert_eq!(apply_segment(&bytes, &mut words).unwrap().len(), PADDING_BYTES);
        assert!(words == after && length <= encoder.measure_segment());
        for _ in 0..10 {
            bytes[random.random_range(0..length)] = random.random();
            apply_segment(&bytes, &mut words);
        }
        (encoder.codes, length)
    }

    fn generate_noise(random: &mut StdRng) -> u64 {
        (random.random::<i64>() >> random.random_range(0..64)) as u64
    }

    #[test]
    fn irregular_changes_round_trip() {
        let (mut random, mut is_used) = (StdRng::seed_from_u64(1), [false; 256]);
        for _ in 0..1000 {
            let mut words: Vec<u64> = Vec::new();
            for _ in 0..3 {
                let (before, change_share) = (words.clone(), random.random());
                words.resize(words.len() + random.random_range(0..400), 0);
                for index in 0..words.len() {
                    let lag = random.random_range(0..=index.min([35, 400][index % 2]));
                    let noise = generate_noise(&mut random);
                    words[index] = match random.random_range(0..6) {
                        _ if !random.random_bool(change_share) => words[index],
                        0 => noise,
                        1 => words[index - lag],
                        2 => words[index - lag].wrapping_add((lag as u64) << 8),
                        3 => random.random::<u64>() | 0xff,
                        _ => words[index - lag].wrapping_add((noise as i16 as u64) << [0, 8, 13][index % 3]),
                    };
                }
                let (codes, _) = check_round_trip(&before, &words, &mut random);
                codes.into_iter().for_each(|code| is_used[usize::from(code)] = true);
            }
        }
        assert!(is_used.iter().filter(|is_used| **is_used).count() > 230);
    }

    #[test]
    fn tables_of_any_columns_round_trip() {
        let mut random = StdRng::seed_from_u64(1);
        let mut table_count = 0;
        for _ in 0..2000 {
            let (column_count, row_count) = (random.random_range(1..20), random.random_range(1..600));
            let mut words = vec![0x6b; column_count * row_count];
            for column_index in 1..column_count {
                let [first, step, mask] = [(); 3].map(|()| generate_noise(&mut random));
                let (mode, distinct_count) = (random.random_range(0..4), random.random_range(1..40));
                for row_index in 0..row_count {
                    words[row_index * column_count + column_index] = first.wrapping_add(match mode {
                        0 => step.wrapping_mul(row_index as u64),
                        1 => step.wrapping_mul(random.random_range(0..distinct_count)),
                        2 => step.wrapping_mul(row_index as u64).wrapping_add(random.random::<u64>() & mask & 0xff0),
                        _ => random.random::<u64>() & mask,
                    });
                }
            }
            table_count += usize::from(check_round_trip(&[], &words, &mut random).0.contains(&TABLE));
        }
        assert!(table_count > 1500, "{table_count}");
    }

    #[test]
    fn long_runs_cost_nearly_nothing() {
        let mut random = StdRng::seed_from_u64(1);
        let mut words: Vec<u64> = (0..200_000).map(|_| random.random::<u64>() & !(1 << 63) | 1 << 62).collect();
        assert!(check_round_trip(&[], &words, &mut random).1 < 8 * words.len() * 101 / 100);
        let before = words.clone();
        words[150_000] += 2;
        words.resize(400_000, 0);
        assert!(check_round_trip(&before, &words, &mut random).1 < 20);
    }
}

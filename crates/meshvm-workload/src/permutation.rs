//! A seeded permutation of the nine-digit numbers, which names the manifests without a table.

use twox_hash::XxHash3_64;

const RADICES: [u64; 2] = [31_250, 32_000];
const ROUND_COUNT: usize = 4;
pub const NUMBER_LIMIT: usize = (RADICES[0] * RADICES[1]) as usize;

/// A Feistel network on the two digits of a number in the mixed radix `RADICES`.
pub(super) struct Permutation {
    pub(super) seed: u64,
}

impl Permutation {
    /// `index` must be less than `NUMBER_LIMIT`.
    pub(super) fn get_number(&self, index: usize) -> usize {
        self.run_rounds(index, 0..ROUND_COUNT, |offset, _| offset)
    }

    /// The inverse of `get_number`.
    pub(super) fn get_index(&self, number: usize) -> usize {
        self.run_rounds(number, (0..ROUND_COUNT).rev(), |offset, radix| radix - offset)
    }

    fn run_rounds(&self, value: usize, rounds: impl Iterator<Item = usize>, get_addend: fn(u64, u64) -> u64) -> usize {
        let mut digits = [value as u64 % RADICES[0], value as u64 / RADICES[0]];
        for round in rounds {
            let (side, radix) = (round % 2, RADICES[round % 2]);
            let input = digits[1 - side] * ROUND_COUNT as u64 + round as u64;
            let offset = XxHash3_64::oneshot_with_seed(self.seed, &input.to_le_bytes()) % radix;
            digits[side] = (digits[side] + get_addend(offset, radix)) % radix;
        }
        (digits[1] * RADICES[0] + digits[0]) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_spread_and_map_back_to_their_indices() {
        let (permutation, mut leading_digit_counts) = (Permutation { seed: 5 }, [0; 10]);
        for index in (0..5000).chain(NUMBER_LIMIT - 5000..NUMBER_LIMIT) {
            let number = permutation.get_number(index);
            assert_eq!(permutation.get_index(number), index);
            leading_digit_counts[number / (NUMBER_LIMIT / 10)] += 1;
        }
        assert!(leading_digit_counts.iter().all(|count| (850..1150).contains(count)), "{leading_digit_counts:?}");
    }
}

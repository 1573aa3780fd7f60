//! A digest of a multiset of records that does not depend on their order.

use std::iter::Sum;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use crate::ParcelTotals;

/// What the nodes compute for a `DatasetPart`.
#[derive(Default, Serialize, Deserialize)]
pub struct DatasetDigests {
    /// Of all records of the cluster whose partition has the dataset's prefix.
    pub stored: RecordDigest,
    /// Of the records that an import of the part stores, as are `totals`.
    pub generated: RecordDigest,
    pub totals: ParcelTotals,
}

/// The digests of disjoint parts add up to the digest of their union, so many machines can each compute a part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordDigest {
    pub record_count: u64,
    /// The sum of the XXH3 hashes of the records' lines, modulo 2^64.
    pub hash_sum: u64,
}

impl RecordDigest {
    /// `line` is a record as `meshvm export` writes it, without the newline.
    pub fn from_line(line: impl AsRef<[u8]>) -> Self {
        Self { record_count: 1, hash_sum: XxHash3_64::oneshot(line.as_ref()) }
    }
}

impl Add for RecordDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
        Self { record_count: self.record_count + other.record_count, hash_sum }
    }
}

impl Sub for RecordDigest {
    type Output = Self;

    fn sub(self, part: Self) -> Self {
        let hash_sum = self.hash_sum.wrapping_sub(part.hash_sum);
        Self { record_count: self.record_count.wrapping_sub(part.record_count), hash_sum }
    }
}

impl Sum for RecordDigest {
    fn sum<Parts: Iterator<Item = Self>>(parts: Parts) -> Self {
        parts.fold(Self::default(), Add::add)
    }
}

impl std::fmt::Display for RecordDigest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} records with the digest {:016x}", self.record_count, self.hash_sum)
    }
}

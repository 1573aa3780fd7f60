//! What the store adds to each value, and the lookups that verify it.
//!
//! Behind a value come a hash of the previous key, and a checksum of its own key and the value. So the keys form a
//! chain, which proves that a scan has skipped nothing and that a missing key is absent. The chain ends in a
//! [`Summary`] of the commit.
//!
//! A large value is not rewritten when its previous key changes. It gets a *patch entry* instead, which follows the summary
//! and overrides the hash behind the value.

use heed::RoTxn;
use twox_hash::XxHash3_64;

use super::Database;
use crate::files::report_corruption;

/// The key of the [`Summary`]. The keys of callers are less.
pub(super) const SUMMARY_KEY: &[u8] = &[0xff; 16];
pub(super) const TRAILER_BYTES: usize = 8;
/// Stands for the previous key of the first entry.
pub(super) const NO_KEY_HASH: u32 = 0;
/// A longer value is large.
const SMALL_VALUE_BYTES_MAX: usize = 4 << 10;
/// An error message shows this much of a key.
const QUOTED_KEY_BYTES_MAX: usize = 100;

#[derive(Clone, Copy)]
pub(super) struct Trailer {
    pub(super) previous_key_hash: u32,
    pub(super) checksum: u32,
}

impl Trailer {
    pub(super) fn encode(self) -> [u8; TRAILER_BYTES] {
        (u64::from(self.previous_key_hash) | u64::from(self.checksum) << 32).to_le_bytes()
    }

    fn decode(bytes: [u8; TRAILER_BYTES]) -> Self {
        let bits = u64::from_le_bytes(bytes);
        Self { previous_key_hash: bits as u32, checksum: (bits >> 32) as u32 }
    }
}

// On records of 200 bytes this hash is several times faster than a CRC.
pub(super) fn hash_key(key: &[u8]) -> u32 {
    XxHash3_64::oneshot(key) as u32
}

pub(super) fn compute_checksum(key_hash: u32, value: &[u8]) -> u32 {
    key_hash.rotate_left(16) ^ XxHash3_64::oneshot(value) as u32
}

pub(super) fn report_damage(problem: &str, key: &[u8]) -> heed::Error {
    let key = key[..key.len().min(QUOTED_KEY_BYTES_MAX)].escape_ascii();
    report_corruption(format!("{problem} at key \"{key}\"")).into()
}

pub(super) fn build_patch_key(key: &[u8]) -> Vec<u8> {
    [SUMMARY_KEY, key].concat()
}

/// A key and its stored value, as LMDB returns them.
type Found<'a> = Option<(&'a [u8], &'a [u8])>;

pub(super) struct Entry<'a> {
    pub(super) key: &'a [u8],
    pub(super) key_hash: u32,
    pub(super) value: &'a [u8],
    /// Includes the effect of the patch entry.
    pub(super) trailer: Trailer,
    pub(super) has_patch_entry: bool,
}

impl<'a> Entry<'a> {
    /// Verifies what LMDB has `found` where an entry must be.
    pub(super) fn parse(found: Found<'a>, database: Database, transaction: &RoTxn) -> heed::Result<Self> {
        let entry = Self::parse_unverified(found, database, transaction)?;
        entry.verify_checksum().map(|()| entry)
    }

    /// Like `parse`, for an entry whose value is not used. It reads only the last page of a large one.
    pub(super) fn parse_without_large_value(
        found: Found<'a>,
        database: Database,
        transaction: &RoTxn,
    ) -> heed::Result<Self> {
        let entry = Self::parse_unverified(found, database, transaction)?;
        entry.verify_key(database, transaction).map(|()| entry)
    }

    /// `verify_checksum` or `verify_key` must follow.
    pub(super) fn parse_unverified(found: Found<'a>, database: Database, transaction: &RoTxn) -> heed::Result<Self> {
        let (key, stored) = found.ok_or_else(|| report_damage("entries are missing", SUMMARY_KEY))?;
        let report_length = || report_damage("a value has the wrong length", key);
        let (value, trailer) = stored.split_last_chunk().ok_or_else(report_length)?;
        let mut entry =
            Self { key, key_hash: hash_key(key), value, trailer: Trailer::decode(*trailer), has_patch_entry: false };
        if entry.is_large()
            && let Some(patch) = database.get(transaction, &build_patch_key(key))?
        {
            let patch = Trailer::decode(patch.try_into().map_err(|_| report_length())?);
            (entry.trailer.previous_key_hash, entry.has_patch_entry) = (patch.previous_key_hash, true);
        }
        Ok(entry)
    }

    pub(super) fn is_large(&self) -> bool {
        self.value.len() > SMALL_VALUE_BYTES_MAX
    }

    pub(super) fn verify_checksum(&self) -> heed::Result<()> {
        if self.trailer.checksum != compute_checksum(self.key_hash, self.value) {
            return Err(report_damage("a checksum is wrong", self.key));
        }
        Ok(())
    }

    /// Takes constant time, because the next entry has the hash of the key too.
    pub(super) fn verify_key(&self, database: Database, transaction: &RoTxn) -> heed::Result<()> {
        if !self.is_large() {
            return self.verify_checksum();
        }
        let next = database.get_greater_than(transaction, self.key)?;
        Entry::parse_unverified(next, database, transaction)?.check_previous_key(self.key_hash)
    }

    pub(super) fn check_previous_key(&self, expected_hash: u32) -> heed::Result<()> {
        if self.trailer.previous_key_hash != expected_hash {
            return Err(report_damage("the previous entry is missing or misplaced", self.key));
        }
        Ok(())
    }

    /// Verifies that this is the first entry whose key is not less than `key`.
    pub(super) fn check_lower_bound(&self, key: &[u8], database: Database, transaction: &RoTxn) -> heed::Result<()> {
        if self.key == key {
            return Ok(());
        }
        let previous_key = database.get_lower_than(transaction, self.key)?.map(|(key, _)| key);
        if self.key < key || previous_key.is_some_and(|previous_key| previous_key >= key) {
            return Err(report_damage("a lookup ended in the wrong position", self.key));
        }
        self.check_previous_key(previous_key.map_or(NO_KEY_HASH, hash_key))
    }

    /// Returns the first entry whose key is not less than `key`, which must not be empty or above [`SUMMARY_KEY`]. A large value
    /// is not verified.
    pub(super) fn find_lower_bound(key: &[u8], database: Database, transaction: &'a RoTxn) -> heed::Result<Self> {
        let found = database.get_greater_than_or_equal_to(transaction, key)?;
        let entry = Self::parse_without_large_value(found, database, transaction)?;
        entry.check_lower_bound(key, database, transaction)?;
        Ok(entry)
    }
}

/// The last entry of every commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Summary {
    pub(super) transaction_id: u64,
    /// With the patch entries, and without this one.
    pub(super) entry_count: u64,
    /// The wrapping sum of the other entries' checksums. It exposes an intact but outdated page.
    pub(super) checksum_sum: u64,
}

impl Summary {
    pub(super) fn encode(self) -> Vec<u8> {
        [self.transaction_id, self.entry_count, self.checksum_sum].map(u64::to_le_bytes).concat()
    }

    /// Returns the summary that `transaction` sees, which must be that of the commit `transaction_id`.
    pub(super) fn read(transaction_id: u64, database: Database, transaction: &RoTxn) -> heed::Result<Self> {
        let entry = Entry::find_lower_bound(SUMMARY_KEY, database, transaction)?;
        if let &[id, count, sum] = entry.value.as_chunks().0
            && u64::from_le_bytes(id) == transaction_id
        {
            return Ok(Self {
                transaction_id,
                entry_count: u64::from_le_bytes(count),
                checksum_sum: u64::from_le_bytes(sum),
            });
        }
        Err(report_damage(&format!("the summary is not that of transaction {transaction_id}"), SUMMARY_KEY))
    }

    pub(super) fn add_entry(&mut self, checksum: u32) {
        self.entry_count += 1;
        self.checksum_sum = self.checksum_sum.wrapping_add(checksum.into());
    }

    pub(super) fn remove_entry(&mut self, checksum: u32) {
        self.entry_count = self.entry_count.wrapping_sub(1);
        self.checksum_sum = self.checksum_sum.wrapping_sub(checksum.into());
    }
}

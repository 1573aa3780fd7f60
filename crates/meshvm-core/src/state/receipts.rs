//! Lets a client of any role prove that a shard has lost a committed entry.
//!
//! A response has a receipt for the last applied entry. A shard that has lost entries continues in a later epoch, so their ids
//! lie between those of two consecutive entries of its log. The ledger keeps the last such gaps.

use meshvm_protocol::{Epoch, FoundingId, Receipt};

use super::{EntryId, Shard};
use crate::codec::encode;

const EPOCH_CHANGE_COUNT_MAX: usize = 64;

impl Shard {
    /// Call before an entry of `epoch` is applied.
    pub(super) fn record_epoch(&mut self, epoch: Epoch) {
        let changes = &mut self.ledger.epoch_changes;
        if epoch != self.applied.epoch {
            changes.truncate(EPOCH_CHANGE_COUNT_MAX - 1);
            changes.push_front((self.applied, epoch));
        }
    }

    pub(crate) fn create_receipt(&self, key: &[u8; 32], founding: Option<FoundingId>) -> Receipt {
        self.sign_entry(self.applied, key, founding)
    }

    /// A recovery accepts all earlier losses, so its incarnation voids their receipts.
    fn sign_entry(&self, id: EntryId, key: &[u8; 32], founding: Option<FoundingId>) -> Receipt {
        let hash = blake3::keyed_hash(key, &encode(&(founding, self.id, self.ledger.incarnation, id)));
        Receipt { epoch: id.epoch, index: id.index, code: *hash.as_bytes().first_chunk().expect("a hash has 32 bytes") }
    }

    /// Whether `receipt` is authentic, and for an entry that the log has skipped.
    pub(crate) fn has_lost_entry(&self, receipt: Receipt, key: &[u8; 32], founding: Option<FoundingId>) -> bool {
        let id = EntryId { epoch: receipt.epoch, index: receipt.index };
        self.ledger.epoch_changes.iter().any(|&(last_entry, next_epoch)| last_entry < id && id.epoch < next_epoch)
            && u128::from_le_bytes(self.sign_entry(id, key, founding).code) == u128::from_le_bytes(receipt.code)
    }
}

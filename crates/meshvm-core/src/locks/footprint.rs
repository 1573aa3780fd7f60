//! What a stop of an atomic program logs instead of its writes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use meshvm_document::{measure_with_wide_ints, read_int, read_map, write_int};
use meshvm_protocol::JobNumber;
use serde::{Deserialize, Serialize};

use super::access::INDEX_ENTRY_BYTES;
use super::{Access, Owner};
use crate::codec::{decode, encode_into};
use crate::error::{FatalError, Result};
use crate::store::{Key, Memtable, TableReader, decode_writes, encode_writes};
use crate::token::QueueKey;

/// The limit on the footprints of one attempt. It bounds the leaders' memory and the log entry that commits them.
pub(crate) const FOOTPRINT_BYTES_MAX: usize = 16 << 20;

/// Amounts that are still to be added to existing int fields of one record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PendingAdds {
    amounts: BTreeMap<String, i64>,
    /// The sum of the absolute amounts. The host keeps it below 2^63.
    pub magnitude: u64,
    /// An upper bound on the length of the record that the commit will write. Pending adds do not change it.
    pub record_bytes: usize,
}

impl PendingAdds {
    pub(crate) fn add(&mut self, field: &str, amount: i64) {
        *self.amounts.entry(field.to_owned()).or_default() += amount;
        self.magnitude += amount.unsigned_abs();
    }

    /// Returns `None` if a field is no int or overflows, which the locks rule out for an attempt that can commit.
    pub(crate) fn apply(&self, document: &[u8]) -> Option<Vec<u8>> {
        let (mut sum, mut copied_bytes) = (Vec::with_capacity(document.len() + size_of::<i64>()), 0);
        let mut entries = read_map(document).ok()?.map_while(|entry| entry.ok());
        for _ in 0..self.amounts.len() {
            let (amount, value) = entries.find_map(|(field, value)| Some((*self.amounts.get(field)?, value)))?;
            let offset = value.as_ptr().addr() - document.as_ptr().addr();
            sum.extend_from_slice(&document[copied_bytes..offset]);
            write_int(read_int(value).ok()?.checked_add(amount)?, &mut sum);
            copied_bytes = offset + value.len();
        }
        sum.extend_from_slice(&document[copied_bytes..]);
        Some(sum)
    }
}

/// The effects that are withheld until the commit. No key is in both `writes` and `adds`.
#[derive(Clone, Default)]
pub(crate) struct Footprint {
    /// `Access::Read` and `Access::Scan`.
    pub reads: BTreeSet<Access>,
    pub writes: Memtable,
    pub adds: BTreeMap<Key, PendingAdds>,
}

impl Footprint {
    /// Whether the commit would change a key in `range`.
    pub(crate) fn modifies_range(&self, Range { start, end }: &Range<Key>) -> bool {
        self.writes.iter_from(start).next().is_some_and(|(key, _)| *key < **end)
            || self.adds.range::<Key, _>(start..).next().is_some_and(|(key, _)| key < end)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.reads.is_empty() && self.writes.is_empty() && self.adds.is_empty()
    }

    pub(crate) fn iter_modified_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.writes.iter_from(&[]).map(|(key, _)| key).chain(self.adds.keys().map(|key| &key[..]))
    }

    pub(crate) fn iter_accesses(&self) -> impl Iterator<Item = Access> {
        let writes = self.writes.iter_from(&[]).map(|(key, _)| Access::Write(key.into()));
        self.reads.iter().cloned().chain(writes).chain(self.adds.keys().cloned().map(Access::Add))
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        let added_bytes = self.adds.iter().map(|(key, adds)| INDEX_ENTRY_BYTES + key.len() + adds.record_bytes);
        let written_bytes = self.writes.iter_written_values().map(|(key, value)| {
            // The pending adds of other programs decide whether an `add` is a write, so it counts the same either way.
            let measure = if value.is_sum() { measure_with_wide_ints } else { <[u8]>::len };
            INDEX_ENTRY_BYTES + key.len() + value.get_document().map_or(0, measure)
        });
        self.reads.iter().map(Access::memory_bytes).chain(added_bytes).chain(written_bytes).sum()
    }

    /// Adds the modifications of a later stop, and returns the pending adds that its writes supersede.
    pub(super) fn absorb_modifications(&mut self, later: Self) -> Vec<(Key, PendingAdds)> {
        let superseded = later.writes.iter_from(&[]).filter_map(|(key, _)| self.adds.remove_entry(key)).collect();
        if self.writes.is_empty() {
            self.writes = later.writes;
        } else {
            self.writes.absorb(later.writes);
        }
        for (key, adds) in later.adds {
            let total = self.adds.entry(key).or_default();
            let magnitude = total.magnitude + adds.magnitude;
            adds.amounts.iter().for_each(|(field, &amount)| total.add(field, amount));
            total.magnitude = magnitude;
        }
        superseded
    }

    /// Returns the writes that commit the footprint over the records of `reader`.
    pub(crate) fn into_writes(mut self, reader: &TableReader<'_>) -> Result<Memtable> {
        for (key, adds) in self.adds {
            let sum = reader.get_record(&key)?.and_then(|document| adds.apply(&document));
            let sum = sum
                .ok_or_else(|| FatalError::ViolatedInvariant(format!("{adds:?} do not apply to the record {key:?}")))?;
            self.writes.put_sum(key, sum[..].into());
        }
        Ok(self.writes)
    }
}

/// The footprint of one stop.
pub(crate) struct FootprintRecord {
    pub owner: Owner,
    pub job: JobNumber,
    pub stop_index: u32,
    pub partition: QueueKey,
    pub footprint: Footprint,
}

impl FootprintRecord {
    pub(crate) fn encode(&self, buffer: &mut Vec<u8>) -> Bytes {
        let Self { owner, job, stop_index, partition, footprint: Footprint { reads, writes, adds } } = self;
        /// Above the length of the other fields if there are no reads or adds.
        const HEADER_CAPACITY: usize = 48;
        let writes = encode_writes(writes, buffer);
        let mut encoded = Vec::with_capacity(HEADER_CAPACITY + writes.0.len());
        encode_into(&(owner, job, stop_index, partition, reads, writes, adds), &mut encoded);
        encoded.into()
    }

    pub(crate) fn decode(encoded: &[u8]) -> Result<Self> {
        let (owner, job, stop_index, partition, reads, writes, adds) = decode(encoded)?;
        let footprint = Footprint { reads, writes: decode_writes(writes)?, adds };
        Ok(Self { owner, job, stop_index, partition, footprint })
    }
}

#[cfg(test)]
mod tests {
    use meshvm_document::{write_map_header, write_str};

    use super::*;

    /// One search for each field passes 4.5e10 fields.
    #[test]
    fn adds_to_many_fields_take_one_pass() {
        const FIELD_COUNT: i64 = 300_000;
        let encode_fields = |factor| {
            let mut document = Vec::new();
            write_map_header(FIELD_COUNT as _, &mut document);
            for index in 0..FIELD_COUNT {
                write_str(&index.to_string(), &mut document);
                write_int(1 + index * factor, &mut document);
            }
            document
        };
        let mut adds = PendingAdds::default();
        (1..FIELD_COUNT).for_each(|index| adds.add(&index.to_string(), index));
        assert!(adds.apply(&encode_fields(0)) == Some(encode_fields(1)));
        adds.add("absent", 1);
        assert!(adds.apply(&encode_fields(0)).is_none());
    }
}

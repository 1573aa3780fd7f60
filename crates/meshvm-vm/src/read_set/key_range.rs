//! The keys that a scan has covered, whether or not they had records.

use smallvec::SmallVec;

use crate::packing::{append_varint, take_varint};

/// Follows every key that starts with the preceding bytes, because UTF-8 does not use it.
const PREFIX_END: u8 = 0xff;
/// The sequence number, three lengths and the digest.
const ENTRY_OVERHEAD_BYTES: usize = 12;

pub(super) type Bound = SmallVec<[u8; 24]>;

/// The keys from `start` up to, but without, `end`. Both begin with the prefix of the scan.
#[derive(Clone, Debug)]
pub(crate) struct KeyRange {
    prefix_length: usize,
    pub(super) start: Bound,
    pub end: Bound,
}

fn concatenate(first: &[u8], second: &[u8]) -> Bound {
    let mut bound = Bound::from_slice(first);
    if !second.is_empty() {
        bound.extend_from_slice(second);
    }
    bound
}

impl KeyRange {
    /// `last_key` is that of the record at which the scan has reached its limit. `None` if the range is empty.
    pub(crate) fn new(
        prefix: &str,
        start_after: Option<&str>,
        end_before: Option<&str>,
        last_key: Option<&[u8]>,
    ) -> Option<Self> {
        let start = match start_after.filter(|key| *key >= prefix) {
            Some(key) => concatenate(key.as_bytes(), &[0]),
            None => Bound::from_slice(prefix.as_bytes()),
        };
        let prefix_end = concatenate(prefix.as_bytes(), &[PREFIX_END]);
        let end = match (last_key, end_before) {
            (Some(key), _) => concatenate(key, &[0]),
            (None, Some(key)) => prefix_end.min(Bound::from_slice(key.as_bytes())),
            (None, None) => prefix_end,
        };
        (start < end).then_some(Self { prefix_length: prefix.len(), start, end })
    }

    /// The `prefix` and `start_after` of a scan that begins at `start`. `None` if the range is corrupt.
    pub(crate) fn get_scan_arguments(&self) -> Option<(&str, Option<&str>)> {
        let prefix = std::str::from_utf8(&self.start[..self.prefix_length]).ok()?;
        let start_after = (self.start.len() > self.prefix_length).then(|| &self.start[..self.start.len() - 1]);
        Some((prefix, start_after.map(std::str::from_utf8).transpose().ok()?))
    }

    /// A lower bound of the encoded length of an entry with this range.
    pub(super) fn measure_entry(&self) -> usize {
        ENTRY_OVERHEAD_BYTES + self.start.len() + self.end.len() - self.prefix_length - 1
    }

    /// Appends the prefix and what follows it in each bound, of which [`PREFIX_END`] is omitted.
    pub(super) fn append_to(&self, output: &mut Vec<u8>) {
        let (prefix, start) = self.start.split_at(self.prefix_length);
        let end = Some(&self.end[self.prefix_length..]).filter(|end| *end != [PREFIX_END]).unwrap_or_default();
        for part in [prefix, start, end] {
            append_varint(part.len() as u64, output);
            output.extend_from_slice(part);
        }
    }

    pub(super) fn take(bytes: &mut &[u8]) -> Option<Self> {
        let mut take_part = || take_varint(bytes).and_then(|length| bytes.split_off(..length as usize));
        let (prefix, start, end) = (take_part()?, take_part()?, take_part()?);
        let (start, end) =
            (concatenate(prefix, start), concatenate(prefix, if end.is_empty() { &[PREFIX_END] } else { end }));
        (start < end).then_some(Self { prefix_length: prefix.len(), start, end })
    }
}

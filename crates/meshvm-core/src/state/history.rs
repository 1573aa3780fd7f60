//! The stored form of a shard's history.
//!
//! A block is one value of the table, and holds consecutive writing commands of one log entry: the list of their jobs,
//! and then the packed commands. Each command repeats its encoded writes, and adds only the part of each old value that
//! differs from the new one.

use bytes::Bytes;
use meshvm_protocol::{Author, JobNumber, RecordCursor, RecordWrite, WriteEffect, pack_quickly, pack_raw};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::codec::{decode_next, encode_into};
use crate::error::{FatalError, Result};
use crate::store::{Key, Slice, WrittenValue, keys, unpack_commands};

/// A smaller block compresses badly by itself, but the compression of its entry reduces its writes to back references.
const COMPRESSED_BYTES_MIN: usize = 1536;
const SKIPPED_BYTES_DIVISOR: usize = 8;

type Jobs = SmallVec<[JobNumber; 4]>;

/// The range of keys that has all blocks of a job.
#[derive(Serialize, Deserialize)]
pub(crate) struct HistorySpan {
    pub first_key: Key,
    pub last_key: Key,
    /// If set, the job's blocks before `first_key` are removed.
    pub is_purging: bool,
}

impl HistorySpan {
    /// Returns the smallest span that covers `stored` and the given keys.
    pub(crate) fn extend(stored: Option<Self>, first_key: Key, last_key: Key) -> Self {
        match stored {
            Some(span) => {
                Self { first_key: span.first_key.min(first_key), last_key: span.last_key.max(last_key), ..span }
            }
            None => Self { first_key, last_key, is_purging: false },
        }
    }
}

/// Followed by one `OldValue` per write, if `author` is a program.
#[derive(Serialize, Deserialize)]
pub(crate) struct CommandHeader<'a> {
    pub author: Author,
    /// Present if `author` is a program.
    pub job: Option<JobNumber>,
    /// The command is in the cuts with a greater clock.
    pub clock: u32,
    #[serde(borrow)]
    pub writes: Slice<'a>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum OldValue<'a> {
    Unchanged,
    Absent,
    /// `middle` between the first `prefix_bytes` and the last `suffix_bytes` of the new value.
    Delta {
        prefix_bytes: usize,
        suffix_bytes: usize,
        #[serde(borrow)]
        middle: Slice<'a>,
    },
    TooLarge,
}

fn count_equal_pairs<T: PartialEq>(first: impl Iterator<Item = T>, second: impl Iterator<Item = T>) -> usize {
    first.zip(second).take_while(|(first, second)| first == second).count()
}

fn measure_common_prefix(first: &[u8], second: &[u8]) -> usize {
    let length = 8 * count_equal_pairs(first.as_chunks::<8>().0.iter(), second.as_chunks().0.iter());
    length + count_equal_pairs(first[length..].iter(), second[length..].iter())
}

fn measure_common_suffix(first: &[u8], second: &[u8]) -> usize {
    let length = 8 * count_equal_pairs(first.as_rchunks::<8>().1.iter().rev(), second.as_rchunks().1.iter().rev());
    length + count_equal_pairs(first.iter().rev().skip(length), second.iter().rev().skip(length))
}

impl<'a> OldValue<'a> {
    pub(crate) fn new(before: Option<&'a [u8]>, after: Option<&[u8]>) -> Self {
        if before == after {
            return Self::Unchanged;
        }
        let (Some(before), after) = (before, after.unwrap_or_default()) else { return Self::Absent };
        let prefix_bytes = measure_common_prefix(before, after);
        let suffix_bytes = measure_common_suffix(&before[prefix_bytes..], &after[prefix_bytes..]);
        Self::Delta { prefix_bytes, suffix_bytes, middle: Slice(&before[prefix_bytes..before.len() - suffix_bytes]) }
    }

    fn to_effect(&self, after: Option<&[u8]>) -> Result<WriteEffect> {
        let before = match *self {
            Self::Unchanged => return Ok(WriteEffect::Untracked),
            Self::TooLarge => return Ok(WriteEffect::TooLarge),
            Self::Absent => None,
            Self::Delta { prefix_bytes, suffix_bytes, middle } => {
                let after = after.unwrap_or_default();
                if prefix_bytes + suffix_bytes > after.len() {
                    let message = format!("a delta reuses {prefix_bytes} + {suffix_bytes} of {} bytes", after.len());
                    return Err(FatalError::ViolatedInvariant(message));
                }
                Some([&after[..prefix_bytes], middle.0, &after[after.len() - suffix_bytes..]].concat().into())
            }
        };
        Ok(WriteEffect::Changed { before, after: after.map(Bytes::copy_from_slice) })
    }
}

/// Appends a command that has only the keys of `writes`, and whether each is a sum. `author` is not a program.
pub(crate) fn encode_untracked_command<'a>(
    author: Author,
    clock: u32,
    writes: impl Iterator<Item = (&'a [u8], bool)>,
    commands: &mut Vec<u8>,
) {
    let mut encoded = Vec::new();
    writes.for_each(|(key, is_sum)| WrittenValue::new(Some(&[]), is_sum).encode(key, &mut encoded));
    encode_command(author, clock, &encoded, commands);
}

/// Appends a command with the encoded `writes`. `author` is not a program.
pub(crate) fn encode_command(author: Author, clock: u32, writes: &[u8], commands: &mut Vec<u8>) {
    encode_into(&CommandHeader { author, job: None, clock, writes: Slice(writes) }, commands);
}

/// Appends `write` as a command that is in all cuts.
pub(crate) fn encode_restored_write(write: &RecordWrite, job: Option<JobNumber>, commands: &mut Vec<u8>) {
    let (old_value, after) = match &write.effect {
        WriteEffect::Changed { before, after } => {
            (OldValue::new(before.as_deref(), after.as_deref()), after.as_deref())
        }
        WriteEffect::Untracked => (OldValue::Unchanged, Some(&[][..])),
        WriteEffect::TooLarge => (OldValue::TooLarge, Some(&[][..])),
    };
    let (key, mut encoded) = (keys::encode_record(&write.record.partition, &write.record.key), Vec::new());
    WrittenValue::new(after, write.is_sum).encode(&key, &mut encoded);
    let is_tracked = matches!(write.author, Author::Program(_));
    let job = job.filter(|_| is_tracked);
    encode_into(&CommandHeader { author: write.author, job, clock: 0, writes: Slice(&encoded) }, commands);
    if is_tracked {
        encode_into(&old_value, commands);
    }
}

/// Returns the stored form of `commands`, whose programs belong to `jobs`.
///
/// zstd would save a third of the bytes, for 3% more CPU time in the main job (journal/decisions/history-and-undo.md).
pub(crate) fn encode_block(jobs: &[JobNumber], commands: &[u8]) -> Vec<u8> {
    let packed = if commands.len() < COMPRESSED_BYTES_MIN { pack_raw(commands) } else { pack_quickly(commands) };
    let mut block = Vec::with_capacity(size_of_val(jobs) + packed.len());
    encode_into(&jobs, &mut block);
    block.extend_from_slice(&packed);
    block
}

pub(crate) struct StoredBlock<'a> {
    pub jobs: Jobs,
    packed_commands: &'a [u8],
}

impl<'a> StoredBlock<'a> {
    pub(crate) fn parse(mut block: &'a [u8]) -> Result<Self> {
        Ok(Self { jobs: decode_next(&mut block)?, packed_commands: block })
    }

    /// Returns the input of [`decode_commands`].
    pub(crate) fn unpack(&self) -> Result<Bytes> {
        unpack_commands(self.packed_commands)
    }
}

/// One write of a block.
pub(crate) struct StoredWrite<'a> {
    pub author: Author,
    pub job: Option<JobNumber>,
    pub clock: u32,
    pub key: &'a [u8],
    value: WrittenValue<'a>,
    old_value: OldValue<'a>,
}

impl StoredWrite<'_> {
    pub(crate) fn is_sum(&self) -> bool {
        self.value.is_sum()
    }

    /// `None` for a deletion. Empty if the history has only the key.
    pub(crate) fn get_document(&self) -> Option<&[u8]> {
        self.value.get_document()
    }

    /// Whether a program's write has left the record as it was.
    pub(crate) fn is_unchanged(&self) -> bool {
        matches!(self.old_value, OldValue::Unchanged)
    }

    /// An upper bound on the size of the result of `expand`.
    pub(crate) fn estimate_bytes(&self) -> usize {
        let middle_bytes = if let OldValue::Delta { middle, .. } = self.old_value { middle.0.len() } else { 0 };
        size_of::<RecordWrite>() + self.key.len() + 2 * self.value.get_document().map_or(0, <[u8]>::len) + middle_bytes
    }

    /// The work of passing over the write, in the unit of `estimate_bytes`. Its values are only decompressed.
    pub(crate) fn estimate_skip_bytes(&self) -> usize {
        size_of::<Key>() + self.key.len() + self.estimate_bytes() / SKIPPED_BYTES_DIVISOR
    }

    pub(crate) fn get_effect(&self) -> Result<WriteEffect> {
        self.old_value.to_effect(self.value.get_document())
    }

    pub(crate) fn expand(&self) -> Result<RecordWrite> {
        let (partition, key) = keys::decode_record(self.key)?;
        let record = RecordCursor { partition: partition.to_owned(), key: key.to_owned() };
        Ok(RecordWrite { author: self.author, record, is_sum: self.is_sum(), effect: self.get_effect()? })
    }
}

pub(crate) fn decode_commands(mut commands: &[u8]) -> Result<Vec<StoredWrite<'_>>> {
    let mut decoded = Vec::new();
    while !commands.is_empty() {
        let CommandHeader { author, job, clock, writes: Slice(mut writes) } = decode_next(&mut commands)?;
        while !writes.is_empty() {
            let (key, value) = decode_next(&mut writes)?;
            let is_tracked = matches!(author, Author::Program(_));
            let old_value = if is_tracked { decode_next(&mut commands)? } else { OldValue::Unchanged };
            decoded.push(StoredWrite { author, job, clock, key, value, old_value });
        }
    }
    Ok(decoded)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::option;
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::codec::encode;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn old_value_is_restored_from_only_the_differing_bytes(
            prefix in vec(0..2u8, 0..40),
            suffix in vec(0..2u8, 0..40),
            middles in [option::of(vec(0..2u8, 0..4)), option::of(vec(0..2u8, 0..4))],
        ) {
            let [before, after] = middles.map(|middle| Some(Bytes::from([&prefix[..], &middle?, &suffix].concat())));
            let old_value = OldValue::new(before.as_deref(), after.as_deref());
            prop_assert!(after.is_none() || encode(&old_value).len() < 8);
            let actual = old_value.to_effect(after.as_deref()).unwrap();
            let expected = if before == after { WriteEffect::Untracked } else { WriteEffect::Changed { before, after } };
            prop_assert_eq!(actual, expected);
        }
    }
}

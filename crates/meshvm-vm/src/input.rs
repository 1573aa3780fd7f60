//! The launch input, of which a machine may have only parts.

use std::cell::{Cell, OnceCell, RefCell};
use std::fmt::Debug;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::value::Span;

/// A stop passes on at most this many of the parts that it has read, because the next stop often reads them too.
const RETAINED_PART_COUNT_MAX: usize = 16;
const RETAINED_PART_BYTES_MAX: usize = 1024;
/// A program that has not reused a part passes its parts on only at the end of its first stop, and of one in this many.
/// The interval is odd, so that it meets both halves of a program that reads each part in two consecutive stops.
const RETENTION_TRIAL_INTERVAL: u32 = 7;
const SCATTERED_REGION_COUNT_MIN: u32 = 8;

/// An observed stop that reads more than this misses its input.
const OBSERVED_RANGE_COUNT_MAX: usize = 16;
const OBSERVED_BYTES_MAX: usize = 4 << 10;
/// Observed reads that are at most this far apart become one range.
const OBSERVED_GAP_BYTES_MAX: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum PartUsage {
    /// The current stop has missed it.
    Requested,
    /// One earlier stop has read it.
    Retained,
    /// Several earlier stops have read it.
    Reused,
}

/// The bytes of the input from `offset` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputPart {
    pub offset: usize,
    pub bytes: Bytes,
    usage: PartUsage,
}

impl InputPart {
    /// Returns the answer to a [`MissingInput`].
    pub fn new(offset: usize, bytes: Bytes) -> Self {
        Self { offset, bytes, usage: PartUsage::Requested }
    }

    /// Whether no earlier stop has passed the part on.
    pub fn is_new(&self) -> bool {
        self.usage == PartUsage::Requested
    }

    /// `range` is in the whole input.
    fn get_bytes(&self, range: &Range<usize>) -> Option<&[u8]> {
        self.bytes.get(range.start.checked_sub(self.offset)?..range.end - self.offset)
    }
}

/// The first read of a stop that no single part could serve.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MissingInput {
    pub range: Range<usize>,
    pub input_length: usize,
}

/// Supplies parts of the input to a running stop, which then need not run again.
pub trait InputSource: Debug + Send {
    /// Returns a part that has all of `missing.range`, or `None` to void the stop. The stop has `part_count` parts from
    /// this source so far.
    fn read_part(&self, missing: MissingInput, part_count: usize) -> Option<InputPart>;
}

/// A list that grows while earlier items are borrowed.
#[derive(Debug, Default)]
pub(crate) struct SuppliedParts(OnceCell<Option<Box<(InputPart, Self)>>>);

impl Iterator for SuppliedParts {
    type Item = InputPart;

    fn next(&mut self) -> Option<InputPart> {
        let part;
        (part, *self) = *self.0.take()??;
        Some(part)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Input {
    length: usize,
    /// Empty if there are only `parts`.
    whole: Bytes,
    /// Each with whether it has been read.
    parts: Vec<(InputPart, Cell<bool>)>,
    source: Option<Box<dyn InputSource>>,
    /// From `source`. They are not passed on.
    pub supplied_parts: SuppliedParts,
    missing_bounds: Cell<Option<(usize, usize)>>,
    /// Serves the reads that `parts` cannot, which `observed_ranges` then covers.
    observed: Bytes,
    observed_ranges: RefCell<Vec<Range<usize>>>,
    /// One bit for each of 32 to 64 equal regions, set if the stop has used a dict that starts there.
    used_regions: Cell<u64>,
}

impl From<Bytes> for Input {
    fn from(whole: Bytes) -> Self {
        Self { length: whole.len(), whole, ..Self::default() }
    }
}

impl Input {
    pub(crate) fn from_parts(length: usize, parts: &[InputPart]) -> Self {
        Self { length, parts: parts.iter().map(|part| (part.clone(), Cell::new(false))).collect(), ..Self::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub(crate) fn get(&self, range: Range<usize>) -> Option<&[u8]> {
        self.whole.get(range.clone()).or_else(|| self.get_from_parts(range))
    }

    #[cold]
    fn get_from_parts(&self, range: Range<usize>) -> Option<&[u8]> {
        if range.end > self.length || range.is_empty() {
            return (range.end <= self.length).then_some(&[]);
        }
        let found =
            self.parts.iter().find_map(|(part, was_read)| part.get_bytes(&range).inspect(|_| was_read.set(true)));
        let found = found.or_else(|| self.get_from_source(&range));
        let found = found.or_else(|| self.observed.get(range.clone()).filter(|_| self.record_read(range.clone())));
        if found.is_none() && self.missing_bounds.get().is_none() {
            self.missing_bounds.set(Some((range.start, range.end)));
        }
        found
    }

    fn get_from_source(&self, range: &Range<usize>) -> Option<&[u8]> {
        let (source, mut parts, mut part_count) = (self.source.as_ref()?, &self.supplied_parts, 0);
        loop {
            let read_part = || {
                let part =
                    source.read_part(MissingInput { range: range.clone(), input_length: self.length }, part_count)?;
                part.get_bytes(range).is_some().then(|| Box::new((part, SuppliedParts::default())))
            };
            let (part, later_parts) = parts.0.get_or_init(read_part).as_deref()?;
            if let Some(bytes) = part.get_bytes(range) {
                return Some(bytes);
            }
            (parts, part_count) = (later_parts, part_count + 1);
        }
    }

    pub(crate) fn set_source(&mut self, source: Box<dyn InputSource>) {
        self.source = Some(source);
    }

    /// Returns whether the observed reads are within their limits.
    fn record_read(&self, read: Range<usize>) -> bool {
        let mut ranges = self.observed_ranges.borrow_mut();
        let is_near =
            |range: &&mut Range<usize>| range.start.max(read.start) <= range.end.min(read.end) + OBSERVED_GAP_BYTES_MAX;
        if let Some(range) = ranges.iter_mut().find(is_near) {
            *range = range.start.min(read.start)..range.end.max(read.end);
        } else if ranges.len() < OBSERVED_RANGE_COUNT_MAX {
            ranges.push(read);
        } else {
            return false;
        }
        ranges.iter().map(Range::len).sum::<usize>() <= OBSERVED_BYTES_MAX
    }

    pub(crate) fn observe(&mut self, whole: Bytes) {
        self.observed = whole;
    }

    pub(crate) fn take_observed_ranges(&mut self) -> Vec<Range<usize>> {
        self.observed_ranges.take()
    }

    /// Must accompany every search in, and every decoding of, the dict with the encoding `document`.
    #[inline]
    pub(crate) fn record_dict_use(&self, document: Span) {
        if document.is_in_input {
            let region = document.offset >> (self.length | 32).ilog2().saturating_sub(5);
            self.used_regions.update(|regions| regions | 1 << (region % 64));
        }
    }

    /// Whether the stop has used dicts in so many regions that it needs all of the input, wherever that is.
    pub(crate) fn has_scattered_uses(&self) -> bool {
        self.used_regions.get().count_ones() >= SCATTERED_REGION_COUNT_MIN
    }

    pub(crate) fn get_missing(&self) -> Option<MissingInput> {
        self.missing_bounds.get().map(|(start, end)| MissingInput { range: start..end, input_length: self.length })
    }

    /// Returns the state of `image` at its hop number `hop_count`. It has the input if that is whole, and otherwise the
    /// parts that the next stop is likely to read.
    pub(crate) fn build_state(&self, image: Bytes, hop_count: u32) -> State {
        let read_parts = self.parts.iter().filter_map(|(part, was_read)| was_read.get().then_some(part));
        let expects_reuse = hop_count % RETENTION_TRIAL_INTERVAL == 2
            || read_parts.clone().count() > 1
            || read_parts.clone().any(|part| part.usage == PartUsage::Retained)
            || self.parts.iter().any(|(part, _)| part.usage == PartUsage::Reused);
        let retain_part = |part: &InputPart| {
            let usage = if part.usage == PartUsage::Requested { PartUsage::Retained } else { PartUsage::Reused };
            InputPart { usage, ..part.clone() }
        };
        let retained_parts = read_parts.filter(|part| expects_reuse && part.bytes.len() <= RETAINED_PART_BYTES_MAX);
        let input_parts = retained_parts.map(retain_part).take(RETAINED_PART_COUNT_MAX).collect();
        State { image, input: self.whole.clone(), input_parts }
    }

    /// The image no longer refers to the input. A read that was missing before stays recorded.
    pub(crate) fn release(&mut self) {
        if self.missing_bounds.get().is_none() {
            *self = Self { observed_ranges: self.take_observed_ranges().into(), ..Self::default() };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Reads one byte per stop, in parts of 100 bytes. Returns the numbers of parts that were requested and passed on.
    fn count_parts(get_offset: impl Fn(usize) -> usize) -> (usize, usize) {
        let (mut parts, mut requested_count, mut retained_count) = (Vec::new(), 0, 0);
        for (offset, hop_count) in (0..70).map(get_offset).zip(2..) {
            if Input::from_parts(10_000, &parts).get(offset..offset + 1).is_none() {
                parts.push(InputPart::new(offset, vec![0; 100].into()));
                requested_count += 1;
            }
            let input = Input::from_parts(10_000, &parts);
            assert!(input.get(offset..offset + 1).is_some());
            parts = input.build_state(Bytes::new(), hop_count).input_parts;
            retained_count += parts.len();
        }
        (requested_count, retained_count)
    }

    #[test]
    fn observed_reads_are_merged_and_bounded() {
        let mut input = Input::from_parts(100_000, &[InputPart::new(0, vec![1; 10].into())]);
        input.observe(vec![1; 100_000].into());
        for range in [2..8, 500..510, 9000..9001, 490..505, 540..550] {
            assert_eq!(input.get(range.clone()), Some(&vec![1; range.len()][..]));
        }
        assert_eq!((input.get_missing(), input.take_observed_ranges()), (None, vec![490..550, 9000..9001]));
        assert_eq!(input.get(100..101 + OBSERVED_BYTES_MAX), None);
        input.take_observed_ranges();
        assert_eq!((1..100).take_while(|index| input.get(index * 1000..index * 1000 + 1).is_some()).count(), 16);
        assert!(input.get_missing().is_some());
    }

    /// Supplies two parts of 100 bytes, each filled with the number of earlier parts.
    #[derive(Debug)]
    struct TwoParts;

    impl InputSource for TwoParts {
        fn read_part(&self, missing: MissingInput, part_count: usize) -> Option<InputPart> {
            (part_count < 2).then(|| InputPart::new(missing.range.start, vec![part_count as u8; 100].into()))
        }
    }

    #[test]
    fn source_supplies_each_part_once_and_its_refusal_voids_the_stop() {
        let mut input = Input::from_parts(1000, &[]);
        input.set_source(Box::new(TwoParts));
        let bytes = [0, 500, 99, 550].map(|offset| input.get(offset..offset + 1).map(|bytes| bytes[0]));
        assert_eq!((bytes, input.get_missing()), ([0, 1, 0, 1].map(Some), None));
        assert!(input.build_state(Bytes::new(), 2).input_parts.is_empty());
        assert_eq!(input.get(100..101), None);
        assert_eq!(input.get_missing(), Some(MissingInput { range: 100..101, input_length: 1000 }));
        let input = Input::from_parts(1000, &Vec::from_iter(input.supplied_parts));
        assert_eq!([0, 500, 99, 550].map(|offset| input.get(offset..offset + 1).map(|bytes| bytes[0])), bytes);
    }

    #[test]
    fn parts_are_passed_on_while_later_stops_read_them() {
        assert_eq!(count_parts(|_| 500), (1, 70));
        assert_eq!(count_parts(|stop_index| stop_index * 10), (7, 70));
        assert_eq!(count_parts(|stop_index| stop_index * 50), (35, 70));
        assert_eq!(count_parts(|stop_index| stop_index.div_ceil(2) * 100), (39, 64));
        assert_eq!(count_parts(|stop_index| stop_index * 100), (70, 10));
    }
}

//! Records in key order, in the layout that a scan gives them in the heap. A host that caches records in this form has a scan
//! copy them all at once (journal/decisions/vm-scan-cost.md).

use std::hint::black_box;
use std::ops::Range;

use meshvm_document::{KeyOffsets, find_key_offsets};
use smallvec::SmallVec;

use super::record::{OBJECT_WORDS, fill_record, is_small_dict, measure_source};
use crate::heap::WORD_BYTES;
use crate::read_set::compute_digest;
use crate::value::Value;

/// Set in the end of a record that is an indexed small dict.
const COPYABLE_FLAG: u32 = 1 << 31;
const DIGEST_INDEX: usize = 1;
const CACHE_LINE_WORDS: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct RecordBuffer {
    /// The objects of each record refer to it as if it started the heap. Instead of the dict, they have its digest or zero.
    words: Vec<Value>,
    /// The offset in `words` after each record.
    ends: SmallVec<[u32; 20]>,
}

#[inline(always)]
fn get_offset(end: u32) -> usize {
    (end & !COPYABLE_FLAG) as usize
}

impl RecordBuffer {
    #[inline]
    pub fn count_records(&self) -> usize {
        self.ends.len()
    }

    /// The size of the records with `indexes`, which exceeds that of their keys and values by about 60 bytes each.
    #[inline]
    pub fn measure_records(&self, indexes: Range<usize>) -> usize {
        (self.get_start(indexes.end) - self.get_start(indexes.start)) * WORD_BYTES
    }

    #[inline]
    pub fn memory_bytes(&self) -> usize {
        self.words.capacity() * WORD_BYTES + size_of_val(&self.ends[..])
    }

    pub fn clear(&mut self) {
        self.words.clear();
        self.ends.clear();
    }

    /// Returns a clone in which a few values can grow without a reallocation.
    pub fn clone_with_slack(&self) -> Self {
        let mut words = Vec::with_capacity(self.words.len() + self.words.len() / 16);
        words.extend_from_slice(&self.words);
        Self { words, ends: SmallVec::from_slice(&self.ends) }
    }

    /// Loads up to `byte_count` bytes into the CPU cache. These loads overlap, unlike those of a search or a decoder.
    pub fn prefetch_records(&self, byte_count: usize) {
        let words: &[u64] = bytemuck::cast_slice(&self.words[..self.words.len().min(byte_count / WORD_BYTES)]);
        black_box(words.iter().step_by(CACHE_LINE_WORDS).fold(0, |sum, word| sum ^ word));
    }

    #[inline(always)]
    fn get_start(&self, index: usize) -> usize {
        index.checked_sub(1).map_or(0, |previous| get_offset(self.ends[previous]))
    }

    #[inline(always)]
    fn split_record(&self, index: usize) -> (&[u8], &[Value; OBJECT_WORDS]) {
        let words = &self.words[self.get_start(index)..get_offset(self.ends[index])];
        let (source, objects) = words.split_last_chunk().expect("a record ends with its objects");
        (bytemuck::cast_slice(source), objects)
    }

    /// Returns the key and the value.
    #[inline(always)]
    pub fn get_record(&self, index: usize) -> (&[u8], &[u8]) {
        let (source, &[key, _, _, document, _]) = self.split_record(index);
        let [key, document] = [key.to_span(), document.to_span()];
        (&source[key.offset..key.offset + key.length], &source[document.offset..key.offset])
    }

    /// Returns the offsets of the keys of a record's value, and its digest unless that is unknown.
    #[inline(always)]
    pub(crate) fn get_index(&self, index: usize) -> (&KeyOffsets, Option<u64>) {
        let (source, objects) = self.split_record(index);
        let digest = Some(bytemuck::cast(objects[DIGEST_INDEX])).filter(|digest| *digest != 0);
        (source.first_chunk().expect("a record starts with its key offsets"), digest)
    }

    /// Returns the words of the indexed small dicts with which `indexes` start, and the length of each in words.
    #[inline]
    pub(super) fn get_small_dicts(&self, indexes: Range<usize>) -> (&[Value], impl Iterator<Item = usize> + Clone) {
        let (mut start, ends) = (self.get_start(indexes.start), &self.ends[indexes]);
        let ends = &ends[..ends.iter().take_while(|end| *end & COPYABLE_FLAG != 0).count()];
        let words = &self.words[start..ends.last().map_or(start, |end| get_offset(*end))];
        (words, ends.iter().map(move |end| get_offset(*end) - std::mem::replace(&mut start, get_offset(*end))))
    }

    /// Returns the first of `indexes` whose key fails `is_before`, or their end.
    #[inline]
    pub fn search_keys(&self, mut indexes: Range<usize>, is_before: impl Fn(&[u8]) -> bool) -> usize {
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            indexes =
                if is_before(self.get_record(middle).0) { middle + 1..indexes.end } else { indexes.start..middle };
        }
        indexes.start
    }

    /// Returns the index of `key`, or else that of the first greater key.
    #[inline]
    pub fn find_key(&self, key: &[u8]) -> Result<usize, usize> {
        let mut indexes = 0..self.ends.len();
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            match self.get_record(middle).0.cmp(key) {
                std::cmp::Ordering::Less => indexes.start = middle + 1,
                std::cmp::Ordering::Equal => return Ok(middle),
                std::cmp::Ordering::Greater => indexes.end = middle,
            }
        }
        Err(indexes.start)
    }

    /// `key` must follow all others. An index speeds up every scan of the record, and costs more than one scan does.
    pub fn push_record(&mut self, key: &[u8], value: &[u8], is_indexed: bool) {
        let start = self.words.len();
        self.words.resize(start + measure_source(key, value) + OBJECT_WORDS, Value::ZERO);
        let end = self.fill_words(start..self.words.len(), key, value, is_indexed);
        self.ends.push(end);
    }

    /// Returns the record's entry of `ends`.
    #[inline]
    fn fill_words(&mut self, range: Range<usize>, key: &[u8], value: &[u8], is_indexed: bool) -> u32 {
        let (key_offsets, digest) =
            if is_indexed { (find_key_offsets(value), compute_digest(key, value)) } else { Default::default() };
        fill_record(&mut self.words[range.clone()], 0, (key, value), &key_offsets)[DIGEST_INDEX] =
            bytemuck::cast(digest);
        range.end as u32 | if is_indexed && is_small_dict(value) { COPYABLE_FLAG } else { 0 }
    }

    /// Puts `value` with an index, or deletes the record if there is none.
    pub fn write_record(&mut self, key: &[u8], value: Option<&[u8]>) {
        let indexes = self.find_key(key).map_or_else(|index| index..index, |index| index..index + 1);
        let Some(value) = value else { return self.remove_records(indexes) };
        let range = self.resize_records(indexes.clone(), measure_source(key, value) + OBJECT_WORDS);
        // The padding of the source.
        self.words[range.end - OBJECT_WORDS - 1] = Value::ZERO;
        let end = self.fill_words(range, key, value, true);
        if indexes.is_empty() { self.ends.insert(indexes.start, end) } else { self.ends[indexes.start] = end }
    }

    pub fn remove_records(&mut self, indexes: Range<usize>) {
        self.resize_records(indexes.clone(), 0);
        self.ends.drain(indexes);
    }

    /// Moves the records after `indexes`, so that `word_count` words replace those of `indexes`. Returns their range.
    fn resize_records(&mut self, indexes: Range<usize>, word_count: usize) -> Range<usize> {
        let (start, old_end) = (self.get_start(indexes.start), self.get_start(indexes.end));
        let (new_end, old_length) = (start + word_count, self.words.len());
        if new_end != old_end {
            let new_length = old_length + new_end - old_end;
            self.words.resize(old_length.max(new_length), Value::ZERO);
            self.words.copy_within(old_end..old_length, new_end);
            self.words.truncate(new_length);
            self.ends[indexes.end..].iter_mut().for_each(|end| *end = *end - old_end as u32 + new_end as u32);
        }
        start..new_end
    }
}

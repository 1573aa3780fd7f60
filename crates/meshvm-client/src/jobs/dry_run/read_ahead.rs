//! Serves the reads of single records from pages, because each request to the cluster costs a round trip.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use meshvm_protocol::Record;

/// A stop with at most this many reads fetches only those records.
const SINGLE_READ_COUNT: u64 = 2;
const PARTITION_READ_MISS_COUNT: u64 = 8;
const PAGE_RECORD_COUNT_MIN: u64 = 64;
/// A page has up to this many times the reads that the cache has served since the previous one.
const GROWTH_FACTOR: u64 = 4;
const CACHE_BYTES_MAX: usize = 4 << 20;

/// The pages that one stop has read.
#[derive(Default)]
pub(super) struct ReadAhead {
    records: BTreeMap<String, Bytes>,
    /// The first key and the end of each range whose records are all in `records`.
    ranges: BTreeMap<String, Bound<String>>,
    byte_count: usize,
    miss_count: u64,
    hit_count: u64,
}

/// Returns a string before `key`, such that ordinary keys do not lie between the two. `None` precedes all keys.
fn find_predecessor(key: &str) -> Option<String> {
    let mut text = key.to_owned();
    let last = text.pop()?;
    text.extend(('\0'..last).next_back().into_iter().flat_map(|previous| [previous, char::MAX]));
    Some(text)
}

fn is_within(key: &str, end: &Bound<String>) -> bool {
    !matches!(end, Bound::Included(last_key) if key > last_key.as_str())
}

impl ReadAhead {
    /// `read_page` takes a key prefix, the key after which to start and a limit. It returns the records, and whether more
    /// may follow.
    pub(super) fn get_value(
        &mut self,
        key: &str,
        mut read_page: impl FnMut(&str, Option<&str>, u64) -> (Vec<Record>, bool),
    ) -> Option<Bytes> {
        if self.covers_key(key) {
            self.hit_count += 1;
            return self.records.get(key).cloned();
        }
        self.miss_count += 1;
        if self.miss_count > SINGLE_READ_COUNT {
            let limit = PAGE_RECORD_COUNT_MIN.max(GROWTH_FACTOR * std::mem::take(&mut self.hit_count));
            // Pages that begin at the key do not help reads in descending order, so a few begin at the partition's start.
            let starts_partition = self.miss_count >= PARTITION_READ_MISS_COUNT && self.miss_count.is_power_of_two();
            let (first_key, limit) =
                if starts_partition { ("", PAGE_RECORD_COUNT_MIN * self.miss_count) } else { (key, limit) };
            let (records, has_more) = read_page("", find_predecessor(first_key).as_deref(), limit);
            self.add_page(first_key, records, has_more);
            if self.covers_key(key) {
                return self.records.get(key).cloned();
            }
        }
        // A key sorts before every other key that it is a prefix of.
        read_page(key, None, 1).0.pop().filter(|record| record.key == key).map(|record| record.value)
    }

    fn covers_key(&self, key: &str) -> bool {
        let range = self.ranges.range::<str, _>((Bound::Unbounded, Bound::Included(key))).next_back();
        range.is_some_and(|(_, end)| is_within(key, end))
    }

    /// No range that begins before `first_key` covers it.
    fn add_page(&mut self, first_key: &str, records: Vec<Record>, has_more: bool) {
        let mut end = match records.last() {
            _ if !has_more => Bound::Unbounded,
            Some(record) => Bound::Included(record.key.clone()),
            None => return,
        };
        if self.byte_count > CACHE_BYTES_MAX {
            *self = Self { miss_count: self.miss_count, ..Self::default() };
        }
        self.byte_count += first_key.len() + size_of::<Record>();
        for Record { key, value, .. } in records {
            // The stop keeps seeing what it has read.
            if !self.covers_key(&key) {
                self.byte_count += size_of::<Record>() + key.len() + value.len();
                self.records.insert(key, value);
            }
        }
        // The page absorbs the ranges that begin in it, so ranges do not overlap.
        let first_key = first_key.to_owned();
        while let Some((start, other_end)) = self.ranges.range(first_key.clone()..).next()
            && is_within(start, &end)
        {
            if matches!(&end, Bound::Included(last_key) if is_within(last_key, other_end)) {
                end = other_end.clone();
            }
            self.ranges.remove(&start.clone());
        }
        self.ranges.insert(first_key, end);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Checks the value of each of `keys`, and returns the number of requests.
    fn count_requests(stored_keys: &[String], keys: impl IntoIterator<Item = String>) -> usize {
        let stored = BTreeMap::from_iter(stored_keys.iter().map(|key| (key.clone(), Bytes::from(key.clone()))));
        let (mut read_ahead, mut request_count) = (ReadAhead::default(), 0);
        for key in keys {
            let value = read_ahead.get_value(&key, |prefix, start_after, limit| {
                request_count += 1;
                let matches =
                    stored.iter().filter(|(key, _)| key.starts_with(prefix) && Some(key.as_str()) > start_after);
                let mut records = matches.map(|(key, value)| Record {
                    partition: String::new(),
                    key: key.clone(),
                    value: value.clone(),
                });
                (records.by_ref().take(limit as usize).collect(), records.next().is_some())
            });
            assert_eq!(value.as_ref(), stored.get(&key), "{key:?}");
        }
        request_count
    }

    #[test]
    fn reads_in_any_order_share_requests() {
        let keys = Vec::from_iter((0..2000).map(|index| format!("{:04}", 2 * index)));
        let format_key = |index: usize| format!("{index:04}");
        assert!(count_requests(&keys, (0..4100).map(format_key)) < 10);
        assert!(count_requests(&keys, (0..4000).map(|index| format_key(index * 1237 % 4000))) < 100);
        assert!(count_requests(&keys, (0..4000).rev().map(format_key)) < 150);
    }

    #[test]
    fn keys_next_to_a_predecessor_are_found() {
        let mut keys = Vec::from_iter(["", "\0", "a", "a\0", "b", "\u{e000}", "\u{d7ff}"].map(str::to_owned));
        keys.extend((0..200).map(|index| format!("a{}{index}", char::MAX)));
        count_requests(
            &keys,
            ["x", "y", "b", "a\0", "\u{e000}", "\0", "", "c"].map(str::to_owned).into_iter().chain(keys.clone()),
        );
    }
}

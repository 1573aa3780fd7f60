//! A partition as a node caches it: all records in one buffer, each with the offsets of its keys.

use std::ops::Range;

use meshvm_document::{DocumentIndex, build_document_index};
use meshvm_vm::{Host, RecordVisitor};

#[derive(Default)]
pub(super) struct CachedPartition {
    /// For each record, its `DocumentIndex`, its key and its value.
    bytes: Vec<u8>,
    /// In key order.
    locations: Vec<Location>,
}

#[derive(Clone, Copy)]
struct Location {
    key_start: u32,
    value_start: u32,
    end: u32,
}

impl CachedPartition {
    fn get_key(&self, location: Location) -> &[u8] {
        &self.bytes[location.key_start as usize..location.value_start as usize]
    }

    fn find_index(&self, key: &str) -> Result<usize, usize> {
        self.locations.binary_search_by(|location| self.get_key(*location).cmp(key.as_bytes()))
    }
}

impl Location {
    fn get_value_range(self) -> Range<usize> {
        self.value_start as usize..self.end as usize
    }
}

impl Host for CachedPartition {
    fn get(&mut self, key: &str, visit: &mut dyn FnMut(&[u8])) {
        if let Ok(index) = self.find_index(key) {
            visit(&self.bytes[self.locations[index].get_value_range()]);
        }
    }

    fn scan(&mut self, prefix: &str, start_after: Option<&str>, visitor: &mut RecordVisitor<'_>) {
        let is_before = |key: &[u8]| key < prefix.as_bytes() || start_after.is_some_and(|last| key <= last.as_bytes());
        let locations = &self.locations[self.locations.partition_point(|other| is_before(self.get_key(*other)))..];
        let count = locations.partition_point(|other| self.get_key(*other).starts_with(prefix.as_bytes()));
        let _ = locations[..count].iter().try_for_each(|&location| {
            let document_index = self.bytes[..location.key_start as usize].last_chunk().unwrap();
            visitor.visit_indexed_record(
                self.get_key(location),
                &self.bytes[location.get_value_range()],
                document_index,
            )
        });
    }

    fn put(&mut self, key: &str, value: &[u8]) {
        let (index, document_index) = (self.find_index(key), build_document_index(value));
        if let Ok(index) = index
            && let location = self.locations[index]
            && location.get_value_range().len() == value.len()
        {
            *self.bytes[..location.key_start as usize].last_chunk_mut::<{ size_of::<DocumentIndex>() }>().unwrap() =
                document_index;
            return self.bytes[location.get_value_range()].copy_from_slice(value);
        }
        let [key_start, value_start, end] = [&document_index, key.as_bytes(), value].map(|part| {
            self.bytes.extend_from_slice(part);
            self.bytes.len() as u32
        });
        let location = Location { key_start, value_start, end };
        match index {
            Ok(index) => self.locations[index] = location,
            Err(index) => self.locations.insert(index, location),
        }
    }

    fn delete(&mut self, key: &str) {
        if let Ok(index) = self.find_index(key) {
            self.locations.remove(index);
        }
    }
}

//! Finds the pages that a read would wait for, without waiting for any.
//!
//! LMDB reads through a map, so a page that is not in the page cache blocks the reading thread. This walk follows the
//! tree only through resident pages. It is a hint: it stops at a malformed page, which the read then reports.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use super::Store;
use super::data_file::{NodeTarget, TreePage, count_value_pages};
use super::page_hashes::PageVerifier;
use crate::files::request_read_ahead;

const SLOT_COUNT: usize = 1 << 14;
/// A page that was resident is assumed to stay so for up to this long, which saves a system call per page.
const VALIDITY_SECONDS: u64 = 4;
const PERIOD_BITS: u32 = 24;
/// A sequential reader requests this much, and again when it has consumed half of it.
pub(super) const READ_AHEAD_BYTES: usize = 192 << 10;

/// A direct-mapped cache of the pages that were recently resident. A slot has a page number and a period.
pub(super) struct ResidencyCache {
    slots: Box<[AtomicU64]>,
    clock_origin: Instant,
}

impl ResidencyCache {
    pub(super) fn new() -> Self {
        Self { slots: (0..SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(), clock_origin: Instant::now() }
    }
}

/// Also true if the system cannot tell.
#[allow(unsafe_code)]
fn is_memory_resident(address: usize, length: usize) -> bool {
    let mut flags = vec![0u8; length.div_ceil(rustix::param::page_size())];
    // SAFETY: the call does not access the range, and writes one byte for each of its pages to `flags`.
    let result = unsafe { libc::mincore(std::ptr::without_provenance_mut(address), length, flags.as_mut_ptr().cast()) };
    result != 0 || flags.iter().all(|flag| flag & 1 == 1)
}

struct RangeWalk<'a> {
    pages: &'a PageVerifier,
    cache: &'a ResidencyCache,
    period: u64,
    first_key: &'a [u8],
    prefix: &'a [u8],
    remaining_bytes: usize,
    /// Byte ranges of the file.
    missing_ranges: Vec<Range<u64>>,
}

impl RangeWalk<'_> {
    /// Returns whether the `count` pages from `first` are resident, and records them otherwise.
    fn check_pages(&mut self, first: u64, count: u64) -> bool {
        let (slot, tag) = (&self.cache.slots[first as usize % SLOT_COUNT], first << PERIOD_BITS | self.period);
        let page_bytes = self.pages.page_bytes as u64;
        let range = first * page_bytes..(first + count) * page_bytes;
        let address = self.pages.map_address.wrapping_add(range.start as usize);
        if slot.load(Relaxed) == tag || is_memory_resident(address, (range.end - range.start) as usize) {
            slot.store(tag, Relaxed);
            return true;
        }
        match self.missing_ranges.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => self.missing_ranges.push(range),
        }
        false
    }

    fn consume_bytes(&mut self, bytes: usize) -> Option<()> {
        self.remaining_bytes = self.remaining_bytes.checked_sub(bytes)?;
        Some(())
    }

    /// Returns `None` to end the walk. A leaf has the `height` 1.
    fn visit_page(&mut self, number: u64, height: u16) -> Option<()> {
        let pages = self.pages;
        let content = pages.get_page(number)?;
        if !self.check_pages(number, 1) {
            return self.consume_bytes(pages.page_bytes).filter(|()| height == 1);
        }
        let page = TreePage::new(content, height)?;
        let first_index = page.find_node(self.first_key)?;
        for index in first_index..page.node_count {
            let (key, target) = page.read_node(index)?;
            let is_in_range = key.starts_with(self.prefix);
            let value_bytes = match target {
                // Only a missing leaf can show whether the entry that ends the range is in the next one.
                NodeTarget::Child(_) if index > first_index && !is_in_range && !self.missing_ranges.is_empty() => {
                    return None;
                }
                NodeTarget::Child(child) => {
                    self.visit_page(child, height - 1)?;
                    continue;
                }
                NodeTarget::InlineValue { length } => length,
                NodeTarget::LargeValue { first_page, length } => {
                    let page_count = count_value_pages(length, pages.page_bytes);
                    pages.get_page(first_page.checked_add(page_count - 1)?)?;
                    self.check_pages(first_page, page_count);
                    length
                }
            };
            self.consume_bytes(key.len() + value_bytes).filter(|()| is_in_range)?;
        }
        Some(())
    }
}

impl Store {
    /// Returns the byte ranges of the file that are not resident, and that a scan from `first_key` needs to read
    /// `bytes_max` of the keys with `prefix`, and one more entry. Once they are loaded, they may lead to further ones.
    pub(super) fn find_missing_ranges(
        &self,
        pages: &PageVerifier,
        first_key: &[u8],
        prefix: &[u8],
        bytes_max: usize,
    ) -> Vec<Range<u64>> {
        let Some(tree) = pages.get_tree() else { return Vec::new() };
        let cache = &*self.residency;
        let period = cache.clock_origin.elapsed().as_secs() / VALIDITY_SECONDS % (1 << PERIOD_BITS);
        let mut walk = RangeWalk {
            pages,
            cache,
            period,
            first_key,
            prefix,
            remaining_bytes: bytes_max,
            missing_ranges: Vec::new(),
        };
        walk.visit_page(tree.root, tree.depth);
        walk.missing_ranges
    }

    /// Starts to read `bytes_max` of entries from `first_key` on, and returns the number of requests to the device.
    pub(super) fn read_ahead(&self, pages: &PageVerifier, first_key: &[u8], bytes_max: usize) -> usize {
        let ranges = self.find_missing_ranges(pages, first_key, &[], bytes_max);
        ranges.iter().for_each(|range| request_read_ahead(&self.file, range.start, range.end - range.start));
        ranges.len()
    }
}

/// Returns the separator after the leaf of `key`, or `None` for the last leaf. It waits for the branch pages.
pub(super) fn find_leaf_end<'a>(pages: &'a PageVerifier, key: &[u8]) -> Option<&'a [u8]> {
    let tree = pages.get_tree()?;
    let (mut number, mut end) = (tree.root, None);
    for height in (2..=tree.depth).rev() {
        let page = TreePage::new(pages.get_page(number)?, height)?;
        let index = page.find_node(key)?;
        end = page.read_node(index + 1).map(|(separator, _)| separator).or(end);
        let (_, NodeTarget::Child(child)) = page.read_node(index)? else { return None };
        number = child;
    }
    end
}

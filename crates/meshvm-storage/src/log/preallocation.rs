//! Prepares the blocks ahead of the log's end, so that a sync has little metadata to write
//! (journal/decisions/log-writes.md).

use std::os::unix::fs::FileExt;

use super::segments::Segment;
use crate::free_space::measure_disk_space;

const ALLOCATION_BYTES_MIN: u64 = 1 << 20;
const ALLOCATION_BYTES_MAX: u64 = 16 << 20;
/// Allocated blocks count as used, so they take at most this part of the free space.
const FREE_SPACE_DIVISOR: u64 = 8;
/// Only whole segments are freed, so on a full disk one has as little as this.
const SEGMENT_BYTES_MIN: u64 = 128 << 10;
/// Zeroing doubles the bytes written, so it stops once group commits are longer than this on average. They grow by
/// themselves when the disk's bandwidth is the limit.
const ZEROED_GROUP_BYTES_MAX: u64 = 96 << 10;
/// The number of group commits that the average covers.
const AVERAGE_GROUP_COUNT: u64 = 8;
/// One step zeroes the blocks for this many average group commits, within the following limits.
const ZEROED_GROUP_COUNT: u64 = 32;
const ZEROED_BYTES_MIN: u64 = 128 << 10;
const ZEROED_BYTES_MAX: u64 = 1 << 20;
/// A longer write creates larger folios in the page cache, which every later sync then traverses.
static ZEROS: [u8; 64 << 10] = [0; _];

/// All positions are positions in the log.
pub(super) struct Preallocator {
    initial_position: u64,
    allocated_end: u64,
    /// The file system has marked the blocks before this position as written.
    written_end: u64,
    average_group_bytes: u64,
    /// Of the file system, at the last allocation.
    free_bytes: u64,
}

impl Preallocator {
    pub(super) fn new(position: u64) -> Self {
        Self {
            initial_position: position,
            allocated_end: position,
            written_end: position,
            average_group_bytes: 0,
            free_bytes: u64::MAX,
        }
    }

    pub(super) fn begin_segment(&mut self, position: u64) {
        (self.allocated_end, self.written_end) = (position, position);
    }

    /// Returns `segment_bytes`, or less if the disk is nearly full.
    pub(super) fn limit_segment(&self, segment_bytes: u64) -> u64 {
        segment_bytes.min((self.free_bytes / FREE_SPACE_DIVISOR).max(SEGMENT_BYTES_MIN))
    }

    pub(super) fn get_written_end(&self) -> u64 {
        self.written_end
    }

    /// Precedes the write from `start` to `end`. The step grows with the bytes written, so that hundreds of idle nodes
    /// do not reserve a segment each.
    pub(super) fn allocate_blocks(&mut self, segment: &Segment, start: u64, end: u64, segment_end: u64) {
        self.average_group_bytes =
            (self.average_group_bytes * (AVERAGE_GROUP_COUNT - 1) + (end - start)) / AVERAGE_GROUP_COUNT;
        if end <= self.allocated_end {
            return;
        }
        self.free_bytes = measure_disk_space(&segment.path).map_or(u64::MAX, |space| space.free_bytes);
        let step = (start - self.initial_position).clamp(ALLOCATION_BYTES_MIN, ALLOCATION_BYTES_MAX);
        let end = (start + step.min(self.free_bytes / FREE_SPACE_DIVISOR)).min(segment_end).max(end);
        let (offset, length) = (segment.get_offset(self.allocated_end), end - self.allocated_end);
        // Some file systems do not support this, and the write reports a full disk.
        let _ = rustix::fs::fallocate(&segment.file, rustix::fs::FallocateFlags::empty(), offset, length);
        self.allocated_end = end;
    }

    /// Follows the write that ends at `end`, and returns the number of zeros written. If that write has reached
    /// unwritten blocks, its sync must update the extent tree anyway, and so does that for the next writes too.
    pub(super) fn zero_next_blocks(&mut self, segment: &Segment, end: u64, segment_end: u64) -> u64 {
        if end <= self.written_end || self.average_group_bytes > ZEROED_GROUP_BYTES_MAX {
            return 0;
        }
        let step = (self.average_group_bytes * ZEROED_GROUP_COUNT).clamp(ZEROED_BYTES_MIN, ZEROED_BYTES_MAX);
        self.written_end = end;
        while self.written_end < (end + step).min(segment_end) {
            let offset = segment.get_offset(self.written_end);
            let length = (ZEROS.len() as u64 - offset % ZEROS.len() as u64).min(segment_end - self.written_end);
            // Records may still fit on a disk that has no space for the zeros.
            if segment.file.write_all_at(&ZEROS[..length as usize], offset).is_err() {
                break;
            }
            self.written_end += length;
        }
        self.written_end - end
    }
}
